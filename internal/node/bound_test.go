package node

import (
	"fmt"
	"net/netip"
	"testing"
)

func TestBoundAddresses(t *testing.T) {
	for listen, want := range map[string]string{"192.0.2.7:7443": "[192.0.2.7]", "127.0.0.1:7443": "[]"} {
		if got, err := AddressesAt(netip.MustParseAddrPort(listen)).Bound(); err != nil || fmt.Sprint(got) != want {
			t.Errorf("%s: %v, %v", listen, got, err)
		}
	}
}

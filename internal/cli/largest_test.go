//go:build !race

// The largest list must get through within the client's own time limits, which the race detector would use up.

package cli_test

import (
	"fmt"
	"strings"
	"testing"
)

func TestLargestListOfBlocksIsOneChange(t *testing.T) {
	_, _, acme := setUp(t)
	var list strings.Builder
	for i := range 10_000 {
		fmt.Fprintf(&list, "198.18.%d.%d # scanner %d\n", i>>8, i&255, i)
	}
	acme.sees("block add -f "+saved(t, list.String()), "enforced")
	acme.sees("block list 198.18.39.15", "scanner 9999")
	acme.fails("block add 192.0.2.7", "10000")
}

func TestLargestAddressListIsSwappedShownAndExported(t *testing.T) {
	_, _, acme := setUp(t)
	edition := func(first, entries int) string {
		var list strings.Builder
		for i := range entries {
			fmt.Fprintf(&list, "%d.200.%d.%d\n", first, i>>8, i&255)
		}
		return saved(t, list.String())
	}
	acme.sees("address-list put feed -f "+edition(201, 50_000), "added: 50000")
	acme.sees("group create web ingress tcp/443 from @feed", "enforced")
	acme.sees("vm create web -g web", "enforced")
	exported := saved(t, acme.sees("export", "201.200.195.79/32"))
	next := edition(202, 50_000)
	acme.sees("address-list put feed --dry-run -f "+next, `close.*201\.200\.0\.0.*open.*202\.200\.0\.0`)
	swapped := versionIn(acme.sees("address-list put feed -f "+next, "added: 50000, removed: 50000"))
	acme.sees("address-list show feed", "202.200.195.79/32")
	acme.sees("apply -f "+exported, "enforced")
	acme.sees("explain 202.200.195.79 web tcp/443 --at "+swapped, "allowed")
	acme.sees("explain 202.200.195.79 web tcp/443", "^denied")
	acme.sees("audit", "update address list feed")
	acme.fails("address-list put other 192.0.2.7", "50000")
	acme.fails("address-list put feed -f "+edition(201, 50_001), "50000")
}

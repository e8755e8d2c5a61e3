package controller

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestADatagramThatCannotBeSentDoesNotStopTheNext(t *testing.T) {
	host, err := new(net.ListenConfig).ListenPacket(t.Context(), "udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer host.Close()
	to := policy.EndpointFrom(netip.MustParseAddrPort(host.LocalAddr().String()))
	datagrams := []wire.Datagram{{To: to, Data: make([]byte, 1<<16)}, {To: to, Data: []byte("summons")}}
	if err := sendDatagrams(t.Context(), "127.0.0.1:0", datagrams); err != nil {
		t.Fatal(err)
	}
	if err := host.SetReadDeadline(time.Now().Add(time.Minute)); err != nil {
		t.Fatal(err)
	}
	got := make([]byte, 100)
	if n, _, err := host.ReadFrom(got); err != nil || string(got[:n]) != "summons" {
		t.Errorf("got %q, %v", got[:n], err)
	}
	if sendDatagrams(t.Context(), host.LocalAddr().String(), datagrams) == nil {
		t.Error("a port that is taken gave no error")
	}
}

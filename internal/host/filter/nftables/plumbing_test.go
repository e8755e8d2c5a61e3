package nftables

import (
	"net"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
)

// The bench dates a power cut from when Remove returns, so it must not take a port's time for each port.
func TestRemoveTakesAllPortsAtOnce(t *testing.T) {
	const ports, singly = 100, 10
	home := withPorts(t, ports+singly)
	must(t, home.Do(func() error {
		must(t, namespace.Link(namespace.End{Name: "other0"}, namespace.End{Name: "other1"}, home, packet.MTU))
		began := time.Now()
		for vm := range id.VM(singly) {
			must(t, Unplug(vm))
		}
		each := time.Since(began) / singly
		began = time.Now()
		must(t, Remove())
		took := time.Since(began)
		t.Logf("one port took %v, and %d took %v", each, ports, took)
		if took > max(each*ports/2, time.Second) {
			t.Error("that is too slow")
		}
		if left, err := net.Interfaces(); len(left) != 3 {
			t.Errorf("want lo and the other pair, got %v, %v", left, err)
		}
		return Remove()
	}))
}

// Package hosttest gives the tests of VM drivers a host to run on.
package hosttest

import (
	"net/netip"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/device"
	"github.com/palisade-cloud/palisade/internal/host/namespace"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// Host is a network namespace with a filter that passes nothing.
type Host struct {
	*namespace.Net
	Network driver.Network
}

// New makes a host that lasts as long as the test, which must run under namespacetest.Main.
func New(t testing.TB) Host {
	t.Helper()
	n, err := namespace.New()
	if err == nil {
		_, err = namespace.NewHub(n)
	}
	var f *kernel.Filter
	if err == nil {
		err = n.Do(func() (err error) {
			f, err = kernel.Open(kernel.Config{Host: 1, Dir: t.TempDir(), Tunnel: netip.AddrPortFrom(namespace.HubAddr(1), 4789)})
			return err
		})
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		f.Close()
		n.Close()
	})
	return Host{n, f}
}

// CutPower takes the filter and its ports away.
func (h Host) CutPower() error { return h.Do(device.Remove) }

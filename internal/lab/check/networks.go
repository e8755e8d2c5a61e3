package check

import (
	"net/netip"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

var sharedSpace = netip.MustParsePrefix("100.64.0.0/10")

func isPrivate(addr record.Addr) bool {
	ip := netip.AddrFrom4([4]byte{byte(addr >> 24), byte(addr >> 16), byte(addr >> 8), byte(addr)})
	return ip.IsPrivate() || sharedSpace.Contains(ip)
}

// networkDuring says in which states the network of a packet's outside end may have been during its flight. A packet between VMs needs none.
func (w *firewall) networkDuring(f *flight) (mayBeOpen, mayBeClosed bool) {
	addr := f.Dst
	switch {
	case f.Masqueraded:
		return true, false
	case f.From == 0:
		addr = f.Src
	case f.receiver().vm != 0 || w.rec.InPool(addr):
		return true, false
	}
	// The newest change that was confirmed before the flight holds at its start, unless a later one does.
	settled := record.NetworkChange{Open: !isPrivate(addr)}
	for _, c := range w.rec.Networks {
		if c.Network.Contains(addr) && c.Confirmed < f.start && c.Version > settled.Version {
			settled = c
		}
	}
	mayBeOpen, mayBeClosed = settled.Open, !settled.Open
	for _, c := range w.rec.Networks {
		if c.Network.Contains(addr) && c.Version > settled.Version && c.Sent <= f.end {
			mayBeOpen, mayBeClosed = mayBeOpen || c.Open, mayBeClosed || !c.Open
		}
	}
	return mayBeOpen, mayBeClosed
}

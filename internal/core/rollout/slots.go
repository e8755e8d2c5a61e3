package rollout

import "github.com/palisade-cloud/palisade/internal/core/id"

// slotIndex finds a host's slot. The leader does that for every acknowledgement of every host, with a cold
// cache. A map takes several misses in turn; here it is one, and those of a batch overlap.
type slotIndex struct {
	// entries is an open-addressed table, at most half full. Its length is a power of two, and no host is zero.
	entries []slotEntry
	used    int
}

type slotEntry struct {
	host id.Host
	slot slot
}

func newSlotIndex(size int) slotIndex { return slotIndex{entries: make([]slotEntry, size)} }

// find returns the host's entry, or the empty one that it would take.
func (x *slotIndex) find(h id.Host) *slotEntry {
	for i := uint64(h) * 0x9e3779b97f4a7c15 >> 32; ; i++ {
		if e := &x.entries[i&uint64(len(x.entries)-1)]; e.host == h || e.host == 0 {
			return e
		}
	}
}

func (x *slotIndex) get(h id.Host) (slot, bool) {
	e := x.find(h)
	return e.slot, e.host != 0
}

func (x *slotIndex) set(h id.Host, s slot) {
	e := x.find(h)
	if e.host == 0 {
		x.used++
	}
	if *e = (slotEntry{h, s}); 2*x.used <= len(x.entries) {
		return
	}
	old := x.entries
	*x = newSlotIndex(2 * len(old))
	for _, e := range old {
		if e.host != 0 {
			x.set(e.host, e.slot)
		}
	}
}

package store

import "github.com/palisade-cloud/palisade/internal/core/vm"

// Capacity is what some hosts offer.
type Capacity struct {
	// Unavailable is not used, but its hosts take no new VM.
	Used, Free, Unavailable Load
}

// Capacities are by zone. They come from the hosts' own totals, with no look at any VM.
func (s *View) Capacities() map[string]Capacity {
	zones := map[string]Capacity{}
	for key := range s.hosts.Keys() {
		h := &s.hosts.Get(key).Host
		c, slot := zones[h.Zone], SlotOf(h)
		c.Used = c.Used.Plus(slot.Used, 1)
		if h.Open() && slot.Takes(Need{Guest: h.Kind == vm.Guests}) {
			c.Free = c.Free.Plus(slot.free(), 1)
		} else {
			c.Unavailable = c.Unavailable.Plus(slot.free(), 1)
		}
		zones[h.Zone] = c
	}
	return zones
}

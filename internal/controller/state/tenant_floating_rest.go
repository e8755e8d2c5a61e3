package state

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// The peers of a floating address's last tenant go on sending to it for a while, and the next tenant's rules may admit them.
// So a released address rests before another tenant gets it. Its own tenant may take it back at once.

// restLeft is how much longer the address is kept from other tenants.
func (s *State) restLeft(r Release, now Time) time.Duration {
	if r.At == 0 || s.FloatingRest() == 0 {
		return 0
	}
	return max(0, s.FloatingRest()-time.Duration(now-r.At)*time.Millisecond)
}

// Resting counts the addresses of a floating pool that only their last tenants can take.
func (s *State) Resting(p Pool, now Time) (n int) {
	for _, r := range p.Released {
		if s.restLeft(r, now) > 0 {
			n++
		}
	}
	return n
}

// restingOf counts those that one tenant has released.
func (s *State) restingOf(t id.Tenant, pools []*Pool, now Time) (n int) {
	for _, p := range pools {
		for _, r := range p.Released {
			if r.Tenant == t && s.restLeft(r, now) > 0 {
				n++
			}
		}
	}
	return n
}

// restReleased starts the rest of addresses that an earlier release freed, since it did not note when.
func (w *write) restReleased() {
	pools := w.Pools()
	for i := range pools {
		pools[i].Released = slices.Clone(pools[i].Released)
		for j := range pools[i].Released {
			if r := &pools[i].Released[j]; r.Tenant != 0 {
				r.At = w.at
			}
		}
	}
	w.addresses.pools = pools
}

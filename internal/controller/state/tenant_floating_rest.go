package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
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
	for _, r := range s.network.Unpooled {
		if p.Prefix.Contains(r.Addr) && int(r.Addr-p.Prefix.Addr) >= p.Issued && s.restLeft(r, now) > 0 {
			n++
		}
	}
	return n
}

// keepRests comes before a pool's removal. It drops the rests that have ended, and those that the pool has taken over.
func (w *write) keepRests(p Pool) {
	kept := slices.DeleteFunc(slices.Clone(w.network.Unpooled), func(r Release) bool {
		return p.Floating && p.Prefix.Contains(r.Addr) && int(r.Addr-p.Prefix.Addr) < p.Issued
	})
	kept = slices.DeleteFunc(append(kept, p.Released...), func(r Release) bool { return w.restLeft(r, w.at) == 0 })
	slices.SortFunc(kept, func(a, b Release) int { return cmp.Compare(a.Addr, b.Addr) })
	w.network.Unpooled = append([]Release(nil), kept...) // An empty list must be stored as none.
}

// unpooled returns an address's last release in a pool that has been removed. That has no time if the address needs no rest.
func (s *State) unpooled(a policy.Addr) Release {
	if i, found := slices.BinarySearchFunc(s.network.Unpooled, a, func(r Release, a policy.Addr) int { return cmp.Compare(r.Addr, a) }); found {
		return s.network.Unpooled[i]
	}
	return Release{Addr: a}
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

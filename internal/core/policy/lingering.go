package policy

import (
	"maps"
	"slices"
	"time"
)

// addressLingers is how long a machine goes on reporting an address that it has lost. So one that flaps, or passes
// to another machine, stays closed, and the fleet is seldom told of it.
const addressLingers = time.Minute

// OwnAddresses says when a machine was last seen to have each address.
type OwnAddresses struct{ seen map[Addr]time.Time }

// Update takes the addresses that the machine has now, and returns those to report, in order.
func (o *OwnAddresses) Update(now time.Time, addrs []Addr) []Addr {
	if o.seen == nil {
		o.seen = map[Addr]time.Time{}
	}
	for _, a := range addrs {
		o.seen[a] = now
	}
	return o.Forget(func(a Addr) bool { return now.Sub(o.seen[a]) >= addressLingers })
}

// Forget ends the lingering of some addresses, and returns those to report, in order.
func (o *OwnAddresses) Forget(gone func(Addr) bool) []Addr {
	maps.DeleteFunc(o.seen, func(a Addr, _ time.Time) bool { return gone(a) })
	return slices.Sorted(maps.Keys(o.seen))
}

package store

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The peers of an address's last tenant go on sending to it for a while, and the next tenant's rules may admit them.
// So an address rests before another tenant gets it, whatever it was and whatever it becomes. Every allocator asks this file.
//
//   - The tenant that released a floating address may take it back at once.
//   - An address passes from VM to VM at once, after its barrier.
//   - A host may join with a resting address. Its filter then lets that rest, and goes on for as long as peers send to a port.

// LeastNATRest is a port's silence, and the lease of a host that has yet to hear that it has lost the address.
const LeastNATRest = nat.Rest + 10*time.Second

// RestLeft is how much longer one use keeps the address from other tenants.
func (s *View) RestLeft(r model.Release, now model.Time) time.Duration {
	rest := s.FloatingRest()
	if r.NAT {
		rest = max(rest, LeastNATRest)
	}
	if r.At == 0 || rest == 0 {
		return 0
	}
	return max(0, rest-s.Rested(r.At, now))
}

// Rested counts no time while the clock is stopped.
func (s *View) Rested(since, now model.Time) time.Duration {
	if s.settings.Clock.Stopped != 0 {
		return max(0, s.settings.Clock.Reached.Sub(since))
	}
	return now.Sub(since)
}

func (s *View) RestingRanges(r model.Release, now model.Time) bool { return s.RestLeft(r, now) > 0 }

// Unpooled returns an address's entry in rests.Unpooled, or one that needs no rest.
func (s *View) Unpooled(a policy.Addr) model.Release {
	if i, found := slices.BinarySearchFunc(s.settings.Network.Unpooled, a, func(r model.Release, a policy.Addr) int { return cmp.Compare(r.Addr, a) }); found {
		return s.settings.Network.Unpooled[i]
	}
	return model.Release{Addr: a}
}

// LeftByVMs is when the last pool that gave the address to a VM was removed, or zero.
func (s *View) LeftByVMs(a policy.Addr) (at model.Time) {
	for _, r := range s.settings.Network.OfVMs {
		if r.First <= a && a <= r.Last {
			at = max(at, r.At)
		}
	}
	return at
}

// LastUse takes what a floating pool knows of a free address, and returns the use that keeps it from other tenants for longest.
func (s *View) LastUse(last model.Release, now model.Time) model.Release {
	for _, other := range [...]model.Release{s.Unpooled(last.Addr), {Addr: last.Addr, At: max(s.LeftByVMs(last.Addr), s.settings.Network.Restored)}} {
		if s.RestLeft(other, now) > s.RestLeft(last, now) {
			last = other
		}
	}
	return last
}

// RestAfterRestore is how much longer all the floating addresses rest that the backup showed as free.
func (s *View) RestAfterRestore(now model.Time) time.Duration {
	return s.RestLeft(model.Release{At: s.settings.Network.Restored}, now)
}

// RestsFromVMs reports whether a new VM must do without an address. A public pool that the backup lacked may have been a floating one.
func (s *View) RestsFromVMs(a policy.Addr, now model.Time) bool {
	return s.RestingRanges(s.Unpooled(a), now) ||
		s.RestAfterRestore(now) > 0 && s.settings.PoolOf(a).Added > cmp.Or(s.settings.Network.PoolsAfter, s.ledger.RestoredAt()) && !new(policy.Outside).Closes(a)
}

// Resting counts the free addresses of a floating pool that not every tenant can take.
func (s *View) Resting(p model.Pool, now model.Time) (n int) {
	if s.RestAfterRestore(now) > 0 {
		return p.Free()
	}
	for _, r := range p.Released {
		n += model.CountTrue(s.RestingRanges(s.LastUse(r, now), now))
	}
	ranges := slices.DeleteFunc(slices.Clone(s.settings.Network.OfVMs), func(r model.RestingRange) bool { return !s.RestingRanges(model.Release{At: r.At}, now) })
	for _, r := range s.settings.Network.Unpooled {
		if s.RestingRanges(r, now) {
			ranges = append(ranges, model.RestingRange{First: r.Addr, Last: r.Addr})
		}
	}
	slices.SortFunc(ranges, func(a, b model.RestingRange) int { return cmp.Compare(a.First, b.First) })
	next := int(p.Prefix.Addr) + p.Issued
	for _, r := range ranges {
		if first, end := max(next, int(r.First)), int(min(r.Last, p.Prefix.Last()))+1; first < end {
			n, next = n+end-first, end
		}
	}
	return n
}

// RestingOf counts the resting addresses that one tenant has released.
func (s *View) RestingOf(t id.Tenant, pools []*model.Pool, now model.Time) (n int) {
	for _, p := range pools {
		for _, r := range p.Released {
			if r.Tenant == t && s.RestingRanges(r, now) {
				n++
			}
		}
	}
	return n
}

// NATOf is zero for a host that has no NAT address, or does not exist.
func (s *View) NATOf(host id.Host) policy.Addr {
	if h := s.ledger.Host(host); h != nil {
		return h.NAT
	}
	return 0
}

// AddressInBackup is the tunnel address of a host that last joined before the latest restore, or else zero.
func (s *View) AddressInBackup(host id.Host) policy.Addr {
	if h := s.ledger.Host(host); h != nil && h.Latest != 0 && id.Version(h.Latest) < s.ledger.RestoredAt() {
		return h.Tunnel.Addr
	}
	return 0
}

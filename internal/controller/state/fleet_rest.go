package state

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// The peers of an address's last tenant go on sending to it for a while, and the next tenant's rules may admit them.
// So an address rests before another tenant gets it, whatever it was and whatever it becomes. Every allocator asks this file.
//
//   - The tenant that released a floating address may take it back at once.
//   - An address passes from VM to VM at once, after its barrier.
//   - A host may join with a resting address. Its filter then lets that rest, and goes on for as long as peers send to a port.

// leastNATRest is a port's silence, and the lease of a host that has yet to hear that it has lost the address.
const leastNATRest = nat.Rest + 10*time.Second

// rests is what is known of addresses' last uses, beyond the releases in their present pools. Its lists are replaced whole.
type rests struct {
	// Unpooled has, in order, the former NAT addresses, and the floating ones whose pool was removed.
	Unpooled []Release `cbor:"6,keyasint,omitempty"`
	// OfVMs has what each removed pool had given to VMs, at which outsiders may have called them.
	OfVMs []restingRange `cbor:"510,keyasint,omitempty"`
	// Restored is when hosts last served what a restore has undone. Any address may have been in use until then.
	Restored Time `cbor:"511,keyasint,omitempty"`
	// PoolsAfter is the version of the first of the restores whose rests have run into one another. It is zero if 0.4.0 made the last.
	PoolsAfter id.Version `cbor:"583,keyasint,omitempty"`
	// Doubts says that some floating address may be Doubted.
	Doubts bool `cbor:"580,keyasint,omitempty"`
}

type restingRange struct {
	_           struct{} `cbor:",toarray"`
	First, Last policy.Addr
	At          Time
}

// restLeft is how much longer one use keeps the address from other tenants.
func (s *State) restLeft(r Release, now Time) time.Duration {
	rest := s.FloatingRest()
	if r.NAT {
		rest = max(rest, leastNATRest)
	}
	if r.At == 0 || rest == 0 {
		return 0
	}
	return max(0, rest-s.rested(r.At, now))
}

// rested counts no time while the clock is stopped.
func (s *State) rested(since, now Time) time.Duration {
	if s.clock.Stopped != 0 {
		return max(0, s.clock.Reached.Sub(since))
	}
	return now.Sub(since)
}

// restartRests follows a stop of the clock. The rests that a guess has dated begin now.
func (w *write) restartRests(stopped Time) {
	restart := func(began *Time) {
		if *began >= stopped {
			*began = w.at
		}
	}
	restartAll := func(uses []Release) []Release {
		uses = slices.Clone(uses)
		for i := range uses {
			restart(&uses[i].At)
		}
		return uses
	}
	n := &w.network
	n.Unpooled, n.OfVMs, w.addresses.pools = restartAll(n.Unpooled), slices.Clone(n.OfVMs), slices.Clone(w.addresses.pools)
	for i, p := range w.addresses.pools {
		w.addresses.pools[i].Released = restartAll(p.Released)
	}
	for i := range n.OfVMs {
		restart(&n.OfVMs[i].At)
	}
	restart(&n.Restored)
}

func (s *State) resting(r Release, now Time) bool { return s.restLeft(r, now) > 0 }

// unpooled returns an address's entry in rests.Unpooled, or one that needs no rest.
func (s *State) unpooled(a policy.Addr) Release {
	if i, found := slices.BinarySearchFunc(s.network.Unpooled, a, func(r Release, a policy.Addr) int { return cmp.Compare(r.Addr, a) }); found {
		return s.network.Unpooled[i]
	}
	return Release{Addr: a}
}

// leftByVMs is when the last pool that gave the address to a VM was removed, or zero.
func (s *State) leftByVMs(a policy.Addr) (at Time) {
	for _, r := range s.network.OfVMs {
		if r.First <= a && a <= r.Last {
			at = max(at, r.At)
		}
	}
	return at
}

// lastUse takes what a floating pool knows of a free address, and returns the use that keeps it from other tenants for longest.
func (s *State) lastUse(last Release, now Time) Release {
	for _, other := range [...]Release{s.unpooled(last.Addr), {Addr: last.Addr, At: max(s.leftByVMs(last.Addr), s.network.Restored)}} {
		if s.restLeft(other, now) > s.restLeft(last, now) {
			last = other
		}
	}
	return last
}

// restAfterRestore is how much longer all the floating addresses rest that the backup showed as free.
func (s *State) restAfterRestore(now Time) time.Duration {
	return s.restLeft(Release{At: s.network.Restored}, now)
}

// restsFromVMs reports whether a new VM must do without an address. A public pool that the backup lacked may have been a floating one.
func (s *State) restsFromVMs(a policy.Addr, now Time) bool {
	return s.resting(s.unpooled(a), now) ||
		s.restAfterRestore(now) > 0 && s.addresses.poolOf(a).Added > cmp.Or(s.network.PoolsAfter, s.ledger.RestoredAt()) && !new(policy.Outside).Closes(a)
}

// Resting counts the free addresses of a floating pool that not every tenant can take.
func (s *State) Resting(p Pool, now Time) (n int) {
	if s.restAfterRestore(now) > 0 {
		return p.Free()
	}
	for _, r := range p.Released {
		n += set(s.resting(s.lastUse(r, now), now))
	}
	ranges := slices.DeleteFunc(slices.Clone(s.network.OfVMs), func(r restingRange) bool { return !s.resting(Release{At: r.At}, now) })
	for _, r := range s.network.Unpooled {
		if s.resting(r, now) {
			ranges = append(ranges, restingRange{First: r.Addr, Last: r.Addr})
		}
	}
	slices.SortFunc(ranges, func(a, b restingRange) int { return cmp.Compare(a.First, b.First) })
	next := int(p.Prefix.Addr) + p.Issued
	for _, r := range ranges {
		if first, end := max(next, int(r.First)), int(min(r.Last, p.Prefix.Last()))+1; first < end {
			n, next = n+end-first, end
		}
	}
	return n
}

// restingOf counts the resting addresses that one tenant has released.
func (s *State) restingOf(t id.Tenant, pools []*Pool, now Time) (n int) {
	for _, p := range pools {
		for _, r := range p.Released {
			if r.Tenant == t && s.resting(r, now) {
				n++
			}
		}
	}
	return n
}

// rest records some uses, and forgets those whose rests have ended.
func (w *write) rest(uses ...Release) {
	kept := slices.DeleteFunc(slices.Concat(uses, w.network.Unpooled), func(r Release) bool { return !w.resting(r, w.at) })
	slices.SortStableFunc(kept, func(a, b Release) int {
		return cmp.Or(cmp.Compare(a.Addr, b.Addr), cmp.Compare(w.restLeft(b, w.at), w.restLeft(a, w.at)))
	})
	kept = slices.CompactFunc(kept, func(a, b Release) bool { return a.Addr == b.Addr })
	w.network.Unpooled = append([]Release(nil), kept...) // An empty list must be stored as none.
}

// keepRests comes before a pool's removal.
func (w *write) keepRests(p Pool) {
	n := &w.network
	if !p.Floating && p.Issued > 0 {
		n.OfVMs = slices.DeleteFunc(slices.Clone(n.OfVMs), func(r restingRange) bool { return !w.resting(Release{At: r.At}, w.at) })
		n.OfVMs = append(n.OfVMs, restingRange{First: p.Prefix.Addr, Last: p.Prefix.Addr + policy.Addr(p.Issued-1), At: w.at})
	}
	w.rest(p.Released...)
}

// natOf is zero for a host that has no NAT address, or does not exist.
func (s *State) natOf(host id.Host) policy.Addr {
	if h := s.ledger.Host(host); h != nil {
		return h.NAT
	}
	return 0
}

// addressInBackup is the tunnel address of a host that last joined before the latest restore, or else zero.
func (s *State) addressInBackup(host id.Host) policy.Addr {
	if h := s.ledger.Host(host); h != nil && h.Latest != 0 && id.Version(h.Latest) < s.ledger.RestoredAt() {
		return h.Tunnel.Addr
	}
	return 0
}

// followNAT comes after a host's join or its removal, and is given the NAT address and the addressInBackup that it had.
func (w *write) followNAT(host id.Host, was, inBackup policy.Addr) {
	now := w.natOf(host)
	if was == now {
		return
	}
	wasAnothers := func(a policy.Addr) bool {
		last := w.unpooled(a)
		return last.Host != host && w.resting(last, w.at) || w.resting(Release{At: w.leftByVMs(a)}, w.at)
	}
	// An address that a restored backup does not show as this host's may have been another's since.
	forgotten := now != inBackup && w.network.Restored != 0 &&
		(w.ledger.Restoring() || w.rested(w.network.Restored, w.at) < leastNATRest)
	if now != 0 && (wasAnothers(now) || forgotten) {
		w.ledger.RestNAT(host)
	}
	if was != 0 {
		left := Release{Addr: was, At: w.at, NAT: true}
		if !wasAnothers(was) {
			left.Host = host
		}
		w.rest(left)
	}
}

// restFromConfirmation begins again the rest of each address that a host may have served until one of these changes was confirmed.
func (w *write) restFromConfirmation(confirmed []rollout.Mark) {
	if len(confirmed) == 0 {
		return
	}
	oldest := slices.MinFunc(confirmed, func(a, b rollout.Mark) int { return cmp.Compare(a.Version, b.Version) }).Version
	for i := range w.addresses.pools {
		p, shared := &w.addresses.pools[i], true
		for j, r := range slices.Backward(p.Released) {
			if r.Version < oldest {
				break
			}
			if slices.ContainsFunc(confirmed, func(m rollout.Mark) bool { return m.Tenant == r.Tenant && m.Version <= r.Version }) {
				if shared {
					p.Released, shared = slices.Clone(p.Released), false
				}
				p.Released[j].At = max(r.At, w.at)
			}
		}
	}
}

// restAll follows a restore, and the end of its hold.
func (w *write) restAll() {
	w.network.Restored = w.at
}

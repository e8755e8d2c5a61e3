package replica

import (
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// A host that is sent more than it can apply is fenced, and all its tenants go dark. Lag leaves out a few such hosts, since
// other hosts' tenants must not pay for them. So a tenant that swamps one gets a window, which that host's acknowledgements open.
// To stop the tenant only while the host is late would not do: each release lets in as much again before that shows.

const (
	// swampUpdates is how many full datagrams of edits a late host has room for. With less, they are not why it is slow.
	swampUpdates = 2
	// swampSweep is how long it takes to look at all hosts, unless over swampReads in one beat are late.
	swampSweep, swampReads = timing.Share, 64
	// Past its window a tenant may make swampedRate edits a second, swampedBurst at once: about the busiest one's rate at the peak.
	swampedRate, swampedBurst = 256, 64
)

// swampers are the tenants that have lately swamped a host. Replica.tracking guards it, but other tenants need not take that.
type swampers struct {
	tenants sync.Map // of id.Tenant to *swamper
	next    int32    // the slot to look at
}

type swamper struct {
	until time.Time
	// host is the slot that is furthest behind, and window the bytes of the tenant's that it may lack.
	host   int32
	window int
	// beyond is for any edits, and small for small changes that only narrow rules.
	beyond, small *rate.Limiter
	// narrowsAt is when what it last narrowed past the window will have been paid for, at swampedRate.
	narrowsAt time.Time
}

// Admits reports whether a tenant may add some edits to what its hosts must apply.
func (r *Replica) Admits(now time.Time, tenant id.Tenant, edits int) bool {
	if _, swamps := r.swampers.tenants.Load(tenant); !swamps {
		return true
	}
	r.tracking.Lock()
	defer r.tracking.Unlock()
	s := r.swampers.find(tenant)
	if s == nil {
		return true
	}
	head, answers := r.answering(now, s.host)
	i, holds := slices.BinarySearch(r.hosts[s.host].Tenants(), tenant)
	if !answers || !holds || r.hosts[s.host].feeds[i].newest.Load().bytesFor(s.host, head, r.tracker.Version()) <= s.window {
		return true
	}
	if head < r.tracker.VersionAt(now.Add(-timing.Behind)) {
		s.until = now.Add(timing.Recovery)
	}
	return s.beyond.AllowN(now, edits)
}

// AdmitsNarrowing lets in one change that only narrows rules, of any size, and the next once that is paid for.
// Unlike removal, narrowing can go on for ever. Small ones have an allowance of their own, so that they wait for no large one.
func (r *Replica) AdmitsNarrowing(now time.Time, tenant id.Tenant, edits int) bool {
	r.tracking.Lock()
	defer r.tracking.Unlock()
	s := r.swampers.find(tenant)
	if s == nil || s.small.AllowN(now, edits) {
		return true
	}
	if now.Before(s.narrowsAt) {
		return false
	}
	s.narrowsAt = now.Add(time.Duration(edits) * time.Second / swampedRate)
	return true
}

func (s *swampers) find(tenant id.Tenant) *swamper {
	if found, ok := s.tenants.Load(tenant); ok {
		return found.(*swamper)
	}
	return nil
}

// answering returns a host's head, and whether it has a session and may be at work. One that applies much is silent meanwhile.
// One that is fenced still counts, since it must catch up before it can have a lease again.
func (r *Replica) answering(now time.Time, slot int32) (id.Version, bool) {
	token, head := r.tracker.Head(slot)
	return head, token != 0 && r.tracker.HeardSince(slot, now.Add(-timing.Fence))
}

// findSwampers looks at the next beat's part of the hosts.
func (r *Replica) findSwampers(now time.Time) {
	s, slots, stale := &r.swampers, len(r.hosts), r.tracker.VersionAt(now.Add(-timing.Behind))
	for tenant, t := range s.tenants.Range {
		if now.After(t.(*swamper).until) {
			s.tenants.Delete(tenant)
		}
	}
	for n, reads := min(slots, slots/int(swampSweep/timing.Beat)+swampReads), 0; n > 0 && reads < swampReads; n-- {
		s.next = (s.next + 1) % int32(slots)
		// Only how it stood when it last spoke counts, so a dead host charges no one.
		head, answers := r.answering(now, s.next)
		if heard := r.tracker.Heard(s.next); answers && head < stale && head < r.tracker.VersionAt(heard.Add(-timing.Behind)) {
			r.chargeTenants(now, s.next, head, r.tracker.VersionAt(heard))
			reads++
		}
	}
}

// chargeTenants gives a window to each that has more than its share of what a late host lacks up to a version.
func (r *Replica) chargeTenants(now time.Time, slot int32, head, upTo id.Version) {
	tenants := r.edition.logsOf(r.hosts[slot])
	lacks := make([]int, len(tenants))
	for i, log := range tenants {
		if log.touched > head {
			lacks[i] = log.bytesFor(slot, head, upTo)
		}
	}
	share := fairShare(lacks, swampUpdates*r.cfg.MaxUpdate)
	for i, log := range tenants {
		if lacks[i] <= share {
			continue
		}
		tenant := log.tenant
		s := r.swampers.find(tenant)
		if s == nil {
			s = &swamper{host: slot, beyond: rate.NewLimiter(swampedRate, swampedBurst), small: rate.NewLimiter(swampedRate, swampedBurst)}
			r.swampers.tenants.Store(tenant, s)
		}
		if other, answers := r.answering(now, s.host); !answers || head <= other {
			s.until, s.host, s.window = now.Add(timing.Recovery), slot, share
		}
	}
}

// fairShare is the most that any may have if the sum is to fit in a room, and those that have less keep theirs.
func fairShare(amounts []int, room int) int {
	left := room
	for i, amount := range slices.Sorted(slices.Values(amounts)) {
		if share := left / (len(amounts) - i); amount > share {
			return share
		}
		left -= amount
	}
	return room
}

// bytesFor is the size of a host's edits after one version and up to another, or of those that are kept.
func (f *tenantLog) bytesFor(slot int32, after, upTo id.Version) int {
	size := len(f.since(after)) - len(f.since(upTo))
	for i := len(f.locals) - 1; i >= 0 && f.locals[i].version > after; i-- {
		if f.locals[i].version <= upTo {
			size += f.locals[i].SizeFor(slot)
		}
	}
	return size
}

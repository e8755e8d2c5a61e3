package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// Pacing trades latency for CPU. A message and its acknowledgement cost about
// the same whatever they carry, so the changes of tenants with many hosts travel in batches.
type Pacing struct {
	// Gap is the least time from one of a host's updates to the next.
	Gap time.Duration
	// A change of a tenant with at most SmallTenant hosts waits only for SmallGap.
	SmallGap    time.Duration
	SmallTenant int
	// Both gaps widen, up to MaxGap, while a host's updates queue. They do
	// that when the host or the replica is short of CPU, which is when batches pay.
	// A change waits for its slowest host, so a wide MaxGap on a few hosts costs more than it saves.
	MaxGap time.Duration
	// An update carries at most Chunk bytes of one tenant's snapshot, and begins no new piece past four times that.
	Chunk int
	// History is how long changes are kept; some stay for twice that. A host that is further behind gets snapshots.
	History time.Duration
}

// DefaultPacing is what a cluster runs with.
var DefaultPacing = Pacing{
	Gap: 32 * time.Millisecond, SmallGap: 2 * time.Millisecond, SmallTenant: 100, MaxGap: 40 * time.Millisecond,
	Chunk: 128 << 10, History: 30 * time.Second,
}

// urgency says how soon a link should send its next update.
type urgency = int32

const (
	idle urgency = iota
	paced
	soon
	atOnce
)

// gapsPerQueueing is how many times longer a gap is than updates have been queueing for.
const gapsPerQueueing = 12

func (p *Pacing) gap(u urgency, queueing time.Duration) time.Duration {
	widened := min(gapsPerQueueing*queueing, p.MaxGap)
	switch u {
	case paced:
		return max(p.Gap, widened)
	case soon:
		return max(p.SmallGap, widened)
	}
	return 0
}

// trips measures the time from a link's updates to their acknowledgements.
type trips struct {
	// standing is smoothed. It takes two slow trips in a row to raise it, so one pause does not.
	standing   time.Duration
	best, last time.Duration
}

func (t *trips) add(trip time.Duration) {
	if t.best == 0 || trip < t.best {
		t.best = trip
	}
	t.standing += (min(trip, t.last) - t.standing) / 4
	t.last = trip
}

// staleTrips is a time between two updates after which the queue that the first met says nothing of the second.
const staleTrips = 200 * time.Millisecond

func (t *trips) forget() { t.standing, t.last = t.best, t.best }

// queueing leaves out what distance explains, since a host that is far away is not busy.
func (t *trips) queueing() time.Duration { return max(t.standing-t.best, 0) }

// news is whom a run of commands concerns. All else reaches a host with its next update, within a renewal.
type news struct {
	tenants   []id.Tenant
	hosts     []id.Host
	fleet     bool
	witnesses bool
}

func (n *news) note(events *rollout.Events, reassigned []id.Host) {
	for _, e := range events.Edits {
		if e.Awaited {
			n.tenants = append(n.tenants, e.Tenant)
		}
	}
	n.hosts = append(append(n.hosts, events.Hosts...), reassigned...)
	n.fleet = n.fleet || events.Fleet
	n.witnesses = n.witnesses || len(events.Hosts) > 0
}

func (r *Replica) announce(n *news) {
	ledger := r.state.Ledger()
	if n.fleet {
		r.links.want(ledger.Members(id.Fleet), paced)
	}
	slices.Sort(n.tenants)
	for _, t := range slices.Compact(n.tenants) {
		if members := ledger.Members(t); len(members) <= r.cfg.Pacing.SmallTenant {
			r.links.want(members, soon)
		} else {
			r.links.want(members, paced)
		}
	}
	if n.witnesses {
		for _, seat := range slices.Concat(ledger.Panel().Seats, ledger.PreviousPanel().Seats) {
			n.hosts = append(n.hosts, seat.Host)
		}
	}
	for _, host := range n.hosts {
		if h := ledger.Host(host); h != nil {
			r.links.want([]int32{h.Slot()}, soon)
		}
	}
}

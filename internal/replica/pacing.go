package replica

import (
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/rollout"
)

// Pacing trades latency for CPU. A message and its acknowledgement cost about
// the same whatever they carry, so the changes of tenants with many hosts travel in batches.
type Pacing struct {
	// Gap is the least time from one of a host's updates to the next.
	Gap time.Duration
	// A change of a tenant with at most SmallTenant hosts waits only for SmallGap, or for
	// three of the host's round trips if that is longer. Those grow when the host or the
	// replica is short of CPU, which is when batches pay.
	SmallGap    time.Duration
	SmallTenant int
	// An update carries at most Chunk bytes of one tenant's snapshot, and begins no new piece past four times that.
	Chunk int
	// History is how long changes are kept; some stay for twice that. A host that is further behind gets snapshots.
	History time.Duration
}

// DefaultPacing is what a cluster runs with.
var DefaultPacing = Pacing{
	Gap: 32 * time.Millisecond, SmallGap: 2 * time.Millisecond, SmallTenant: 100,
	Chunk: 128 << 10, History: 30 * time.Second,
}

func env(n string, d int) int {
	if v, err := strconv.Atoi(os.Getenv(n)); err == nil {
		return v
	}
	return d
}

var envK, envMax, envS = env("PALISADE_PACED_TRIPS", 0), env("PALISADE_MAX_GAP_MS", 0), env("PALISADE_SOON_TRIPS", 3)

// urgency says how soon a link should send its next update.
type urgency = int32

const (
	idle urgency = iota
	paced
	soon
	atOnce
)

func (p *Pacing) gap(u urgency, roundTrip time.Duration) time.Duration {
	switch u {
	case paced:
		return max(p.Gap, min(time.Duration(envK)*roundTrip, time.Duration(envMax)*time.Millisecond))
	case soon:
		return min(max(p.SmallGap, time.Duration(envS)*roundTrip), max(p.Gap, time.Duration(envMax)*time.Millisecond))
	}
	return 0
}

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

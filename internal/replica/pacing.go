package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/id"
)

// Pacing trades latency for CPU. A message and its acknowledgement cost about
// the same whatever they carry, so the changes of tenants with many hosts travel in batches.
type Pacing struct {
	// Gap is the least time from one of a host's updates to the next.
	Gap time.Duration
	// A change of a tenant with at most SmallTenant hosts waits only for SmallGap.
	SmallGap    time.Duration
	SmallTenant int
}

// DefaultPacing is what a cluster runs with.
var DefaultPacing = Pacing{Gap: 30 * time.Millisecond, SmallGap: 2 * time.Millisecond, SmallTenant: 128}

// urgency says how soon a link should send its next update.
type urgency = int32

const (
	idle urgency = iota
	paced
	soon
	atOnce
)

func (p *Pacing) gap(u urgency) time.Duration {
	switch u {
	case paced:
		return p.Gap
	case soon:
		return p.SmallGap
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

// note gathers the latest command's news, and marks what links must send again.
func (r *Replica) note(n *news, reassigned []id.Host) {
	events := r.state.Ledger().Events()
	for _, e := range events.Edits {
		if e.Awaited {
			n.tenants = append(n.tenants, e.Tenant)
		}
	}
	for _, h := range events.Hosts {
		for _, l := range r.linksOf(h) {
			l.stream.standingStale = true
		}
	}
	for _, h := range reassigned {
		for _, l := range r.linksOf(h) {
			l.stream.vmsStale = true
		}
	}
	n.hosts = append(append(n.hosts, events.Hosts...), reassigned...)
	n.fleet = n.fleet || events.Fleet
	n.witnesses = n.witnesses || len(events.Hosts) > 0
}

func (r *Replica) announce(n *news) {
	ledger := r.state.Ledger()
	if n.fleet {
		r.wakeSlots(ledger.Members(id.Fleet), paced)
	}
	var large []id.Tenant
	for _, t := range n.tenants {
		if members := ledger.Members(t); len(members) <= r.cfg.Pacing.SmallTenant {
			r.wakeSlots(members, soon)
		} else if !slices.Contains(large, t) {
			large = append(large, t)
			r.wakeSlots(members, paced)
		}
	}
	if n.witnesses {
		for _, seat := range slices.Concat(ledger.Panel().Seats, ledger.PreviousPanel().Seats) {
			n.hosts = append(n.hosts, seat.Host)
		}
	}
	for _, h := range n.hosts {
		for _, l := range r.linksOf(h) {
			l.want(soon)
		}
	}
}

func (r *Replica) wakeSlots(slots []int32, u urgency) {
	for _, s := range slots {
		if int(s) < len(r.links) {
			for _, l := range r.links[s] {
				l.want(u)
			}
		}
	}
}

func (r *Replica) linksOf(host id.Host) []*Link {
	if h := r.state.Ledger().Host(host); h != nil && int(h.Slot()) < len(r.links) {
		return r.links[h.Slot()]
	}
	return nil
}

package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const (
	// smallTenant is the most hosts of a tenant whose changes need not wait for a round.
	smallTenant = 100
	// fewPrompt is the most such changes in a run of commands. More show that the log is behind,
	// and a round then tells their hosts for a tenth of the system calls.
	fewPrompt = 24
)

// announce records what a run of commands means for hosts, and wakes those that it concerns.
func (r *Replica) announce(now time.Time, commands []*state.Command, results []Applied) {
	ledger, events := r.state.Ledger(), &r.events
	events.Compact()
	r.profiles.copyCommon(r.state)
	r.noteStart()
	r.tracker.Applied(now, r.State().Ledger(), events)
	r.rounds.grow(int32(ledger.Slots() - 1))
	wake := func(host id.Host) {
		if slot, ok := r.tracker.SlotOf(host); ok {
			r.rounds.wake([]int32{slot}, true)
		}
	}
	for _, host := range events.Hosts {
		delete(r.revoked.channels, host)
		if h := ledger.Host(host); h != nil {
			r.follow(h)
			wake(host)
		}
	}
	for _, slot := range events.TenantsChanged {
		r.touchProfile(ledger.HostAt(slot))
	}
	r.scratch.backlogs = r.feed.record(ledger, events, r.scratch.backlogs[:0])
	for _, tenant := range r.scratch.backlogs {
		r.rounds.wake(ledger.Members(tenant), false)
	}
	small := 0
	for _, b := range events.Barriers {
		if len(ledger.Members(b.Tenant)) <= r.cfg.SmallTenant {
			small++
		}
	}
	for _, b := range events.Barriers {
		hosts, members := ledger.Awaits(b), len(ledger.Members(b.Tenant))
		if r.rounds.wake(hosts, members <= r.cfg.SmallTenant && small <= fewPrompt); len(hosts) == members {
			r.feed.sentToAll(b.Tenant)
		}
	}
	if events.Fleet {
		r.rounds.wake(ledger.Members(id.Fleet), false)
	}
	// The wait for a fenced lease cannot end before the witnesses have acknowledged the fence.
	if slices.ContainsFunc(events.Hosts, r.hasFence) {
		for _, seat := range slices.Concat(ledger.Panel().Seats, ledger.PreviousPanel().Seats) {
			wake(seat.Host)
		}
	}
	for i, c := range commands {
		for _, host := range results[i].Reassigned {
			r.touchProfile(ledger.Host(host))
			wake(host)
		}
		// The host then reports again, so a late copy of an old report cannot stay.
		for i := range c.Reports {
			r.touchProfile(ledger.Host(c.Reports[i].Host))
		}
	}
}

// follow takes note of a host that is new, or whose sessions, rack or key may have changed.
func (r *Replica) follow(h *rollout.Host) {
	l := r.rounds.follow(h)
	record, _ := r.state.Host(h.ID)
	r.touchProfile(h)
	if l.channel = r.sealer.Channel(h.ID, r.epochKey.ForHost(h.ID, record.Key)); record.Revoked {
		l.channel = wire.Channel{}
	}
	r.followRevoked(&record)
}

func (r *Replica) hasFence(host id.Host) bool {
	h := r.state.Ledger().Host(host)
	return h != nil && len(h.Sessions) > 0 && h.Sessions[0].FencedAt != 0
}

package scheduler

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// smallBacklog is gone after a few quick commits, however slow the last ones were.
const smallBacklog = 8 * restWindow

// A Hold follows a refusal. It says for how long even a small write of that token would be refused too: about until
// the tenant's next turn. A client that keeps to that spares the processors which accepted writes need.
type Hold struct {
	For time.Duration
	// All says that it covers every class, and not only the refused write's.
	All bool
}

// Shuts reports whether Submit would find any write of a token Overloaded, so that the caller need not decode this one.
func (s *Scheduler) Shuts(now time.Time, tenant id.Tenant, token uint64) (Hold, bool) {
	s.wake(now)
	hold := s.Hold(now, &Request{Tenant: tenant, Token: token})
	if !hold.All || s.betterElsewhere(now) {
		return Hold{}, false
	}
	s.stats.Refused++
	s.usage.add(tenant, use{asked: logCost(1, 0)})
	return hold, true
}

// Hold returns the hold for a request that was refused. A tenant's next write mostly concerns as many hosts,
// and so has the same price. One that cost less might fit the tenant's share, but is seldom sent.
func (s *Scheduler) Hold(now time.Time, r *Request) Hold {
	small := Request{Tenant: r.Tenant, Token: r.Token, Class: r.Class, Impact: change.Impact{Edits: 1, Hosts: r.Impact.Hosts}}
	if r.logCost() <= 2*requestCost {
		small = *r
	}
	if !s.logRefuses(now, &small) {
		return Hold{}
	}
	if small.Class = Ordinary; !r.urgent() {
		small.Class = Revocation
	}
	turn := timing.Turn * time.Duration(small.price()) / time.Duration(max(part(s.usage.tenants[r.Tenant].served, timing.Turn), 1))
	return Hold{min(turn, timing.Turn), s.logRefuses(now, &small)}
}

// passing reports that a line is the work of a fault, and will go with it.
func (s *Scheduler) passing(now time.Time) bool {
	return s.recovery.active(now) || s.usage.demand.steady(now)
}

// refuses reports whether a request that has just come would wait too long.
func (s *Scheduler) refuses(now time.Time, r *Request) bool {
	return !r.InDoubt && (s.hostsRefuse(now, r) || s.logRefuses(now, r))
}

// logRefuses lets a line stand only where it may pass. Revocations that alone are more
// than a sound log can take would gain nothing by waiting, and must not be held up.
func (s *Scheduler) logRefuses(now time.Time, r *Request) bool {
	l, w := s.lane(r), &s.window
	if l.all.queued == 0 || l.pace.age < timing.Retry || s.passing(now) {
		return false
	}
	tenant := l.find(&l.all, uint64(r.Tenant))
	token := l.find(tenant, r.Token)
	limit := timing.Turn
	switch {
	case (token == nil || token.next == nil) && s.load() < w.whole && (r.urgent() || !w.slowGrants) && !s.credit.fleet.drowning(now, s.credit.owed):
		return false
	case s.sheds(now, r, token) || s.sheds(now, r, &l.all):
		limit = timing.Retry / 3 // so that few wait until they are overdue
	case r.urgent() && !s.hindered(now):
		limit = timing.Retry
	case w.crowded(now), s.full() && s.urgent.all.refusing(now) && !s.hindered(now):
		limit = timing.Turn / 4
	case max(s.urgent.pace.age, s.ordinary.pace.age) <= 2*timing.Turn && s.queued() < smallBacklog && (w.hindered(now) || w.stopped(now)):
		return false // it may be a slow leader that will hand over
	}
	whole, own := l.overfull(tenant, token, r.price(), limit)
	if !own || s.underShare(now, r, false) {
		return false
	}
	if whole {
		l.all.refusedAt, s.recovery.overloadedAt = now, now
	} else if token != nil {
		token.refusedAt = now
	}
	return true
}

// hostsRefuse reports whether a request would wait too long behind its own flow, which hosts hold back. The first of a flow never does.
func (s *Scheduler) hostsRefuse(now time.Time, r *Request) bool {
	if len(s.credit.parked) == 0 || s.passing(now) || neverRefused(r) {
		return false
	}
	l := s.lane(r)
	flow := l.find(l.find(l.tenant(r.Tenant), r.Token), r.flow())
	limit := timing.Turn
	if r.urgent() {
		limit = timing.Retry
	}
	if flow == nil || flow.heldSince.IsZero() || flow.queued < part(s.usage.tenants[r.Tenant].served, limit) || s.credit.soonAllows(now, r, flow.line.Len()) {
		return false
	}
	if held := now.Sub(flow.heldSince); held < timing.Retry || held < limit && flow.line.Len()*r.logCost() < smallBacklog {
		return false // credit takes some round trips to grow
	}
	flow.refusedAt = now
	return true
}

// neverRefused is true of a huge revocation, such as a quarantine. The slot already spaces those out.
func neverRefused(r *Request) bool { return r.Class == Revocation && r.needsSlot() }

// checkWaits ends the waits that have lasted too long.
func (s *Scheduler) checkWaits(now time.Time) {
	for t := s.checks.take(now); t != nil; t = s.checks.take(now) {
		if outcome := s.overdue(now, t); outcome != Waiting {
			s.drop(now, t, outcome)
			if outcome == Overloaded {
				t.Hold = s.Hold(now, &t.Request)
			}
			s.decided = append(s.decided, t)
			continue
		}
		s.checks.repeat(now, t, s.waiting)
		if skipsSlot(now, t) {
			s.urgent.setParked(now, t.flow, false)
		}
	}
}

// overdue returns why a request may wait no longer, or else Waiting. Only a wrong guess of its wait leads to Overloaded.
func (s *Scheduler) overdue(now time.Time, t *Ticket) Outcome {
	switch {
	case t.flow.heldSince.IsZero() && !t.needsSlot() && s.betterElsewhere(now):
		return Outpaced
	case now.Sub(s.window.workedAt) > 2*timing.Turn:
		return Stalled
	case neverRefused(&t.Request):
		return Waiting
	}
	late := !now.Before(t.Deadline) || s.sheds(now, &t.Request, t.flow)
	var refused bool
	switch {
	case !t.flow.heldSince.IsZero() && !s.hasCredit(now, &t.Request):
		refused = late && (s.credit.swamps(&t.Request) || !s.passing(now))
	case t.needsSlot(): // only its own tenant's slots count against it
		refused = t.flow.slotsLasted-t.slotsBefore > t.Deadline.Sub(t.arrived)
	default:
		refused = late && !s.passing(now) && !s.underShare(now, &t.Request, true)
	}
	if refused {
		return Overloaded
	}
	return Waiting
}

// sheds reports whether a request is urgent, and in a line that has lately had to refuse one.
// Its sender then learns at once whether it will be in force soon.
func (s *Scheduler) sheds(now time.Time, r *Request, line *node) bool {
	return r.urgent() && !r.InDoubt && line.refusing(now) && !s.hindered(now)
}

// hindered reports that revocations should wait, since the log is slow for a reason that will pass.
// Once their line has stood for longer than an election or a handover takes, the log is simply that slow.
func (s *Scheduler) hindered(now time.Time) bool {
	return s.window.stopped(now) || s.window.hindered(now) && s.urgent.pace.age < 2*timing.Turn
}

// betterElsewhere reports that the line is this controller's fault. A refusal for overload would keep its clients here.
func (s *Scheduler) betterElsewhere(now time.Time) bool {
	return s.window.slow(now) && s.cfg.Outpaced()
}

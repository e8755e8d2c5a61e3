package main

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// deafRenewals is how long a host that has gone deaf may go on asking for leases.
const deafRenewals = 2 * time.Second

type span struct{ From, To instant }

func touch(spans []span, from, to instant) bool {
	return slices.ContainsFunc(spans, func(s span) bool { return s.From <= to && from <= s.To })
}

// dateQuorums finds the spans in which a fault left the hosts without a leader. One ends at the
// first sign of a quorum, and at the latest a fixed time after a majority was given back, so a slow
// product cannot lengthen its own excuse. A follower's fault excuses nothing, nor does an election with no fault.
func (c *checker) dateQuorums() {
	var elections []instant
	term := 0
	for _, s := range c.Sightings {
		if s.Term > term {
			term, elections = s.Term, append(elections, s.Answered)
		}
	}
	c.figures["elections"] = len(elections)
	for _, f := range c.Faults {
		if !f.Leader {
			continue
		}
		seen := forever
		for _, s := range c.Sightings {
			if s.Asked >= f.Majority {
				seen = min(seen, s.Answered)
			}
		}
		for _, ch := range c.accepted {
			if ch.Asked >= f.Majority {
				seen = min(seen, ch.Answered)
			}
		}
		if !c.anyFault(func(g *fault) bool {
			return g != f && g.Outage && g.overlaps(f.Majority, f.Majority+healing, 0) && g.End > f.End
		}) {
			c.expect(recovers, seen <= f.Majority+healing || c.Untimed, func() string { return fmt.Sprintf("no quorum in time after %s at %v", f.Kind, f.Start) })
			c.longest("time from a majority to a quorum", seen-f.Majority)
		}
		quorum := min(seen, f.Majority+electing)
		if f.Outage || slices.ContainsFunc(elections, func(at instant) bool { return f.Start < at && at <= quorum }) {
			c.leaderless = append(c.leaderless, span{f.Start, quorum})
		}
		for _, at := range elections {
			if seen < at && at <= f.Recovered {
				c.leaderless = append(c.leaderless, span{max(f.Start, at-electing), at})
			}
		}
	}
	// A host is healthy again so long after its fault has ended with a quorum up.
	slices.SortFunc(c.leaderless, func(a, b span) int { return cmp.Compare(a.From, b.From) })
	for _, f := range c.Faults {
		f.Healthy = f.End + healing
		for _, l := range c.leaderless {
			if l.From <= f.Healthy && f.End <= l.To {
				f.Healthy = max(f.Healthy, l.To+healing)
			}
		}
	}
}

func (c *checker) longest(what string, d instant) {
	name := "ms, the longest " + what
	c.figures[name] = max(c.figures[name], int(d.Milliseconds()))
}

// slowestDuring reports what a fault cost, from a change's request to its confirmation.
func (c *checker) slowestDuring(f *fault) {
	for _, ch := range c.accepted {
		if f.overlaps(ch.Asked, ch.Confirmed, 0) {
			c.longest(fmt.Sprintf("change in the fault at %3.0f s: %s %v", f.Start.Seconds(), f.Kind, slices.Concat(f.Voters, f.Hosts)), ch.Confirmed-ch.Asked)
		}
	}
}

func grants(e client.Edit) bool {
	return e.AddRule != nil || e.AddMember != nil || e.CreateVM != nil || e.MoveVM != nil || e.LiftQuarantine != nil || e.RemoveBlocks != nil ||
		e.PutRuleSet != nil || e.SetBlocks != nil || e.PutAddressList != nil || e.ResumeTenant ||
		e.TakeAddress != nil || e.AttachAddress != nil || e.UpdateGroup != nil && e.UpdateGroup.Rules != nil
}

// onlyRevokes is false for a change that alters nothing, which waits for every change before it.
func (c *checker) onlyRevokes(ch *change) bool {
	h := c.tenants[ch.Tenant]
	before, after := h.steps[h.stepAt(ch.Version)-1], h.steps[h.stepAt(ch.Version)]
	return !slices.ContainsFunc(ch.Edits, grants) && before.effect() != after.effect()
}

// holders lists the faults of the hosts that had a VM of the change's tenant while it waited.
func (c *checker) holders(ch *change, confirmed instant) (faults []*fault) {
	h := c.tenants[ch.Tenant]
	for _, f := range c.Faults {
		hosted := func(p policy) bool { return slices.ContainsFunc(f.Hosts, p.isOn) }
		if f.Start <= confirmed && ch.Asked <= f.Healthy && h.find(h.allConfirmed.step(ch.Asked), h.allAsked.step(confirmed), hosted) >= 0 {
			faults = append(faults, f)
		}
	}
	return faults
}

// behindLoad reports whether a grant had to wait for a host to fetch its tenant, which if that is large it does by TCP alone, while packets were being lost.
func (c *checker) behindLoad(ch *change) bool {
	if !touch(c.Lossy, ch.Asked, ch.Confirmed) || c.onlyRevokes(ch) {
		return false
	}
	h := c.tenants[ch.Tenant]
	for k := h.allConfirmed.step(ch.Asked); k < h.stepAt(ch.Version); k++ {
		if _, host := h.changes[k].placement(); host != "" && !h.steps[k].isOn(host) {
			return true
		}
	}
	return false
}

// bound is the longest wait between two times for the hosts of some faults. Only hosts that show life get, or earn others, a longer one.
func (c *checker) bound(from, to instant, holders ...*fault) instant {
	late := map[string]bool{}
	for _, f := range c.Faults {
		for _, host := range f.Hosts {
			// Until a wait after an election, the leader cannot tell that a host shows none.
			if f.overlaps(from, to, 0) && (f.showsLife() || touch(c.leaderless, from-oneWait, to)) {
				late[host] = true
			}
		}
	}
	if len(late) > 2 && 20*len(late) > len(c.Hosts) && slices.ContainsFunc(holders, (*fault).showsLife) {
		return massWait
	}
	if slices.ContainsFunc(holders, func(f *fault) bool { return f.Deaf }) {
		return deafWait
	}
	return oneWait
}

func (f *fault) showsLife() bool { return !f.Silent && !f.Deaf }

// givesLeaseBack reports whether a fault's hosts shut down within reach of the controllers.
func (c *checker) givesLeaseBack(f *fault) bool {
	return f.Clean && !c.anyFault(func(g *fault) bool { return g.Leader && g.overlaps(f.Start, f.Begun, healing) })
}

// handovers checks that a controller which is stopped costs no change more than the time that its requests are given to finish.
func (c *checker) handovers() {
	for _, ch := range c.accepted {
		if c.anyFault(func(f *fault) bool { return f.Clean && f.Controllers && f.overlaps(ch.Asked, ch.Confirmed, 0) }) && c.holders(ch, ch.Confirmed) == nil {
			c.longest("change while controllers restart in turn", ch.Confirmed-ch.Asked)
			c.expect(handsOver, ch.Confirmed-ch.Asked <= handoverWait+slack, func() string { return ch.String() + c.during(ch.Asked) })
		}
	}
}

// cleared is when a barrier must be clear that began between two times.
func (c *checker) cleared(earliest, latest instant, holders []*fault) instant {
	due := latest
	for _, f := range holders {
		switch wait := c.bound(earliest, latest+oneWait, f); {
		case f.Start > latest+slack:
		case c.givesLeaseBack(f):
			due = max(due, latest+shutdownWait)
		case f.Silent && latest+slack < f.End: // It renews no lease, so it is out for good after one wait.
			out := f.Begun + wait
			for _, l := range c.leaderless {
				if l.From <= out && f.Start <= l.To && l.To < earliest {
					out = max(out, l.To+wait)
				}
			}
			due = max(due, out)
		case f.Deaf && f.Begun+deafRenewals < latest && latest+slack < f.End: // It has stopped asking for leases.
			due = max(due, f.Begun+deafRenewals+wait)
		default:
			due = max(due, max(latest, f.Begun)+wait)
		}
	}
	return due
}

// afterElections puts a barrier's end off to each election that it met, and one more wait if there is a host to wait for.
func (c *checker) afterElections(due instant, holders []*fault) instant {
	for _, l := range c.leaderless {
		wait := catchingUp
		if len(holders) > 0 {
			wait = c.bound(l.From, l.To, holders...)
		}
		if l.From <= due+slack {
			due = max(due, l.To+wait)
		}
	}
	return due
}

// waits checks the time from commit to confirmation.
func (c *checker) waits() {
	for _, ch := range c.accepted {
		confirmed := cmp.Or(ch.Confirmed, ch.Answered) // verdicts reports one that never was
		holders := c.holders(ch, confirmed)
		first := c.cleared(ch.Asked, ch.Answered, holders)
		calm, due := first, c.afterElections(first, holders)
		if !c.onlyRevokes(ch) { // A grant may pass one barrier for the revocations before it, and one for its floor.
			calm = c.cleared(ch.Asked, first, holders)
			due = c.afterElections(c.cleared(ch.Asked, due, holders), holders)
		}
		figure := "for a faulty host"
		if due > calm {
			figure = "across a change of leader"
		}
		expect := func(promise, figure string, from, limit instant) {
			c.longest("wait "+figure, confirmed-from)
			c.expect(promise, confirmed <= limit, func() string {
				return fmt.Sprintf("%v waited %v (%s), and may for %v%s", ch, confirmed-from, figure, limit-from, c.during(ch.Answered))
			})
		}
		switch {
		case due > ch.Answered && due == calm && len(holders) == 1 && c.givesLeaseBack(holders[0]):
			expect(cleanShutdown, "for a host that shuts down", ch.Answered, due+slack)
		case due > ch.Answered:
			expect(boundedWait, figure, ch.Answered, due+slack)
		case c.behindLoad(ch): // a known issue, which gets a name and no more time
			expect(prompt, "for a host that loads a tenant over a lossy link", ch.Answered, ch.Answered+slack)
		case c.anyFault(func(f *fault) bool { return f.Overload && f.Start <= ch.Asked && ch.Asked <= f.End }) && c.onlyRevokes(ch):
			// This one runs from the request, so it counts any time in a queue, and any 429.
			expect(fairShare, "of a revocation beside a runaway", ch.Asked, ch.Asked+slack)
		case c.anyFault(func(f *fault) bool { return f.Hosts != nil && f.overlaps(ch.Answered, confirmed, 0) }):
			expect(bystanders, "of a bystander", ch.Answered, ch.Answered+slack)
		default:
			expect(prompt, "with no faulty host", ch.Answered, ch.Answered+slack)
		}
	}
}

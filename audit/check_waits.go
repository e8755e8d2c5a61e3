package main

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/client"
)

type span struct{ from, to instant }

// dateQuorums finds the spans in which a fault left the hosts without a leader. One ends at the
// first sign of a quorum, and at the latest a fixed time after the audit gave back a majority,
// so a slow product cannot lengthen its own excuse. An election with no such fault excuses nothing.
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
		if !f.Controllers {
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
		c.expect(recovers, seen <= f.Majority+healing, func() string { return fmt.Sprintf("no quorum in time after %s at %v", f.Kind, f.Start) })
		c.longest("time from a majority to a quorum", seen-f.Majority)
		quorum := min(seen, f.Majority+electing)
		c.leaderless = append(c.leaderless, span{f.Start, quorum})
		for _, at := range elections {
			if quorum < at && at <= f.Recovered {
				c.leaderless = append(c.leaderless, span{min(at, max(seen, at-atOnce)), at})
			}
		}
		f.End = max(f.End, quorum)
	}
}

func (c *checker) longest(what string, d instant) {
	name := "ms, the longest " + what
	c.figures[name] = max(c.figures[name], int(d.Milliseconds()))
}

// stable is the parts of a span that had a stable leader.
func (c *checker) stable(s span) (parts []span) {
	for _, l := range c.leaderless {
		if l.from > s.to {
			break
		}
		if l.from > s.from {
			parts = append(parts, span{s.from, l.from})
		}
		s.from = max(s.from, l.to+settling)
	}
	if s.from <= s.to {
		parts = append(parts, s)
	}
	return parts
}

func grants(e client.Edit) bool {
	return e.AddRule != nil || e.AddMember != nil || e.CreateVM != nil || e.MoveVM != nil || e.UpdateGroup != nil && e.UpdateGroup.Rules != nil
}

// onlyRevokes is false for a change that alters nothing: the manual gives that no bound of its own.
func (c *checker) onlyRevokes(ch *change) bool {
	h := c.tenants[ch.Tenant]
	before, after := h.steps[h.stepAt(ch.Version)-1], h.steps[h.stepAt(ch.Version)]
	before.stamp = after.stamp
	return !slices.ContainsFunc(ch.Edits, grants) && before.text(true)+before.text(false) != after.text(true)+after.text(false)
}

// waits checks the time from commit to confirmation.
func (c *checker) waits() {
	for _, ch := range c.accepted {
		confirmed := cmp.Or(ch.Confirmed, ch.Answered) // verdicts reports one that never was
		expect := func(promise, figure string, took, limit instant) {
			c.longest("wait "+figure, took)
			c.expect(promise, took <= limit, func() string { return fmt.Sprintf("%v waited %v%s", ch, took, c.during(ch.Answered)) })
		}
		for _, s := range c.stable(span{ch.Answered, confirmed}) {
			var faulty []string
			anyOn, fitful := false, false
			for _, f := range c.Faults {
				if !f.overlaps(s.from, s.to, healing) {
					continue
				}
				anyOn = true
				for _, host := range c.TenantHosts[ch.Tenant] {
					if f.touches(host) {
						faulty, fitful = append(faulty, host), fitful || f.Fitful
					}
				}
			}
			switch took := s.to - s.from; {
			case !anyOn:
				expect(prompt, "with no fault on", took, atOnce)
			case len(faulty) == 0:
				expect(bystanders, "of a bystander", took, atOnce)
			case len(faulty) == 1 && !fitful || c.onlyRevokes(ch):
				expect(boundedWait, "for one barrier", took, barrier+telling)
			default:
				expect(boundedWait, "for two barriers", took, 2*barrier+telling)
			}
		}
		// This one runs from the request, so it counts any time in a queue, and any 429.
		if c.anyFault(func(f *fault) bool { return f.Overload && f.Start <= ch.Asked && ch.Asked <= f.End }) && c.onlyRevokes(ch) {
			expect(fairShare, "of a revocation beside a runaway", confirmed-ch.Asked, atOnce)
		}
	}
}

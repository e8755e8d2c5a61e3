package check

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Nothing ends more than mostEarly before its time. A rule outlasts it by at most mostLate and 2.1% of its life.
const mostEarly, mostLate = time.Second, 10 * time.Second

func endOf(r *record.Rule) record.Time { return cmp.Or(r.Expires, record.Forever) }

// leave is how far a step allows a flow.
type leave int

const (
	noLeave leave = iota
	byExpiredRule
	byRule
)

// leaveBy says whether a rule that a step has is still of use to the packet, whether or not any later step removes it.
func (v *view) leaveBy(r *record.Rule) leave {
	if v.hopeful && v.began <= endOf(r).Add(mostLate+r.Life*21/1000) || v.now < endOf(r).Add(-mostEarly) {
		return byRule
	}
	return byExpiredRule
}

// takenOver reports whether a change that has been asked for, from a step on, gives a flow another rule or a later end
// before the log has removed its expired rule. Every version then allows the flow.
func (v *view) takenOver(f *flow, k step) bool {
	got := byExpiredRule
	for got == byExpiredRule && k <= v.last() && v.steps[k].change.Due <= v.now {
		got, k = v.leave(f, k)
	}
	return got == byRule
}

// noteNewEnd counts the extension of a rule as a grant, and its shortening as a revocation. A block's end means nothing to hosts.
func (did *effect) noteNewEnd(old []*record.Rule, e *record.Edit) {
	if i := indexOfRule(old, &e.Rule); i >= 0 && e.Op == record.AddRule && !e.Group.Denies() {
		did.grants = did.grants || endOf(&e.Rule) > endOf(old[i])
		did.shortens = did.shortens || endOf(&e.Rule) < endOf(old[i])
	}
}

// checkExpiries checks that the controllers remove nothing by themselves before its time.
func (t *tenant) checkExpiries() {
	for k := step(1); k <= t.last(); k++ {
		c := t.steps[k].change
		if !c.Expiry {
			continue
		}
		t.update(func(r *Result) { r.Expired += len(c.Edits) })
		early := func(e record.Edit) bool {
			rules, _ := t.groups[e.Group].at(k - 1)
			i := indexOfRule(rules, &e.Rule)
			return i >= 0 && c.Answered < endOf(rules[i]).Add(-mostEarly)
		}
		if slices.ContainsFunc(c.Edits, early) {
			t.report(TimelyExpiry, t.id, c.Answered, "%s ends something before its time", describe(c))
		}
	}
}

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

// lasts reports whether a rule that a step has is still of use to the packet, whether or not any later step removes it.
// An extension that has been asked for may keep the rule alive, whichever step is in force.
func (v *view) lasts(g record.Group, r *record.Rule, k step) bool {
	mayLast := func(r *record.Rule) bool { return v.began <= endOf(r).Add(mostLate+r.Life*21/1000) }
	if !v.hopeful {
		return v.now < endOf(r).Add(-mostEarly)
	}
	for from := k; !mayLast(r); {
		_, from = v.groups[g].at(from)
		if from == never || v.steps[from].change.Due > v.now {
			return false
		}
		rules, _ := v.rules(g, from)
		i := indexOfRule(rules, r)
		if i < 0 {
			return false
		}
		r = rules[i]
	}
	return true
}

// noteNewEnd counts the extension of a rule as a grant, and its shortening as a revocation. A block's end means nothing to hosts.
func (did *effect) noteNewEnd(old []*record.Rule, e *record.Edit) {
	if i := indexOfRule(old, &e.Rule); i >= 0 && e.Op == record.AddRule && e.Group != record.Blocks {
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

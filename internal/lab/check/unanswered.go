package check

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// refuted finds the unanswered edits of rules and members whose effect the final state lacks. Such an edit
// applied, if at all, before the last step that decided its fact. That step is given, or zero if there is none.
func (t *tenant) refuted() map[*record.Edit]step {
	if t.final == nil {
		return nil
	}
	var edits []*record.Edit
	for _, c := range t.changes {
		for i := 0; c.Outcome == record.Unknown && i < len(c.Edits); i++ {
			edits = append(edits, &c.Edits[i])
		}
	}
	if edits == nil {
		return nil
	}
	final, until := map[record.Edit]bool{}, map[*record.Edit]step{}
	for _, e := range t.final.Facts {
		final[fact(e)] = true
	}
	for _, e := range edits {
		f := fact(*e)
		mayUndo := func(other *record.Edit) bool { return other.Op != e.Op && decides(other, f) }
		if f.Op != record.CreateVM && final[f] != (e.Op == f.Op) && !slices.ContainsFunc(edits, mayUndo) {
			until[e], _ = t.decider(f)
		}
	}
	return until
}

// doubts reports whether an unanswered edit may be in effect at a step, and lowers next to where that ends.
func (v *view) doubts(d doubt, k step, next *step) bool {
	until, refuted := v.refuted[d.edit]
	if refuted && k < until {
		*next = min(*next, until)
	}
	return d.since <= v.now && (!refuted || k < until)
}

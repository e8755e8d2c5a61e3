package usage

import (
	"cmp"
	"slices"
)

// overlay gives a row's spans in order, with no overlap. So a second counts once, however many hosts have told of it.
// Where spans overlap, it takes the most that any holds, and the time is unseen only if it is so in all.
func (r *row) overlay(yield func(span) bool) {
	slices.SortFunc(r.spans, func(a, b span) int { return cmp.Compare(a.From, b.From) })
	var current []span
	var at Second
	for later := r.spans; len(current)+len(later) > 0; {
		if len(current) == 0 {
			at = later[0].From
		}
		for ; len(later) > 0 && later[0].From == at; later = later[1:] {
			current = append(current, later[0])
		}
		part := span{Period: Period{at, current[0].To}, evidence: unseen}
		if len(later) > 0 {
			part.To = later[0].From
		}
		for _, s := range current {
			part.lay(s)
		}
		if at = part.To; !yield(part) {
			return
		}
		current = slices.DeleteFunc(current, func(s span) bool { return s.To <= at })
	}
}

// lay adds another span that has begun, and ends no later than that.
func (s *span) lay(other span) {
	s.To = min(s.To, other.To)
	for i, n := range other.holds {
		s.holds[i] = max(s.holds[i], n)
	}
	if other.evidence != unseen {
		s.evidence = other.evidence
	}
}

package policy

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Covers reports whether the rule matches every flow that another does.
func (r *Rule) Covers(s *Rule) bool {
	switch {
	case r.Direction != s.Direction || r.Proto != s.Proto && r.Proto != AnyProto || s.Lo < r.Lo || s.Hi > r.Hi:
		return false
	case r.Peer != 0:
		return r.Peer == s.Peer
	case s.Peer != 0:
		return r.CIDR.Bits == 0
	}
	return r.CIDR.Bits <= s.CIDR.Bits && r.CIDR.Contains(s.CIDR.Addr)
}

// OnlyNarrows reports whether a change grants nothing but rules and entries that lie within others, which it takes from the same groups and lists.
func (f Facts) OnlyNarrows(ops []Op) bool {
	removed := map[id.Group][]*Rule{}
	unlisted := map[id.Group]Networks{}
	for i := range ops {
		if op := &ops[i]; op.Kind == RemoveRule {
			removed[op.Group] = append(removed[op.Group], &op.Rule)
		} else if op.Kind == RemoveEntries {
			unlisted[op.Group] = op.Entries
		}
	}
	for i := range ops {
		op := &ops[i]
		if op.Kind == AddDomain || op.Kind == AddEntries && op.Entries.Within(unlisted[op.Group]) {
			continue
		}
		if op.Kind != Renamed && f.Effect(ops[i:i+1]).Grants && (op.Kind != AddRule || !slices.ContainsFunc(removed[op.Group], func(r *Rule) bool { return r.Covers(&op.Rule) })) {
			return false
		}
	}
	return true
}

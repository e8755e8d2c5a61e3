package policy

import "github.com/palisade-cloud/palisade/internal/id"

// warm reads, ahead of an update, the memory that it will touch. Applying an edit
// waits for one cache miss after another. These reads depend on no branch, so the processor overlaps them.
func (s *Set) warm(edits []Edit) {
	type touch struct {
		table *Table
		group uint32
	}
	var room [64]touch
	groups, sum := room[:0], uint32(0)
	add := func(t *Table, u untidy) {
		if u.group == 0 {
			sum += t.steady.peek(u.addr) + t.varied.peek(u.addr)
		} else if sum += t.rules.peek(u.group); len(groups) < cap(groups) {
			groups = append(groups, touch{t, uint32(u.group)})
		}
	}
	for _, e := range edits {
		t, d := s.tables.get(e.Tenant), &s.decoder
		for d.Reset(e.Ops); d.Next(); {
			if d.Op.Kind >= AddRule {
				add(t, untidy{group: d.Op.Group})
			} else {
				add(t, untidy{addr: d.Op.VM.Addr})
			}
		}
		for _, u := range t.untidy {
			if u.version > e.Floor {
				break
			}
			add(t, u)
		}
	}
	for _, g := range groups {
		rules := g.table.rules.get(id.Group(g.group))
		for i := 0; i < len(rules); i += 2 {
			sum += uint32(rules[i].Hi)
		}
	}
	s.warmed = sum
}

func (f *flat[K, V]) peek(k K) uint32 {
	if len(f.slots) == 0 {
		return 0
	}
	return uint32(f.slots[f.home(k)].key)
}

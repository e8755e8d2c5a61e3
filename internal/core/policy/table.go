package policy

import (
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Table holds one tenant's window: every fact that lives at any version from the floor on.
// It needs no head, since a fact that has not ended counts as living for ever.
// An edit, and a move of the floor, cost what they change.
type Table struct {
	floor id.Version
	// An address is in at most one of steady and varied. Nearly all are in steady,
	// which holds no pointer: they are the same over the whole window, and have few groups and no floating address.
	steady flat[Addr, steadyVM]
	varied flat[Addr, []VMSpan] // in the order of their versions
	rules  flat[id.Group, []RuleSpan]
	// untidy lists, in the order of versions, the places to tidy once the floor gets there.
	untidy []untidy
}

type steadyVM struct {
	idLow  uint32
	idHigh uint16
	count  uint16
	host   id.Host
	groups [5]id.Group
}

func (s *steadyVM) vm(a Addr) VM {
	return VM{ID: id.VM(s.idHigh)<<32 | id.VM(s.idLow), Addr: a, Host: s.host, Groups: s.groups[:s.count]}
}

// untidy names a group with a rule that ends at version, or else an address that changes at it.
type untidy struct {
	version id.Version
	group   id.Group
	addr    Addr
}

// NewTable returns a table with no facts, which admits nothing.
func NewTable() *Table { return new(Table) }

// Floor is the oldest version of the window.
func (t *Table) Floor() id.Version { return t.floor }

// Len is the number of addresses that are bound at some version of the window.
func (t *Table) Len() int { return t.steady.count + t.varied.count }

// Empty reports whether no fact lives at any version of the window.
func (t *Table) Empty() bool { return t.Len()+t.rules.count == 0 }

// Bound reports whether the address is bound at some version of the window.
func (t *Table) Bound(a Addr) bool {
	_, steady := t.steady.lookup(a)
	return steady || len(t.varied.get(a)) > 0
}

// Apply makes one edit at a version no older than any before it.
// An edit that changes nothing, such as adding a rule twice, is ignored.
func (t *Table) Apply(v id.Version, op *Op) {
	switch op.Kind {
	case PutVM:
		t.rebind(v, op.VM.Addr, &op.VM)
	case DeleteVM:
		t.rebind(v, op.VM.Addr, nil)
	case AddRule:
		if rules := t.rules.get(op.Group); liveRule(rules, &op.Rule) < 0 {
			t.rules.set(op.Group, append(rules, RuleSpan{op.Rule, Span{v, id.Forever}}))
		}
	case RemoveRule:
		rules := t.rules.get(op.Group)
		if i := liveRule(rules, &op.Rule); i >= 0 {
			rules[i].To = v
			t.untidy = append(t.untidy, untidy{version: v, group: op.Group})
		}
	}
}

func liveRule(rules []RuleSpan, r *Rule) int {
	for i := range rules {
		if rules[i].To == id.Forever && rules[i].Rule == *r {
			return i
		}
	}
	return -1
}

// rebind ends what the address is bound to, and binds it to next unless that is nil.
func (t *Table) rebind(v id.Version, a Addr, next *VM) {
	spans := t.Spans(a)
	if len(spans) == 0 && next != nil && v <= t.floor && t.settle(next) {
		return
	}
	if n := len(spans); n > 0 && spans[n-1].To == id.Forever {
		spans[n-1].To = v
	}
	if next != nil {
		vm := *next
		vm.Groups = slices.Clone(vm.Groups)
		spans = append(spans, VMSpan{vm, Span{v, id.Forever}})
	}
	t.steady.remove(a)
	t.varied.set(a, spans)
	t.untidy = append(t.untidy, untidy{version: v, addr: a})
}

// settle stores a VM in the compact form, if it fits.
func (t *Table) settle(vm *VM) bool {
	s := steadyVM{idLow: uint32(vm.ID), idHigh: uint16(vm.ID >> 32), count: uint16(len(vm.Groups)), host: vm.Host}
	if copy(s.groups[:], vm.Groups) < len(vm.Groups) || vm.Floating != 0 {
		return false
	}
	t.steady.set(vm.Addr, s)
	return true
}

// Advance raises the floor, never lowers it, and forgets the facts that have left the window.
// It calls ended, unless that is nil, with each form of a VM that it forgets.
func (t *Table) Advance(floor id.Version, ended func(*VM)) {
	t.floor = max(t.floor, floor)
	done := 0
	for ; done < len(t.untidy) && t.untidy[done].version <= t.floor; done++ {
		if u := t.untidy[done]; u.group != 0 {
			t.tidyGroup(u.group)
		} else {
			t.tidyAddr(u.addr, ended)
		}
	}
	if done > 0 {
		t.untidy = t.untidy[:copy(t.untidy, t.untidy[done:])]
	}
}

func (t *Table) tidyGroup(g id.Group) {
	rules := slices.DeleteFunc(t.rules.get(g), func(r RuleSpan) bool { return r.To <= t.floor })
	if len(rules) == 0 {
		t.rules.remove(g)
	} else {
		t.rules.set(g, rules)
	}
}

func (t *Table) tidyAddr(a Addr, ended func(*VM)) {
	spans := t.varied.get(a)
	for ; len(spans) > 0 && spans[0].To <= t.floor; spans = spans[1:] {
		if ended != nil {
			ended(&spans[0].VM)
		}
	}
	if len(spans) == 0 || (spans[0].From <= t.floor && spans[0].To == id.Forever && t.settle(&spans[0].VM)) {
		t.varied.remove(a)
	} else {
		t.varied.set(a, spans)
	}
}

// Spans returns what the address is bound to over the window, oldest first. The caller must not modify it.
func (t *Table) Spans(a Addr) []VMSpan {
	if s, ok := t.steady.lookup(a); ok {
		vm := s.vm(a)
		return append(make([]VMSpan, 0, 2), VMSpan{
			VM{ID: vm.ID, Addr: a, Host: vm.Host, Groups: slices.Clone(vm.Groups)}, Span{0, id.Forever},
		})
	}
	return t.varied.get(a)
}

// Rules returns a group's rules over the window. The caller must not modify it.
func (t *Table) Rules(g id.Group) []RuleSpan { return t.rules.get(g) }

// Addrs yields, in no order, every address that is bound at some version of the window.
func (t *Table) Addrs() iter.Seq[Addr] {
	return func(yield func(Addr) bool) {
		for a := range t.steady.keys {
			if !yield(a) {
				return
			}
		}
		t.varied.keys(yield)
	}
}

// Groups yields, in no order, every group that has a rule at some version of the window.
func (t *Table) Groups() iter.Seq[id.Group] { return t.rules.keys }

// Clone returns a copy that later edits of either leave alone.
func (t *Table) Clone() *Table {
	return &Table{
		floor: t.floor, untidy: slices.Clone(t.untidy),
		steady: t.steady.clone(nil), varied: t.varied.clone(slices.Clone), rules: t.rules.clone(slices.Clone),
	}
}

// Effect says whether a change ends facts, starts facts, or both.
type Effect struct {
	Revokes bool `cbor:"1,keyasint,omitempty"`
	Grants  bool `cbor:"2,keyasint,omitempty"`
}

// Effect classifies a change before it is applied.
func (t *Table) Effect(ops []Op) Effect {
	var e Effect
	for i := range ops {
		op := &ops[i]
		if op.Kind != PutVM {
			e.Grants = e.Grants || op.Kind == AddRule
			e.Revokes = e.Revokes || op.Kind != AddRule
			continue
		}
		spans := t.Spans(op.VM.Addr)
		if len(spans) == 0 || spans[len(spans)-1].To != id.Forever {
			e.Grants = true
			continue
		}
		old := &spans[len(spans)-1]
		replaced := old.ID != op.VM.ID || old.Host != op.VM.Host
		e.Revokes = e.Revokes || replaced || !subset(old.Groups, op.VM.Groups)
		e.Grants = e.Grants || replaced || !subset(op.VM.Groups, old.Groups)
		if old.Floating != op.VM.Floating {
			e.Revokes, e.Grants = e.Revokes || old.Floating != 0, e.Grants || op.VM.Floating != 0
		}
	}
	return e
}

func subset(a, b []id.Group) bool {
	return !slices.ContainsFunc(a, func(g id.Group) bool { return !slices.Contains(b, g) })
}

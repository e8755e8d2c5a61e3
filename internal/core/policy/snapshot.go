package policy

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Encode writes the window as the ops that rebuild it: the facts at the floor, at
// version zero, then each later edit. Later changes can be appended to the result.
func (t *Table) Encode() []byte {
	type edit struct {
		version id.Version
		op      Op
	}
	var later []edit
	addrs := slices.AppendSeq(make([]Addr, 0, t.Len()), t.Addrs())
	groups := slices.Collect(t.Groups())
	slices.Sort(addrs)
	slices.Sort(groups)
	size := (putVMSize + 3*4) * len(addrs) // most VMs have at most three groups
	for _, g := range t.groups.All() {
		size += ruleSize * len(g.rules)
	}
	b := make([]byte, 0, size)
	add := func(life Span, start, end Op) {
		if life.From <= t.floor {
			b = AppendOp(b, &start)
		} else {
			later = append(later, edit{life.From, start})
		}
		if life.To != id.Forever {
			later = append(later, edit{life.To, end})
		}
	}
	var buf [packedGroups]id.Group
	for _, a := range addrs {
		if newest := t.newest(a); newest.change == nil {
			b = AppendOp(b, &Op{Kind: PutVM, VM: t.unpack(a, &newest.vm, &buf)})
			continue
		}
		for _, s := range t.Spans(a) {
			add(s.Span, Op{Kind: PutVM, VM: s.VM}, Op{Kind: DeleteVM, VM: s.VM})
		}
	}
	for _, g := range groups {
		for _, r := range t.Rules(g) {
			add(r.Span, Op{Kind: AddRule, Group: g, Rule: r.Rule}, Op{Kind: RemoveRule, Group: g, Rule: r.Rule})
		}
	}
	slices.SortStableFunc(later, func(x, y edit) int { return cmp.Compare(x.version, y.version) })
	for _, e := range later {
		b = AppendChange(b, e.version, e.op)
	}
	return b
}

// LoadTable rebuilds a table from what Encode wrote and the changes appended to it.
func LoadTable(ops []byte, floor id.Version) (*Table, error) {
	counts, err := countOps(ops)
	if err != nil {
		return nil, err
	}
	t := NewTable()
	t.vms.Reserve(counts[PutVM])
	t.reserveRules(ops)
	t.edit(new(Decoder), ops, floor)
	return t, nil
}

// reserveRules makes room for the rules at the floor, which Encode writes group by group.
func (t *Table) reserveRules(ops []byte) {
	type run struct {
		group id.Group
		rules int
	}
	var runs []run
	for ; len(ops) > 0 && OpKind(ops[0]) != opVersion; ops = ops[opSize(ops):] {
		if OpKind(ops[0]) != AddRule {
			continue
		}
		if g := id.Group(le.Uint32(ops[1:])); len(runs) == 0 || runs[len(runs)-1].group != g {
			runs = append(runs, run{group: g})
		}
		runs[len(runs)-1].rules++
	}
	t.groups.Reserve(len(runs))
	for _, r := range runs {
		t.groups.At(r.group).reserve(r.rules)
	}
	t.sweepAt += len(runs) // or the load would look for unused aliases, and find none
}

// edit moves the floor, and applies ops that are known to be well formed. In that order, those that the floor has passed never queue.
func (t *Table) edit(d *Decoder, ops []byte, floor id.Version) {
	t.Advance(floor, nil)
	if len(ops) > keptChanges*ruleSize {
		queued, _ := countOps(After(ops, t.floor))
		t.vmChanges.grow(queued[PutVM] + queued[DeleteVM])
		t.ruleChanges.grow(queued[AddRule] + queued[RemoveRule])
	}
	for d.Reset(ops); d.Next(); {
		t.Apply(d.Version, &d.Op)
	}
}

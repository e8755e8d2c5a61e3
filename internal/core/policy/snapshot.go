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
	groups := slices.AppendSeq(make([]id.Group, 0, t.rules.count), t.rules.keys)
	slices.Sort(addrs)
	slices.Sort(groups)
	size := (putVMSize + 3*4) * len(addrs) // most VMs have at most three groups
	for _, rules := range t.rules.all() {
		size += ruleSize * len(rules)
	}
	b := make([]byte, 0, size)
	add := func(life Span, start, end Op) {
		if life.From <= t.floor {
			b = appendOp(b, &start)
		} else {
			later = append(later, edit{life.From, start})
		}
		if life.To != id.Forever {
			later = append(later, edit{life.To, end})
		}
	}
	for _, a := range addrs {
		if s, ok := t.steady.lookup(a); ok {
			b = appendOp(b, &Op{Kind: PutVM, VM: s.vm(a)})
		}
		for _, s := range t.varied.get(a) {
			add(s.Span, Op{Kind: PutVM, VM: s.VM}, Op{Kind: DeleteVM, VM: s.VM})
		}
	}
	for _, g := range groups {
		for _, r := range t.rules.get(g) {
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
	vms, err := countVMs(ops)
	if err != nil {
		return nil, err
	}
	t := &Table{floor: floor}
	t.steady.reserve(vms)
	t.edit(new(Decoder), ops, floor)
	return t, nil
}

// edit applies ops that are known to be well formed, then moves the floor.
func (t *Table) edit(d *Decoder, ops []byte, floor id.Version) {
	for d.Reset(ops); d.Next(); {
		t.Apply(d.Version, &d.Op)
	}
	t.Advance(floor, nil)
}

package policy

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Encode writes the window as the ops that rebuild it: the facts at the floor, at
// version zero, then each later edit. Later changes can be appended to the result.
func (t *Table) Encode() []byte {
	size := (putVMSize+3*4)*t.Len() + t.ruleBytes() // most VMs have at most three groups
	return t.appendFacts(make([]byte, 0, size), slices.AppendSeq(make([]Addr, 0, t.Len()), t.Addrs()))
}

// ruleBytes is the size of the encoded rules that live over the whole window.
func (t *Table) ruleBytes() (size int) {
	for _, g := range t.groups.All() {
		size += ruleSize * len(g.rules)
	}
	return size
}

// appendFacts encodes all rules, blocks, lists, domains and ranges, and the VMs at some addresses, which it sorts.
func (t *Table) appendFacts(b []byte, addrs []Addr) []byte {
	var later []versionedOp
	groups := slices.Sorted(t.Groups())
	slices.Sort(addrs)
	add := func(life Span, start, end Op) {
		if life.From <= t.floor {
			b = AppendOp(b, &start)
		} else {
			later = append(later, versionedOp{life.From, start})
		}
		if life.To != id.Forever {
			later = append(later, versionedOp{life.To, end})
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
	rules := make([]RuleSpan, 0, 32)
	for _, g := range groups {
		rules = t.rulesIn(rules, g)
		for _, r := range rules {
			add(r.Span, Op{Kind: AddRule, Group: g, Rule: r.Rule, Expires: t.Deadline(g, r.Rule)}, Op{Kind: RemoveRule, Group: g, Rule: r.Rule})
		}
	}
	for block, to := range t.Blocks {
		add(Span{To: to}, Op{Kind: AddBlock, Rule: block.Rule()}, Op{Kind: RemoveBlock, Rule: block.Rule()})
	}
	t.visitDomains(add)
	for _, r := range t.ranges {
		add(Span{To: r.to}, RangeOp(AddRange, r.Prefix), RangeOp(RemoveRange, r.Prefix))
	}
	for _, e := range t.listOps() {
		if e.version == 0 {
			b = AppendOp(b, &e.op)
		} else {
			later = append(later, e)
		}
	}
	slices.SortStableFunc(later, func(x, y versionedOp) int { return cmp.Compare(x.version, y.version) })
	for _, e := range later {
		b = AppendChange(b, e.version, e.op)
	}
	return b
}

// LoadTable rebuilds a table from what Encode wrote and the changes appended to it.
func LoadTable(ops []byte, floor id.Version) (*Table, error) {
	t := NewTable()
	if err := t.load(ops, floor); err != nil {
		return nil, err
	}
	return t, nil
}

// load adds what Encode wrote to a table that has no rules and no changes.
func (t *Table) load(ops []byte, floor id.Version) error {
	counts, err := countOps(ops)
	if err != nil {
		return err
	}
	if counts[PutVM] > t.Len()/16 { // a table that is made for its VMs has room for a few more
		t.vms.Reserve(t.Len() + counts[PutVM])
	}
	t.reserveRules(ops)
	t.edit(new(Decoder), ops, floor)
	return nil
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
	t.Advance(floor)
	if len(ops) > keptChanges*ruleSize {
		queued, _ := countOps(After(ops, t.floor))
		t.vmChanges.grow(queued[PutVM] + queued[DeleteVM])
		t.ruleChanges.grow(queued[AddRule] + queued[RemoveRule])
	}
	for d.Reset(ops); d.Next(); {
		t.Apply(d.Version, &d.Op)
	}
}

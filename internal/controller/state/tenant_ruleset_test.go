package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

func putSet(set RuleSetID, ports ...uint16) Edit {
	put := &PutRuleSet{Group: named("g"), Set: set}
	for _, port := range ports {
		put.Rules = append(put.Rules, tcp(port, "10.0.0.0/8"))
	}
	return Edit{PutRuleSet: put}
}

// setModel is the definition of rule sets: the ports that each holds.
type setModel map[RuleSetID][]uint16

func (m setModel) union() []uint16 {
	return sortedSet(slices.Concat(slices.Collect(maps.Values(m))...))
}

func (m setModel) keepOnly(keep func(uint16) bool) {
	for set := range m {
		m[set] = slices.DeleteFunc(m[set], func(port uint16) bool { return !keep(port) })
	}
}

func TestAGroupAllowsTheUnionOfItsSets(t *testing.T) {
	f, r, model := newFixture(t, 1, "10.1.0.0/24"), rand.New(rand.NewPCG(1, 2)), setModel{OwnRuleSet: nil}
	f.change(createGroup("g"))
	for range 2000 {
		set, port := pick(r, []RuleSetID{OwnRuleSet, "a", "b", "c"}), uint16(r.IntN(6))
		ports := []uint16{port, uint16(r.IntN(6)), uint16(r.IntN(6))}[:r.IntN(4)]
		_, exists := model[set]
		allowed := model.union()
		edit, refused := putSet(set, ports...), false
		switch r.IntN(6) {
		case 0:
			model[set] = ports
		case 1, 2:
			edit, refused = Edit{DeleteRuleSet: &DeleteRuleSet{Group: named("g"), Set: set}}, !exists
			delete(model, set)
			model[OwnRuleSet] = slices.Clone(model[OwnRuleSet])
		case 3:
			edit = addRule("g", tcp(port, "10.0.0.0/8"))
			model[OwnRuleSet] = append(model[OwnRuleSet], port)
		case 4:
			edit, refused = removeRule("g", tcp(port, "10.0.0.0/8")), !slices.Contains(allowed, port)
			model.keepOnly(func(p uint16) bool { return p != port })
		case 5:
			edit = Edit{SetRules: &SetRules{Group: named("g"), Rules: edit.PutRuleSet.Rules}}
			model.keepOnly(func(p uint16) bool { return slices.Contains(ports, p) })
			model[OwnRuleSet] = append(model[OwnRuleSet], slices.DeleteFunc(ports, func(p uint16) bool { return slices.Contains(allowed, p) })...)
		}
		c := f.edits(edit)
		impact := f.Impact(&c)
		equal(t, "refused", f.run(c).Err != nil, refused)
		f.clear(f.tenant)

		g, got := f.group("g"), setModel{}
		for _, set := range g.RuleSets() {
			got[set], model[set] = nil, sortedSet(model[set])
			for rule := range g.RulesIn(set) {
				got[set] = append(got[set], rule.Lo)
			}
		}
		equal(t, "the sets", fmt.Sprint(got), fmt.Sprint(model))
		equal(t, "the size of the union", len(g.Rules), len(model.union()))
		if edit.AddRule == nil {
			grants := slices.ContainsFunc(model.union(), func(p uint16) bool { return !slices.Contains(allowed, p) })
			equal(t, "it grants", impact.Grants, grants)
		}
	}
}

func TestTheWorkOfEditsOfSetsIsBounded(t *testing.T) {
	ports := func(from, n int) (all []uint16) {
		for i := range n {
			all = append(all, uint16(from+i))
		}
		return all
	}
	f := newFixture(t, 1, "10.1.0.0/24")
	f.change(createGroup("g"), putSet("a", ports(1, 200)...))
	small := slices.Repeat([]Edit{putSet("b", 1)}, maxRulesMerged/200)
	f.change(small...)
	f.refused(f.edits(append(small, putSet("b", 2))...), CodeInvalid, "split it")
	// The result of this one would be within the quota.
	f.refused(f.edits(putSet("b", ports(1, maxRulesInDraft+1)...), putSet("b")), CodeQuota, "by this edit")
}

func TestALongListOfGroupsStaysOutOfTheLog(t *testing.T) {
	f := newFixture(t, 1, "10.1.0.0/24")
	for listed, refused := range map[int]bool{maxGroupsListed: false, maxGroupsListed + 1: true} {
		c := f.edits(createVM("web", slices.Repeat([]string{"default"}, listed)...))
		equal(t, "it is refused", c.Check() != nil, refused)
	}
}

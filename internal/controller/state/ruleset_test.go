package state

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func putSet(set model.RuleSetID, ports ...uint16) change.Edit {
	put := &change.PutRuleSet{Group: named("g"), Set: set}
	for _, port := range ports {
		put.Rules = append(put.Rules, tcp(port, "10.0.0.0/8"))
	}
	return change.Edit{PutRuleSet: put}
}

// setModel is the definition of rule sets: the ports that each holds.
type setModel map[model.RuleSetID][]uint16

func (m setModel) union() []uint16 {
	return model.SortedSet(slices.Concat(slices.Collect(maps.Values(m))...))
}

func (m setModel) keepOnly(keep func(uint16) bool) {
	for set := range m {
		m[set] = slices.DeleteFunc(m[set], func(port uint16) bool { return !keep(port) })
	}
}

func TestAGroupAllowsTheUnionOfItsSets(t *testing.T) {
	f, r, pattern := newFixture(t, 1, "10.1.0.0/24"), rand.New(rand.NewPCG(1, 2)), setModel{model.OwnRuleSet: nil}
	f.change(createGroup("g"))
	for range 2000 {
		set, port := pick(r, []model.RuleSetID{model.OwnRuleSet, "a", "b", "c"}), uint16(r.IntN(6))
		ports := []uint16{port, uint16(r.IntN(6)), uint16(r.IntN(6))}[:r.IntN(4)]
		_, exists := pattern[set]
		allowed := pattern.union()
		edit, refused := putSet(set, ports...), false
		switch r.IntN(6) {
		case 0:
			pattern[set] = ports
		case 1, 2:
			edit, refused = change.Edit{DeleteRuleSet: &change.DeleteRuleSet{Group: named("g"), Set: set}}, !exists
			delete(pattern, set)
			pattern[model.OwnRuleSet] = slices.Clone(pattern[model.OwnRuleSet])
		case 3:
			edit = addRule("g", tcp(port, "10.0.0.0/8"))
			pattern[model.OwnRuleSet] = append(pattern[model.OwnRuleSet], port)
		case 4:
			edit, refused = removeRule("g", tcp(port, "10.0.0.0/8")), !slices.Contains(allowed, port)
			pattern.keepOnly(func(p uint16) bool { return p != port })
		case 5:
			edit = change.Edit{SetRules: &change.SetRules{Group: named("g"), Rules: edit.PutRuleSet.Rules}}
			pattern.keepOnly(func(p uint16) bool { return slices.Contains(ports, p) })
			pattern[model.OwnRuleSet] = append(pattern[model.OwnRuleSet], slices.DeleteFunc(ports, func(p uint16) bool { return slices.Contains(allowed, p) })...)
		}
		c := f.edits(edit)
		impact := c.Impact(f.View)
		equal(t, "refused", f.run(c).Err != nil, refused)
		f.clear(f.tenant)

		g, got := f.group("g"), setModel{}
		for _, set := range g.RuleSets() {
			got[set], pattern[set] = nil, model.SortedSet(pattern[set])
			for rule := range g.RulesIn(set) {
				got[set] = append(got[set], rule.Lo)
			}
		}
		equal(t, "the sets", fmt.Sprint(got), fmt.Sprint(pattern))
		equal(t, "the size of the union", len(g.Rules), len(pattern.union()))
		if edit.AddRule == nil {
			grants := slices.ContainsFunc(pattern.union(), func(p uint16) bool { return !slices.Contains(allowed, p) })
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
	small := slices.Repeat([]change.Edit{putSet("b", 1)}, model.MaxRulesMerged/200)
	f.change(small...)
	f.refused(f.edits(append(small, putSet("b", 2))...), model.CodeInvalid, "split it")
	// The result of this one would be within the quota.
	f.refused(f.edits(putSet("b", ports(1, model.MaxRulesInDraft+1)...), putSet("b")), model.CodeQuota, "by this edit")
}

func TestALongListOfGroupsStaysOutOfTheLog(t *testing.T) {
	f := newFixture(t, 1, "10.1.0.0/24")
	for listed, refused := range map[int]bool{change.MaxGroupsListed: false, change.MaxGroupsListed + 1: true} {
		c := f.edits(createVM("web", slices.Repeat([]string{"default"}, listed)...))
		equal(t, "it is refused", c.Check() != nil, refused)
	}
}

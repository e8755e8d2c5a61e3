package main

import (
	"math/rand/v2"
	"slices"

	"github.com/palisade-cloud/palisade/client"
)

// ruleSet names one of a group's sets. The model keeps only lasting rules in them.
type ruleSet struct {
	group client.GroupID
	id    client.RuleSetID
}

// putSet gives a set its rules, and its group the union of all its sets.
func (p policy) putSet(set ruleSet, rules []client.Rule) {
	p.sets[set] = nil
	for _, r := range rules {
		p.sets[set] = with(p.sets[set], comparableRule(r))
	}
	p.rules[set.group] = nil
	for _, id := range with(namedSets, client.OwnRuleSet) {
		for _, r := range p.sets[ruleSet{set.group, id}] {
			p.rules[set.group] = with(p.rules[set.group], r)
		}
	}
}

func (p policy) addRule(g client.GroupID, r client.Rule) {
	own := ruleSet{g, client.OwnRuleSet}
	p.putSet(own, with(p.sets[own], comparableRule(r)))
}

func (p policy) removeRule(g client.GroupID, r client.Rule) {
	for _, id := range with(namedSets, client.OwnRuleSet) {
		p.putSet(ruleSet{g, id}, without(p.sets[ruleSet{g, id}], comparableRule(r)))
	}
}

// replaceRules leaves a rule that stays in its sets, and gives a new one to the group's own set.
func (p policy) replaceRules(g client.GroupID, rules []client.Rule) {
	dropped := p.rules[g]
	for _, r := range rules {
		r = comparableRule(r)
		dropped = without(dropped, r)
		if !slices.Contains(p.rules[g], r) {
			p.addRule(g, r)
		}
	}
	for _, r := range dropped {
		p.removeRule(g, r)
	}
}

// hasNamedSets reports whether a group has a rule in any set but its own.
func (p policy) hasNamedSets(g client.GroupID) bool {
	return slices.ContainsFunc(namedSets, func(id client.RuleSetID) bool { return len(p.sets[ruleSet{g, id}]) > 0 })
}

var namedSets = []client.RuleSetID{"office", "robot"}

// ruleSetEdit often puts a rule in a set that another set holds too, so that dropping either must revoke nothing.
func ruleSetEdit(rng *rand.Rand, view policy, g client.GroupID) client.Edit {
	id := pick(rng, namedSets)
	if len(view.sets[ruleSet{g, id}]) > 0 && rng.IntN(2) == 0 {
		return client.Edit{DeleteRuleSet: &client.DeleteRuleSet{Group: g, Set: id}}
	}
	rules := []client.Rule{randomRule(rng)}
	if len(view.rules[g]) > 0 {
		rules = with(rules, pick(rng, view.rules[g]))
	}
	return client.Edit{PutRuleSet: &client.PutRuleSet{Group: g, Set: id, RuleSetSpec: client.RuleSetSpec{Rules: rules}}}
}

package state

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// PutRuleSet gives one of a group's sets its rules, and makes the set if the group lacks it.
// A description belongs to the group's rule, whichever sets hold that, and a rule with none keeps the one that it has.
type PutRuleSet struct {
	Group GroupRef   `cbor:"1,keyasint"`
	Set   RuleSetID  `cbor:"2,keyasint"`
	Rules []RuleSpec `cbor:"3,keyasint,omitempty"`
}

func (put *PutRuleSet) check() *Error {
	return cmp.Or(put.Group.check("group"), refusal(cleanRuleSetID(put.Set)), checkSpecs(put.Rules))
}

func (put *PutRuleSet) weigh(s *scale) {
	set, _ := cleanRuleSetID(put.Set)
	s.replaces(put.Group, put.Rules, &set)
}

func (put *PutRuleSet) apply(ed *editor) *Error {
	g, err := ed.editSets(put.Group)
	if err != nil {
		return err
	}
	set, err := cleanRuleSetID(put.Set)
	if err != nil {
		return err
	}
	specs := ed.muteEnded(put.Rules)
	rules, err := ed.rules(specs)
	if err != nil {
		return err
	}
	var listed Group
	if err := listed.describeRules(rules, specs); err != nil {
		return err
	}
	bit := g.sets.bit(set)
	if bit == 0 {
		if bit, err = g.addSet(set); err != nil {
			return err
		}
	}
	held, ends, err := ed.unexpired(rules, specs)
	if err != nil {
		return err
	}
	g.fillSet(bit, held)
	g.setDeadlines(held, ends, func(policy.Rule) holders { return bit })
	texts := map[policy.Rule]string{}
	for i, spec := range specs {
		if spec.Description != nil && !spec.Term.Over(ed.date()) {
			texts[rules[i]] = listed.RuleDescription(rules[i])
		}
	}
	g.mergeDescriptions(texts)
	return nil
}

package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// PutRuleSet gives one of a group's sets its rules, and makes the set if the group lacks it.
// A description belongs to the group's rule, whichever sets hold that, and a rule with none keeps the one that it has.
type PutRuleSet struct {
	Group model.GroupRef   `cbor:"1,keyasint"`
	Set   model.RuleSetID  `cbor:"2,keyasint"`
	Rules []model.RuleSpec `cbor:"3,keyasint,omitempty"`
}

func (put *PutRuleSet) check() *model.Error {
	return cmp.Or(put.Group.Check("group"), model.Refusal(cleanRuleSetID(put.Set)), checkSpecs(put.Rules))
}

func (put *PutRuleSet) weigh(s *scale) {
	s.opensGroup(put.Group, true)
	set, _ := cleanRuleSetID(put.Set)
	s.replaces(put.Group, put.Rules, &set)
}

func (put *PutRuleSet) apply(ed *Editor) *model.Error {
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
	var listed model.Group
	if err := listed.DescribeRules(rules, specs); err != nil {
		return err
	}
	bit := g.SetTable.Bit(set)
	if bit == 0 {
		if bit, err = g.AddSet(set); err != nil {
			return err
		}
	}
	held, ends, err := ed.unexpired(rules, specs)
	if err != nil {
		return err
	}
	g.FillSet(bit, held)
	g.SetDeadlines(held, ends, func(policy.Rule) model.Holders { return bit })
	texts := map[policy.Rule]string{}
	for i, spec := range specs {
		if spec.Description != nil && !spec.Term.Over(ed.date()) {
			texts[rules[i]] = listed.RuleDescription(rules[i])
		}
	}
	g.MergeDescriptions(texts)
	return nil
}

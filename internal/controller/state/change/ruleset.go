package change

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func cleanRuleSetID(set model.RuleSetID) (model.RuleSetID, *model.Error) {
	word, err := model.CleanWord("set", string(set))
	return model.RuleSetID(fold.Text(word)), err
}

func farOverQuota(g *model.Group) *model.Error {
	return model.Refuse(model.CodeQuota, "", "group %s would have %d rules by this edit, which is far over any quota; remove some first", g.Name, len(g.Rules))
}

// editRules is EditGroup for an edit of one rule, which may move or search all the others.
func (ed *Editor) editRules(ref model.GroupRef) (*model.Group, *model.Error) {
	g, err := ed.EditGroup(ref)
	if err != nil {
		return nil, err
	}
	if len(g.Rules) > model.MaxRulesInDraft {
		return nil, farOverQuota(g)
	}
	ed.steps += len(g.Rules) / movedPerStep
	return g, nil
}

// editSets is EditGroup for an edit of one of the group's sets.
func (ed *Editor) editSets(ref model.GroupRef) (*model.Group, *model.Error) {
	g, err := ed.EditGroup(ref)
	if err != nil {
		return nil, err
	}
	ed.rulesMerged, ed.steps = ed.rulesMerged+len(g.Rules), ed.steps+len(g.Rules)
	switch {
	case len(g.Rules) > model.MaxRulesInDraft:
		return nil, farOverQuota(g)
	case ed.rulesMerged > model.MaxRulesMerged:
		return nil, model.Refuse(model.CodeInvalid, "", "each edit of a rule set goes through all its group's rules, and one change can go through at most %d; split it into several", model.MaxRulesMerged)
	}
	return g, nil
}

// sortedRules sorts in place, and drops copies.
func sortedRules(rules []policy.Rule) []policy.Rule {
	slices.SortFunc(rules, policy.Rule.Compare)
	return slices.Compact(rules)
}

// ruleSets says nothing of a group that has only its own set, whose changes are those of the group.
func (r recorder) ruleSets(was, now *model.Group) (changes []model.RuleSetChange) {
	if !was.HasNamedSets() && !now.HasNamedSets() {
		return nil
	}
	for _, set := range model.SortedSet(append(was.RuleSets(), now.RuleSets()...)) {
		c := model.RuleSetChange{ID: set, Created: was.SetTable.Bit(set) == 0, Deleted: now.SetTable.Bit(set) == 0}
		model.WalkChanges(slices.Collect(was.RulesIn(set)), slices.Collect(now.RulesIn(set)), policy.Rule.Compare, func(rule policy.Rule, by int) {
			if named := (model.NamedRule{Rule: rule, PeerName: r.name(rule.Peer)}); by > 0 {
				c.Added = append(c.Added, named)
			} else {
				c.Removed = append(c.Removed, named)
			}
		})
		if c.Created || c.Deleted || len(c.Added)+len(c.Removed) > 0 {
			changes = append(changes, c)
		}
	}
	return changes
}

package change

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// RemoveRule removes a rule by id or, if Rule is set, by content, from every set of the group. The group must have it.
type RemoveRule struct {
	Group model.GroupRef  `cbor:"1,keyasint"`
	ID    id.Rule         `cbor:"2,keyasint,omitempty"`
	Rule  *model.RuleSpec `cbor:"3,keyasint,omitempty"`
}

func (rm *RemoveRule) check() *model.Error {
	return cmp.Or(rm.Group.Check("group"), rm.Rule.Check().Within("rule"))
}

func (rm *RemoveRule) weigh(s *scale) {
	s.opensGroup(rm.Group, false)
	s.Revokes = true
	if s.state == nil {
		return
	}
	r := policy.Rule{Direction: policy.Ingress} // most are, and to find one by its id would hash the group's rules
	if rm.Rule != nil {
		r, _ = s.state.ResolveRule(s.change.Tenant, *rm.Rule)
	}
	s.editsRule(rm.Group, r)
}

func (rm *RemoveRule) apply(ed *Editor) *model.Error {
	g, err := ed.editRules(rm.Group)
	if err != nil {
		return err
	}
	var i int
	if rm.Rule != nil {
		r, err := ed.rule(*rm.Rule)
		if err != nil {
			return err.Within("rule")
		}
		var found bool
		if i, found = slices.BinarySearchFunc(g.Rules, r, policy.Rule.Compare); !found {
			return model.Refuse(model.CodeNotFound, "rule", "group %s has no rule for %s", g.Name, ed.describe(r))
		}
	} else if i = slices.IndexFunc(g.Rules, func(r policy.Rule) bool { return model.RuleID(g.ID, r) == rm.ID }); i < 0 {
		return model.Refuse(model.CodeNotFound, "rule", "group %s has no rule %s", g.Name, rm.ID)
	} else {
		ed.steps += i
	}
	ed.removedDescription, ed.removedExpiry = g.RuleDescription(g.Rules[i]), g.LastDeadline(g.Rules[i])
	err = g.DescribeRule(g.Rules[i], "")
	g.RevokeRule(i)
	return err
}

// removals has, by group, the present rules that a change removes one by one.
func removals(s *store.View, c *Change) map[id.Group][]policy.Rule {
	t, ids := s.TenantOrNone(c.Tenant), map[id.Group]map[id.Rule]bool{}
	for _, e := range c.Edits {
		if e.RemoveRule == nil {
			continue
		}
		g, ruleID := t.GroupID(e.RemoveRule.Group), e.RemoveRule.ID
		if g == 0 {
			continue
		}
		if spec := e.RemoveRule.Rule; spec != nil {
			r, _ := s.ResolveRule(c.Tenant, *spec)
			ruleID = model.RuleID(g, r)
		}
		if ids[g] == nil {
			ids[g] = map[id.Rule]bool{}
		}
		ids[g][ruleID] = true
	}
	rules := map[id.Group][]policy.Rule{}
	for g, goes := range ids {
		rules[g] = slices.DeleteFunc(slices.Clone(t.Group(g).Rules), func(r policy.Rule) bool { return !goes[model.RuleID(g, r)] })
	}
	return rules
}

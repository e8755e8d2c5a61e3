package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// RemoveRule removes a rule by id or, if Rule is set, by content, from every set of the group. The group must have it.
type RemoveRule struct {
	Group GroupRef  `cbor:"1,keyasint"`
	ID    id.Rule   `cbor:"2,keyasint,omitempty"`
	Rule  *RuleSpec `cbor:"3,keyasint,omitempty"`
}

func (rm *RemoveRule) check() *Error {
	return cmp.Or(rm.Group.check("group"), rm.Rule.check().within("rule"))
}

func (rm *RemoveRule) weigh(s *scale) {
	s.Revokes = true
	if s.state == nil {
		return
	}
	r := policy.Rule{Direction: policy.Ingress} // most are, and to find one by its id would hash the group's rules
	if rm.Rule != nil {
		r, _ = s.state.resolveRule(s.change.Tenant, *rm.Rule)
	}
	s.editsRule(rm.Group, r)
}

func (rm *RemoveRule) apply(ed *editor) *Error {
	g, err := ed.editRules(rm.Group)
	if err != nil {
		return err
	}
	var i int
	if rm.Rule != nil {
		r, err := ed.rule(*rm.Rule)
		if err != nil {
			return err.within("rule")
		}
		var found bool
		if i, found = slices.BinarySearchFunc(g.Rules, r, policy.Rule.Compare); !found {
			return refuse(CodeNotFound, "rule", "group %s has no rule for %s", g.Name, ed.describe(r))
		}
	} else if i = slices.IndexFunc(g.Rules, func(r policy.Rule) bool { return RuleID(g.ID, r) == rm.ID }); i < 0 {
		return refuse(CodeNotFound, "rule", "group %s has no rule %s", g.Name, rm.ID)
	}
	ed.removedDescription, ed.removedExpiry = g.RuleDescription(g.Rules[i]), g.lastDeadline(g.Rules[i])
	err = g.describeRule(g.Rules[i], "")
	g.revokeRule(i)
	return err
}

// removals has, by group, the present rules that a change removes one by one.
func (s *tenancy) removals(c *Change) map[*Group][]policy.Rule {
	ids := map[*Group]map[id.Rule]bool{}
	for _, e := range c.Edits {
		if e.RemoveRule == nil {
			continue
		}
		g, ruleID := s.Group(c.Tenant, e.RemoveRule.Group), e.RemoveRule.ID
		if g == nil {
			continue
		}
		if spec := e.RemoveRule.Rule; spec != nil {
			r, _ := s.resolveRule(c.Tenant, *spec)
			ruleID = RuleID(g.ID, r)
		}
		if ids[g] == nil {
			ids[g] = map[id.Rule]bool{}
		}
		ids[g][ruleID] = true
	}
	rules := map[*Group][]policy.Rule{}
	for g, goes := range ids {
		rules[g] = slices.DeleteFunc(slices.Clone(g.Rules), func(r policy.Rule) bool { return !goes[RuleID(g.ID, r)] })
	}
	return rules
}

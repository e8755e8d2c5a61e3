package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Extent is about the most rules and VMs that a change alters, in a tenant that has so many rules, and may have so many each way in a group.
func (c *Change) Extent(rules, rulesPerGroup int) int {
	named, unnamed := len(c.Edits), 0
	for i := range c.Edits {
		switch e := &c.Edits[i]; {
		case e.CreateGroup != nil:
			named += len(e.CreateGroup.Rules)
		case e.SetRules != nil:
			named, unnamed = named+len(e.SetRules.Rules), unnamed+2*rulesPerGroup
		case e.DeleteGroup != nil:
			unnamed += 2 * rulesPerGroup
		case e.Cut != nil && e.Cut.VM == nil, e.Lift != nil && e.Lift.VM == nil:
			unnamed += rules
		}
	}
	return named + min(unnamed, rules)
}

// OnlyRevokes reports whether a change adds nothing. A list of rules or of groups may keep some that are there now.
func (s *State) OnlyRevokes(c *Change) bool {
	return !slices.ContainsFunc(c.Edits, func(e Edit) bool {
		switch {
		case e.SetRules != nil:
			return !s.hasRules(c.Tenant, e.SetRules)
		case e.UpdateVM != nil && e.UpdateVM.Groups != nil:
			return !s.hasGroups(c.Tenant, e.UpdateVM)
		}
		return e.asksAccess() || e.CreateGroup != nil || e.CreateVM != nil
	})
}

func (s *State) hasRules(t id.Tenant, set *SetRules) bool {
	g := s.Group(t, set.Group)
	return g != nil && !slices.ContainsFunc(set.Rules, func(spec RuleSpec) bool {
		if spec.PeerName != "" {
			peer := s.Group(t, GroupRef{ID: spec.Rule.Peer, Name: spec.PeerName})
			if peer == nil {
				return true
			}
			spec.Rule.Peer = peer.ID
		}
		_, has := slices.BinarySearchFunc(g.Rules, spec.Rule, policy.Rule.Compare)
		return !has
	})
}

func (s *State) hasGroups(t id.Tenant, update *UpdateVM) bool {
	v := s.VM(t, update.VM)
	return v != nil && !slices.ContainsFunc(*update.Groups, func(ref GroupRef) bool {
		g := s.Group(t, ref)
		return g == nil || !slices.Contains(v.Groups, g.ID)
	})
}

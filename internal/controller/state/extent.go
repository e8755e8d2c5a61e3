package state

import (
	"slices"
	"sync"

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

// Alters is Extent, but of a list of rules it counts only those that come or go.
func (s *State) Alters(c *Change, rules, rulesPerGroup int) int {
	n, rest := 0, Change{}
	for _, e := range c.Edits {
		if added, removed, ok := s.listChanges(c.Tenant, e.SetRules); ok {
			n += len(added) + len(removed)
		} else {
			rest.Edits = append(rest.Edits, e)
		}
	}
	return n + rest.Extent(rules, rulesPerGroup)
}

// OnlyRemoves reports whether a change adds nothing. A list of rules or of groups may keep some that are there now.
func (s *State) OnlyRemoves(c *Change) bool {
	return s.addsOnly(c, func([]policy.Rule, policy.Rule) bool { return false })
}

// OnlyRevokes also accepts rules that lie within others, which the change takes from the same groups.
func (s *State) OnlyRevokes(c *Change) bool { return s.addsOnly(c, anyCovers) }

func (s *State) addsOnly(c *Change, accepts func(removed []policy.Rule, added policy.Rule) bool) bool {
	removals := sync.OnceValue(func() map[*Group][]policy.Rule { return s.removals(c) })
	return !slices.ContainsFunc(c.Edits, func(e Edit) bool {
		switch {
		case e.SetRules != nil:
			added, removed, ok := s.listChanges(c.Tenant, e.SetRules)
			return !ok || slices.ContainsFunc(added, func(r policy.Rule) bool { return !accepts(removed, r) })
		case e.AddRule != nil:
			r, ok := s.resolveRule(c.Tenant, e.AddRule.Rule)
			return !ok || !accepts(removals()[s.Group(c.Tenant, e.AddRule.Group)], r)
		case e.UpdateVM != nil && e.UpdateVM.Groups != nil:
			return !s.hasGroups(c.Tenant, e.UpdateVM)
		}
		return e.asksAccess() || e.CreateGroup != nil || e.CreateVM != nil
	})
}

func anyCovers(rules []policy.Rule, r policy.Rule) bool {
	return slices.ContainsFunc(rules, func(wider policy.Rule) bool { return wider != r && wider.Covers(&r) })
}

// listChanges compares a list with its group's rules. It fails for nil, or if a group that it names is not there yet.
func (s *State) listChanges(t id.Tenant, set *SetRules) (added, removed []policy.Rule, ok bool) {
	if set == nil {
		return nil, nil, false
	}
	g := s.Group(t, set.Group)
	if g == nil {
		return nil, nil, false
	}
	kept := make([]bool, len(g.Rules))
	for _, spec := range set.Rules {
		r, ok := s.resolveRule(t, spec)
		if !ok {
			return nil, nil, false
		}
		if i, has := slices.BinarySearchFunc(g.Rules, r, policy.Rule.Compare); has {
			kept[i] = true
		} else {
			added = append(added, r)
		}
	}
	for i, r := range g.Rules {
		if !kept[i] {
			removed = append(removed, r)
		}
	}
	return added, removed, true
}

// removals has, by group, the present rules that a change removes one by one.
func (s *State) removals(c *Change) map[*Group][]policy.Rule {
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

func (s *State) resolveRule(t id.Tenant, spec RuleSpec) (policy.Rule, bool) {
	if spec.PeerName != "" {
		peer := s.Group(t, GroupRef{ID: spec.Rule.Peer, Name: spec.PeerName})
		if peer == nil {
			return policy.Rule{}, false
		}
		spec.Rule.Peer = peer.ID
	}
	return spec.Rule, true
}

func (s *State) hasGroups(t id.Tenant, update *UpdateVM) bool {
	v := s.VM(t, update.VM)
	return v != nil && !slices.ContainsFunc(*update.Groups, func(ref GroupRef) bool {
		g := s.Group(t, ref)
		return g == nil || !slices.Contains(v.Groups, g.ID)
	})
}

package state

import "slices"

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

// OnlyRevokes reports whether its edits show that it can allow nothing.
func (c *Change) OnlyRevokes() bool {
	return !slices.ContainsFunc(c.Edits, func(e Edit) bool { return e.asksAccess() || e.CreateGroup != nil || e.CreateVM != nil })
}

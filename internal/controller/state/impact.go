package state

import "github.com/palisade-cloud/palisade/internal/core/policy"

// Impact says what a command may revoke and grant, and what it costs. It is known before the command is logged, and
// only the command's turn depends on it. Safety rests on policy.Table.Effect, which judges the ops as they apply.
type Impact struct {
	// Revokes says that it may take access away.
	Revokes bool
	// Grants says that it may allow a flow that is denied now.
	Grants bool
	// Narrows says that it adds a rule which lies within another that it takes from the same group.
	Narrows bool
	// Edits counts its edits, and the rules that they list.
	Edits int
	// Work is about the most rules and VMs that a replica goes through to apply it.
	Work int
	// Ops is about the most rules and VMs that hosts are then told of.
	Ops int
	// NewVMs is how many VMs it creates.
	NewVMs int

	// asks says that it names something that is to be allowed, even if that is allowed already.
	asks bool
}

// OnlyRemoves reports whether hosts are sent nothing that they do not have.
func (i Impact) OnlyRemoves() bool { return !i.Grants && !i.Narrows }

// Holdings bounds what an edit can remove without naming it.
type Holdings struct {
	Rules         int // that the tenant has
	RulesPerGroup int // that a group may have in each direction
}

// Impact returns an upper bound, which takes no state to work out.
func (c *Command) Impact(held Holdings) Impact {
	if c.Change == nil {
		return Impact{Revokes: c.RevokeToken != nil || c.RevokeHost != nil || c.DeleteTenant != nil || c.DeclareHostOff != nil}
	}
	return c.Change.Impact(held)
}

// Impact is that of Command.
func (c *Change) Impact(held Holdings) Impact { return (&scale{Holdings: held, change: c}).weigh() }

// Impact tightens a change's bound: what a list of rules or groups keeps is no grant, and costs hosts nothing.
func (s *State) Impact(c *Change, held Holdings) Impact {
	return (&scale{Holdings: held, change: c, state: s}).weigh()
}

// scale adds up the Impact of a change's edits.
type scale struct {
	Impact
	Holdings
	change *Change
	state  *State // nil for the bound
	// named and unnamed count the rules that edits alter, by whether they list them. unnamedWork counts those that they go through unlisted.
	named, unnamed, unnamedWork int
	removed                     map[*Group][]policy.Rule // see removedFrom
}

func (s *scale) weigh() Impact {
	edits := s.change.Edits
	for i := range edits {
		if kind, err := edits[i].kind(); err == nil {
			kind.weigh(s)
		}
	}
	s.Edits += len(edits)
	s.Work = s.Edits + min(s.unnamedWork, s.Rules)
	s.Ops = len(edits) + s.named + min(s.unnamed, s.Rules)
	return s.Impact
}

// list counts the rules of a list.
func (s *scale) list(rules int) { s.Edits += rules }

// grant notes an edit that asks for access.
func (s *scale) grant() { s.Grants, s.asks = true, true }

// add notes a new rule, which may lie within one that the change removes.
func (s *scale) add(covered bool) { s.Narrows, s.Grants = s.Narrows || covered, s.Grants || !covered }

func (s *scale) emptiesGroup() { s.altersUnnamed(2 * s.RulesPerGroup) }

func (s *scale) altersAllRules() { s.altersUnnamed(s.Rules) }

func (s *scale) altersUnnamed(rules int) {
	s.unnamed, s.unnamedWork = s.unnamed+rules, s.unnamedWork+rules
}

// removedFrom returns the present rules that the change removes from a group one by one.
func (s *scale) removedFrom(g GroupRef) []policy.Rule {
	if s.removed == nil {
		s.removed = s.state.removals(s.change)
	}
	return s.removed[s.state.Group(s.change.Tenant, g)]
}

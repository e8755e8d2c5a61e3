package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Excerpt is as much of a tenant, at an earlier version, as it takes to judge one flow.
type Excerpt struct {
	Version  id.Version
	Tenant   Tenant
	Groups   map[id.Group]*Group
	VMs      []*VM
	Floating []policy.Addr
	Blocks   []*Block
	// Ends has the rules of each group that were to expire.
	Ends map[id.Group][]RuleEnd
}

// With returns a state for reading that holds only the excerpt and the pools and networks of its time. It shares the present ledger.
func (s *State) With(e *Excerpt) *State {
	past := New()
	past.ledger = s.ledger
	past.addresses.pools = s.addresses.poolsAt(e.Version)
	past.network = s.network.at(e.Version)
	past.storeTenant(e.Tenant)
	for _, g := range e.Groups {
		slices.SortFunc(g.Rules, policy.Rule.Compare)
		for _, end := range e.Ends[g.ID] {
			g.setDeadline(end.Rule, heldByOwn, deadline{expires: end.Expires})
		}
		past.groups.Set(past.gen, g.ID, g)
	}
	for _, b := range e.Blocks {
		past.storeBlock(BlockChange{After: b})
	}
	for _, v := range e.VMs {
		past.vms.Set(past.gen, v.ID, v)
		past.holders.Set(past.gen, v.Addr, v.ID)
		if v.Floating != 0 {
			past.holders.Set(past.gen, v.Floating, v.ID)
		}
	}
	for _, a := range e.Floating {
		past.storeFloating(&Floating{Addr: a, Tenant: e.Tenant.ID})
	}
	return past
}

package apply

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Impact goes by the given state, however old, since only time rests on it.
func (c *Command) Impact(s *store.View) change.Impact {
	if c.Change == nil {
		return change.Impact{Revokes: c.RevokeToken != nil || c.RevokeHost != nil || c.DeleteTenant != nil || c.DeclareHostOff != nil}
	}
	return c.Change.Impact(s)
}

// Cost is what a tenant's change turned out to cost, in the terms of Impact.
type Cost struct {
	Tenant                          id.Tenant
	Edits, Hosts, Reach, Deliveries int
}

// CostOf takes the command that was applied last. The result is zero unless that is a tenant's change.
func (a *Applier) CostOf(c *Command) Cost {
	s := a.txn
	if c.Change == nil {
		return Cost{}
	}
	cost := Cost{Tenant: c.Change.Tenant, Edits: len(c.Change.Edits), Reach: s.Ledger().Reach(c.Change.Tenant)}
	cost.Hosts, cost.Deliveries = s.Ledger().LastCost()
	return cost
}

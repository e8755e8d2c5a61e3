package store

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// With returns a state for reading that holds only the excerpt and the pools and networks of its time. It shares the present ledger.
func (s *View) With(e *model.Excerpt) *View {
	past := New()
	past.ledger = s.ledger
	past.settings.Pools = s.settings.PoolsAt(e.Version)
	past.settings.Network = s.settings.Network.At(e.Version)
	past.StoreTenant(e.Tenant)
	t := past.EditTenant(e.Tenant.ID)
	for _, g := range e.Groups {
		slices.SortFunc(g.Rules, policy.Rule.Compare)
		for _, end := range e.Ends[g.ID] {
			g.SetDeadline(end.Rule, model.HeldByOwn, model.Deadline{Expires: end.Expires})
		}
		past.putGroup(t, g)
		past.own(&past.groupOwners, &past.groupCount, newKey().group(g.ID), t.ID, false, true)
	}
	for _, l := range e.Lists {
		past.StoreList(model.Diff[model.AddressList]{After: l})
	}
	for _, d := range e.Domains {
		past.StoreDomain(model.Diff[model.Domain]{After: d})
	}
	for _, b := range e.Blocks {
		past.StoreBlock(model.BlockChange{After: b})
	}
	for _, v := range e.VMs {
		past.putVM(t, v)
		past.own(&past.vmOwners, &past.vmCount, newKey().vm(v.ID), t.ID, false, true)
		past.readdressOwn(v, 0, v.Addr)
		past.readdress(v, 0, v.Floating)
	}
	for _, a := range e.Floating {
		past.StoreFloating(&model.Floating{Addr: a, Tenant: e.Tenant.ID})
	}
	return past.View
}

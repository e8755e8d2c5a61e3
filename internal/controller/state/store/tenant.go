package store

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// TenantEntry is a tenant, with what it owns and the indexes of that.
type TenantEntry struct {
	cow.Editable
	model.Tenant
	pages    cow.Tree // see pages.go
	floating cow.Sorted[policy.Addr, *model.Floating]
	blocks   cow.Set[*model.Block]

	vmRenames    renames[id.VM]
	groupRenames renames[id.Group]
}

func (s *Txn) StoreTenant(t model.Tenant) {
	cow.Add(&s.tenants, s.gen, t.ID, &TenantEntry{Tenant: t})
	s.tenantNames.Set(s.gen, fold.Text(t.Name), t.ID)
	if t.PowerSweep != nil {
		s.powerSweeps.Set(s.gen, t.ID, t.PowerSweep)
	}
}

// EditTenant returns a tenant for writing, or nil. What TenantEntry returns may be in a frozen copy too.
func (s *Txn) EditTenant(target id.Tenant) *TenantEntry {
	return cow.Edit(&s.tenants, s.gen, target)
}

var emptyTenant TenantEntry

// TenantOrNone returns one that owns nothing if there is no such tenant.
func (s *View) TenantOrNone(target id.Tenant) *TenantEntry {
	return cmp.Or(s.tenants.Get(target), &emptyTenant)
}

// Tenant returns a tenant by id.
func (s *View) Tenant(target id.Tenant) (model.Tenant, bool) {
	if t := s.tenants.Get(target); t != nil {
		return t.Tenant, true
	}
	return model.Tenant{}, false
}

// TenantNamed returns a tenant by name.
func (s *View) TenantNamed(name string) (model.Tenant, bool) {
	t := s.tenantNames.Get(fold.Text(name))
	return s.Tenant(t)
}

// Tenants lists the tenants.
func (s *View) Tenants(cursor string, limit int) model.Page[model.Tenant] {
	return page(&s.tenantNames, cursor, limit, fold.Text, func(_ string, t id.Tenant) (model.Tenant, bool) { return s.Tenant(t) })
}

// Quarantines returns all that cut a VM off: the tenant's, then its own.
func (s *View) Quarantines(v *model.VM) (ofTenant, own []model.Quarantine) {
	return s.tenants.Get(v.Tenant).Quarantines, v.Quarantines
}

// CheckNotSuspended refuses a tenant's own token while the tenant is suspended.
func (s *View) CheckNotSuspended(token *model.Token) *model.Error {
	t := s.tenants.Get(token.Tenant)
	if t == nil || t.Suspension() == nil {
		return nil
	}
	q := t.Suspension()
	return model.Refuse(model.CodeSuspended, "", "the operator has suspended tenant %s since %s (%s); until it is resumed, its tokens can only read, and revoke tokens",
		t.Name, s.Calendar().Date(q.Since), cmp.Or(q.Reason, "no reason was given"))
}

// NextPowerSweep gives the tenant for a Command.PowerSweep, or zero. It takes them in turn.
func (s *View) NextPowerSweep(last id.Tenant) id.Tenant {
	for t := range s.powerSweeps.From(last + 1) {
		return t
	}
	for t := range s.powerSweeps.All() {
		return t
	}
	return 0
}

// SweepOf returns the sweep that a write waits for in a tenant, or with id.Fleet in any, or nil.
func (s *View) SweepOf(t id.Tenant, v id.Version) (id.Tenant, *model.PowerSweep) {
	for owner, sweep := range s.powerSweeps.All() {
		if (t == id.Fleet || t == owner) && slices.Contains(sweep.Askers, v) {
			return owner, sweep
		}
	}
	return 0, nil
}

// TenantEntry returns a tenant for reading, or nil.
func (s *View) TenantEntry(target id.Tenant) *TenantEntry { return s.tenants.Get(target) }

// TenantCount is how many tenants there are.
func (s *View) TenantCount() int { return s.tenants.Len() }

// AllTenants lists the tenants by id.
func (s *View) AllTenants() []*TenantEntry { return byKey(&s.tenants) }

// TenantsByName lists the tenants' ids in the order of their names.
func (s *View) TenantsByName() []id.Tenant { return s.tenantNames.Values() }

// DropTenant forgets a tenant that owns nothing, with its retired secrets and its receipts.
func (s *Txn) DropTenant(t *TenantEntry) {
	s.tenants.Delete(s.gen, t.ID)
	s.tenantNames.Delete(s.gen, fold.Text(t.Name))
	s.retired.Delete(s.gen, t.ID)
	s.receipts.Forget(t.ID)
}

// SetPowerSweep takes a tenant from EditTenant, and nil once its sweep has ended.
func (s *Txn) SetPowerSweep(t *TenantEntry, sweep *model.PowerSweep) {
	t.PowerSweep = sweep
	if sweep != nil {
		s.powerSweeps.Set(s.gen, t.ID, sweep)
	} else {
		s.powerSweeps.Delete(s.gen, t.ID)
	}
}

// SweepingTenants lists those that have a PowerSweep.
func (s *View) SweepingTenants() []id.Tenant { return s.powerSweeps.Keys() }

// HasPowerSweeps reports whether any tenant has one.
func (s *View) HasPowerSweeps() bool { return s.powerSweeps.Len() > 0 }

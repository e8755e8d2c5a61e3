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

type TenantEntry struct {
	cow.Editable
	model.Tenant
	pages    cow.Tree // see pages.go
	Floating cow.Sorted[policy.Addr, *model.Floating]
	Blocks   cow.Set[*model.Block]

	VMRenames    renames[id.VM]
	GroupRenames renames[id.Group]
}

func (s *Txn) StoreTenant(t model.Tenant) {
	cow.Add(&s.StoredTenants, s.Gen, t.ID, &TenantEntry{Tenant: t})
	s.TenantNames.Set(s.Gen, fold.Text(t.Name), t.ID)
	if t.PowerSweep != nil {
		s.PowerSweeps.Set(s.Gen, t.ID, t.PowerSweep)
	}
}

// EditTenant returns a tenant for writing, or nil. What tenants.Get returns may be in a frozen copy too.
func (s *Txn) EditTenant(target id.Tenant) *TenantEntry {
	return cow.Edit(&s.StoredTenants, s.Gen, target)
}

var emptyTenant TenantEntry

// TenantOrNone returns one that owns nothing if there is no such tenant.
func (s *View) TenantOrNone(target id.Tenant) *TenantEntry {
	return cmp.Or(s.StoredTenants.Get(target), &emptyTenant)
}

// Tenant returns a tenant by id.
func (s *View) Tenant(target id.Tenant) (model.Tenant, bool) {
	if t := s.StoredTenants.Get(target); t != nil {
		return t.Tenant, true
	}
	return model.Tenant{}, false
}

// TenantNamed returns a tenant by name.
func (s *View) TenantNamed(name string) (model.Tenant, bool) {
	t := s.TenantNames.Get(fold.Text(name))
	return s.Tenant(t)
}

// Tenants lists the tenants.
func (s *View) Tenants(cursor string, limit int) model.Page[model.Tenant] {
	return page(&s.TenantNames, cursor, limit, fold.Text, func(_ string, t id.Tenant) (model.Tenant, bool) { return s.Tenant(t) })
}

// Quarantines returns all that cut a VM off: the tenant's, then its own.
func (s *View) Quarantines(v *model.VM) (ofTenant, own []model.Quarantine) {
	return s.StoredTenants.Get(v.Tenant).Quarantines, v.Quarantines
}

// CheckNotSuspended refuses a tenant's own token while the tenant is suspended.
func (s *View) CheckNotSuspended(token *model.Token) *model.Error {
	t := s.StoredTenants.Get(token.Tenant)
	if t == nil || t.Suspension() == nil {
		return nil
	}
	q := t.Suspension()
	return model.Refuse(model.CodeSuspended, "", "the operator has suspended tenant %s since %s (%s); until it is resumed, its tokens can only read, and revoke tokens",
		t.Name, s.Calendar().Date(q.Since), cmp.Or(q.Reason, "no reason was given"))
}

// NextPowerSweep gives the tenant for a Command.PowerSweep, or zero. It takes them in turn.
func (s *View) NextPowerSweep(last id.Tenant) id.Tenant {
	for t := range s.PowerSweeps.From(last + 1) {
		return t
	}
	for t := range s.PowerSweeps.All() {
		return t
	}
	return 0
}

// SweepOf returns the sweep that a write waits for in a tenant, or with id.Fleet in any, or nil.
func (s *View) SweepOf(t id.Tenant, v id.Version) (id.Tenant, *model.PowerSweep) {
	for owner, sweep := range s.PowerSweeps.All() {
		if (t == id.Fleet || t == owner) && slices.Contains(sweep.Askers, v) {
			return owner, sweep
		}
	}
	return 0, nil
}

package store

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Cleared reports whether no host still knows a released address as its last tenant's.
func (s *View) Cleared(r model.Release) bool { return s.ledger.Oldest(r.Tenant) > r.Version }

// Moving reports whether some host may not yet enforce an address's last attachment or detachment.
func (s *View) Moving(f *model.Floating) bool {
	last := max(f.Attached, f.Detached)
	return last != 0 && !s.Enforced(f.Tenant, last)
}

// Attached says since when a host's VMs have had their floating addresses.
func (s *View) Attached(target id.Host) map[id.Tenant]policy.Attached {
	attached := map[id.Tenant]policy.Attached{}
	if h := s.hosts.Get(target); h != nil {
		for v, owner := range h.residents.All() {
			if a := s.TenantOrNone(numberIn[id.Tenant](owner)).PackedVM(numberIn[id.VM](v)).Floating(); a != 0 {
				f := s.FindFloating(a)
				if attached[f.Tenant] == nil {
					attached[f.Tenant] = policy.Attached{}
				}
				attached[f.Tenant][a] = f.Attached
			}
		}
	}
	return attached
}

func (s *Txn) StoreFloating(f *model.Floating) {
	t := s.EditTenant(f.Tenant)
	s.floating.Set(s.gen, f.Addr, f)
	t.floating.Set(s.gen, f.Addr, f)
	t.Usage.Floating = t.floating.Len()
}

// PoolOf returns the pool that a floating address came from.
func (s *View) PoolOf(f *model.Floating) policy.Prefix { return s.settings.PoolOf(f.Addr).Prefix }

// FindFloating returns a floating address of any tenant, or nil.
func (s *View) FindFloating(a policy.Addr) *model.Floating { return s.floating.Get(a) }

// FloatingAddrs lists a tenant's floating addresses, by address.
func (s *View) FloatingAddrs(owner id.Tenant, cursor string, limit int) model.Page[*model.Floating] {
	t := s.tenants.Get(owner)
	if t == nil {
		return model.Page[*model.Floating]{}
	}
	return page(&t.floating, model.ParseAddr(cursor), limit, policy.Addr.String, func(_ policy.Addr, f *model.Floating) (*model.Floating, bool) { return f, true })
}

// AllFloating lists every tenant's floating addresses, by address.
func (s *View) AllFloating() []*model.Floating { return byKey(&s.floating) }

// Floating lists the tenant's floating addresses, by address.
func (t *TenantEntry) Floating() []*model.Floating { return t.floating.Values() }

// FloatingAddrs is Floating, with only the addresses.
func (t *TenantEntry) FloatingAddrs() []policy.Addr { return t.floating.Keys() }

// DropFloating takes a floating address from a tenant that came from EditTenant.
func (s *Txn) DropFloating(t *TenantEntry, a policy.Addr) {
	s.floating.Delete(s.gen, a)
	t.floating.Delete(s.gen, a)
	t.Usage.Floating = t.floating.Len()
}

package store

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Cleared reports whether no host still knows a released address as its last tenant's.
func (s *View) Cleared(r model.Release) bool { return s.StoredLedger.Oldest(r.Tenant) > r.Version }

// Moving reports whether some host may not yet enforce an address's last attachment or detachment.
func (s *View) Moving(f *model.Floating) bool {
	last := max(f.Attached, f.Detached)
	return last != 0 && !s.Enforced(f.Tenant, last)
}

// Attached says since when a host's VMs have had their floating addresses.
func (s *View) Attached(target id.Host) policy.Attached {
	attached := policy.Attached{}
	if h := s.StoredHosts.Get(target); h != nil {
		for _, v := range s.VMsOn(h) {
			if v.Floating != 0 {
				attached[v.Floating] = s.FindFloating(v.Floating).Attached
			}
		}
	}
	return attached
}

func (s *Txn) StoreFloating(f *model.Floating) {
	t := s.EditTenant(f.Tenant)
	s.Floating.Set(s.Gen, f.Addr, f)
	t.Floating.Set(s.Gen, f.Addr, f)
	t.Usage.Floating = t.Floating.Len()
}

func (a *Addresses) PoolOf(addr policy.Addr) *model.Pool {
	return &a.Pools[slices.IndexFunc(a.Pools, func(p model.Pool) bool { return p.Prefix.Contains(addr) })]
}

// PoolOf returns the pool that a floating address came from.
func (s *View) PoolOf(f *model.Floating) policy.Prefix { return s.Addresses.PoolOf(f.Addr).Prefix }

// FindFloating returns a floating address of any tenant, or nil.
func (s *View) FindFloating(a policy.Addr) *model.Floating { return s.Floating.Get(a) }

// FloatingAddrs lists a tenant's floating addresses, by address.
func (s *View) FloatingAddrs(owner id.Tenant, cursor string, limit int) model.Page[*model.Floating] {
	t := s.StoredTenants.Get(owner)
	if t == nil {
		return model.Page[*model.Floating]{}
	}
	return page(&t.Floating, model.ParseAddr(cursor), limit, policy.Addr.String, func(_ policy.Addr, f *model.Floating) (*model.Floating, bool) { return f, true })
}

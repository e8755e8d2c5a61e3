package history

import (
	"context"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// RangedAddress finds when an address in one tenant's ranges changed hands.
func RangedAddress(t id.Tenant, a policy.Addr) Key {
	return Key{kind: rangedAddressKey, tenant: t, number: uint64(a)}
}

func rangesOf(t id.Tenant) Key { return Key{kind: rangesKey, tenant: t} }

// Ranges returns those of a tenant.
func (p *Past) Ranges(ctx context.Context, t id.Tenant) (ranges model.Ranges) {
	p.since(ctx, rangesOf(t), func(st *store.View) { ranges = st.TenantOrNone(t).Ranges }, func(r *model.Record) bool {
		ranges = r.Ranges.Before
		return false
	})
	return ranges
}

// RangedVM returns the one that had an address in its tenant's ranges, or nil.
func (p *Past) RangedVM(ctx context.Context, t id.Tenant, a policy.Addr) *model.VM {
	var holder id.VM
	p.since(ctx, RangedAddress(t, a), func(st *store.View) { holder = st.RangedID(t, a) }, func(r *model.Record) bool {
		holder = vmThatWas(r, func(f *model.VMFacts) bool { return f.Ranged && f.Addr == a })
		return false
	})
	if holder == 0 {
		return nil
	}
	return p.VM(ctx, t, model.VMRef{ID: holder})
}

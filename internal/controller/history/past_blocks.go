package history

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// blocksOn finds changes to the blocks of one shelf, however many the tenant's other blocks have had.
func blocksOn(t id.Tenant, shelf policy.Prefix) Key {
	return Key{kind: blocksKey, tenant: t, number: uint64(shelf.Bits)<<32 | uint64(shelf.Addr)}
}

// Blocks returns a tenant's blocks whose networks held an address, in no order.
func (p *Past) Blocks(ctx context.Context, t id.Tenant, a policy.Addr) (blocks []*model.Block) {
	for _, bits := range policy.ShelfBits {
		var present []*model.Block
		shelf, seen := a.Network(bits), map[model.BlockKey]bool{}
		was := func(key model.BlockKey, b *model.Block) {
			if key.Flows.CIDR.Shelf() == shelf && key.Flows.CIDR.Contains(a) && !seen[key] {
				seen[key], blocks = true, append(blocks, b)
			}
		}
		p.since(ctx, blocksOn(t, shelf), func(st *store.View) { present = st.BlocksHolding(t, a) }, func(r *model.Record) bool {
			for _, c := range r.Blocks {
				was(c.Key(), c.Before)
			}
			return true
		})
		for _, b := range present {
			was(b.BlockKey, b)
		}
	}
	return slices.DeleteFunc(blocks, func(b *model.Block) bool { return b == nil })
}

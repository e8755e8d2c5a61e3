package apply

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// EditDefaultBlocks adds blocks to those, or removes some. It changes no tenant that exists.
type EditDefaultBlocks struct {
	Blocks []model.BlockSpec `cbor:"1,keyasint"`
	Remove bool              `cbor:"2,keyasint,omitempty"`
	// SpareVMs is as in BlockList.
	SpareVMs bool `cbor:"1120,keyasint,omitempty"`
}

func (c *EditDefaultBlocks) check() *model.Error {
	if len(c.Blocks) > model.MaxDefaultBlocks {
		return tooManyDefaultBlocks()
	}
	if i := slices.IndexFunc(c.Blocks, func(spec model.BlockSpec) bool { return spec.Term != model.Term{} }); i >= 0 {
		return store.InBlocks(i, model.Refuse(model.CodeInvalid, "expires", "a default block cannot expire"))
	}
	return change.CheckBlocks(c.Blocks)
}

func tooManyDefaultBlocks() *model.Error {
	return model.Refuse(model.CodeQuota, "blocks", "there can be at most %d default blocks; to keep every VM from a network, close it", model.MaxDefaultBlocks)
}

func (w *write) editDefaultBlocks(c *EditDefaultBlocks) *model.Error {
	if err := c.check(); err != nil {
		return err
	}
	next := slices.Clone(w.Settings().Network.DefaultBlocks)
	isThere := func(spec model.BlockSpec) bool {
		return slices.ContainsFunc(next, func(b model.DefaultBlock) bool { return b.Flows == spec.Flows })
	}
	if err := w.CheckSparesVMs(c.Blocks, nil, isThere); err != nil && c.SpareVMs {
		return err
	}
	var did []string
	for n, spec := range c.Blocks {
		b := model.DefaultBlock{Flows: spec.Flows, Description: strings.TrimSpace(*cmp.Or(spec.Description, new("")))}
		named := strings.TrimSuffix(fmt.Sprintf("%s (%s)", change.DescribeBlock(b.Flows), b.Description), " ()")
		switch i := slices.IndexFunc(next, func(other model.DefaultBlock) bool { return other.Flows == b.Flows }); {
		case c.Remove && i < 0:
			return store.InBlocks(n, model.Refuse(model.CodeNotFound, "cidr", "there is no default block of exactly %s", change.DescribeBlock(b.Flows)))
		case c.Remove:
			next, did = slices.Delete(next, i, i+1), append(did, "no longer block "+named)
		case i < 0:
			next, did = append(next, b), append(did, "block "+named)
		case spec.Description != nil && next[i] != b:
			next[i], did = b, append(did, "describe the block of "+named)
		}
	}
	if len(next) > model.MaxDefaultBlocks {
		return tooManyDefaultBlocks()
	}
	if did != nil {
		w.Settings().Network.DefaultBlocks = append([]model.DefaultBlock(nil), next...)
		w.record(id.Fleet, "for new tenants, "+strings.Join(did, ", and "))
	}
	return nil
}

// blockByDefault adds the default blocks to the draft that makes a tenant.
func (w *write) blockByDefault(d *change.Draft, t id.Tenant) {
	ed := change.Editor{Draft: d, Tenant: w.TenantEntry(t)}
	for _, given := range w.Settings().Network.DefaultBlocks {
		b := given.Block()
		b.Tenant, b.Since, b.Added = t, w.at, w.version
		ed.SetBlocksOf(b.Flows, []*model.Block{b})
	}
	ed.SettleBlocks()
}

// dropBlocks adds the end of a tenant's blocks to the draft that deletes it.
func dropBlocks(d *change.Draft, t *store.TenantEntry) {
	ed := change.Editor{Draft: d, Tenant: t}
	for b := range t.Blocks() {
		ed.SetBlocksOf(b.Flows, nil)
	}
	ed.SettleBlocks()
}

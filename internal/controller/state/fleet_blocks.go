package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// MaxDefaultBlocks is small, since every new tenant gets its own copy. A network that no VM may reach is closed instead.
const MaxDefaultBlocks = 32

// DefaultBlock is one that each new tenant is given, as the operator's.
type DefaultBlock struct {
	Flows       policy.Block `cbor:"1,keyasint"`
	Description string       `cbor:"2,keyasint,omitempty"`
}

// Block is what a tenant gets, but for its own id and the date.
func (b DefaultBlock) Block() *Block {
	return &Block{BlockKey: BlockKey{Flows: b.Flows, ByOperator: true, Set: OwnRuleSet}, Description: b.Description}
}

// EditDefaultBlocks adds blocks to those, or removes some. It changes no tenant that exists.
type EditDefaultBlocks struct {
	Blocks []BlockSpec `cbor:"1,keyasint"`
	Remove bool        `cbor:"2,keyasint,omitempty"`
	// SpareVMs is as in BlockList.
	SpareVMs bool `cbor:"1120,keyasint,omitempty"`
}

// DefaultBlocks returns a list that the caller must not modify.
func (s *State) DefaultBlocks() []DefaultBlock { return s.network.DefaultBlocks }

func (c *EditDefaultBlocks) check() *Error {
	if len(c.Blocks) > MaxDefaultBlocks {
		return tooManyDefaultBlocks()
	}
	if i := slices.IndexFunc(c.Blocks, func(spec BlockSpec) bool { return spec.Term != Term{} }); i >= 0 {
		return inBlocks(i, refuse(CodeInvalid, "expires", "a default block cannot expire"))
	}
	return (&BlockList{Blocks: c.Blocks}).check()
}

func tooManyDefaultBlocks() *Error {
	return refuse(CodeQuota, "blocks", "there can be at most %d default blocks; to keep every VM from a network, close it", MaxDefaultBlocks)
}

func (w *write) editDefaultBlocks(c *EditDefaultBlocks) *Error {
	if err := c.check(); err != nil {
		return err
	}
	next := slices.Clone(w.network.DefaultBlocks)
	isThere := func(spec BlockSpec) bool {
		return slices.ContainsFunc(next, func(b DefaultBlock) bool { return b.Flows == spec.Flows })
	}
	if err := w.checkSparesVMs(c.Blocks, isThere); err != nil && c.SpareVMs {
		return err
	}
	var did []string
	for n, spec := range c.Blocks {
		b := DefaultBlock{spec.Flows, strings.TrimSpace(*cmp.Or(spec.Description, new("")))}
		named := strings.TrimSuffix(fmt.Sprintf("%s (%s)", describeBlock(b.Flows), b.Description), " ()")
		switch i := slices.IndexFunc(next, func(other DefaultBlock) bool { return other.Flows == b.Flows }); {
		case c.Remove && i < 0:
			return inBlocks(n, refuse(CodeNotFound, "cidr", "there is no default block of exactly %s", describeBlock(b.Flows)))
		case c.Remove:
			next, did = slices.Delete(next, i, i+1), append(did, "no longer block "+named)
		case i < 0:
			next, did = append(next, b), append(did, "block "+named)
		case spec.Description != nil && next[i] != b:
			next[i], did = b, append(did, "describe the block of "+named)
		}
	}
	if len(next) > MaxDefaultBlocks {
		return tooManyDefaultBlocks()
	}
	if did != nil {
		w.network.DefaultBlocks = append([]DefaultBlock(nil), next...)
		w.record(id.Fleet, "for new tenants, "+strings.Join(did, ", and "))
	}
	return nil
}

// blockByDefault adds the default blocks to the draft that makes a tenant.
func (w *write) blockByDefault(d *draft, t id.Tenant) {
	ed := editor{draft: d, tenant: w.tenants.Get(t)}
	for _, given := range w.network.DefaultBlocks {
		b := given.Block()
		b.Tenant, b.Since, b.Added = t, w.at, w.version
		ed.setBlocksOf(b.Flows, []*Block{b})
	}
	ed.settleBlocks()
}

// dropBlocks adds the end of a tenant's blocks to the draft that deletes it.
func dropBlocks(d *draft, t *tenant) {
	ed := editor{draft: d, tenant: t}
	for b := range t.blocks.All() {
		ed.setBlocksOf(b.Flows, nil)
	}
	ed.settleBlocks()
}

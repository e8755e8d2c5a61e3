package store

import (
	"cmp"
	"fmt"
	"iter"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (s *Txn) StoreBlock(c model.BlockChange) {
	t := s.EditTenant(cmp.Or(c.After, c.Before).Tenant)
	t.Usage.CountBlock(c)
	if b := c.Before; b != nil {
		t.blocks.Delete(s.gen, b)
		s.blocksBySet.Delete(s.gen, blockInSet{b})
		s.fileBlock(b, false)
		s.owingBlocks.Delete(s.gen, owingBlock{b})
	}
	if b := c.After; b != nil {
		t.blocks.Add(s.gen, b)
		s.blocksBySet.Add(s.gen, blockInSet{b})
		s.fileBlock(b, true)
		if b.Owes() {
			s.owingBlocks.Add(s.gen, owingBlock{b})
		}
	}
}

func (s *Txn) fileBlock(b *model.Block, present bool) {
	s.blockAgenda.file(s.gen, Dated[*model.Block]{b.Tenant, b.Ends, b}, present)
	s.datedBlocks.file(s.gen, Dated[*model.Block]{b.Tenant, model.Time(b.Expires), b}, present)
}

// BlocksOf returns each set's block of exactly these flows.
func (t *TenantEntry) BlocksOf(flows policy.Block) (blocks []*model.Block) {
	for b := range t.blocks.From(&model.Block{BlockKey: model.BlockKey{Flows: flows, ByOperator: true}}) {
		if b.Flows != flows {
			break
		}
		blocks = append(blocks, b)
	}
	return blocks
}

// Blocks yields a tenant's blocks that come after one, or after the zero key, in the order of their addresses.
func (s *View) Blocks(owner id.Tenant, after model.BlockKey) iter.Seq[*model.Block] {
	return func(yield func(*model.Block) bool) {
		for b := range cmp.Or(s.tenants.Get(owner), &TenantEntry{}).blocks.From(&model.Block{BlockKey: after}) {
			if b.BlockKey != after && !yield(b) {
				return
			}
		}
	}
}

// blockInSet is an entry of the index of blocks by their tenant and the name of their set.
type blockInSet struct{ *model.Block }

func (a blockInSet) Before(b blockInSet) bool {
	if a.Tenant != b.Tenant {
		return a.Tenant < b.Tenant
	}
	return cmp.Or(cmp.Compare(a.Set, b.Set), a.Compare(b.BlockKey)) < 0
}

// BlocksIn yields the blocks of the tenant's set of one name, and of the operator's.
func (s *View) BlocksIn(owner id.Tenant, name model.RuleSetID) iter.Seq[*model.Block] {
	return func(yield func(*model.Block) bool) {
		for b := range s.blocksBySet.From(blockInSet{&model.Block{Tenant: owner, BlockKey: model.BlockKey{Set: name}}}) {
			if b.Tenant != owner || b.Set != name || !yield(b.Block) {
				return
			}
		}
	}
}

// BlocksHolding lists a tenant's blocks whose networks hold an address, the operator's first.
func (s *View) BlocksHolding(owner id.Tenant, a policy.Addr) (blocks []*model.Block) {
	for bits := range uint8(33) {
		for b := range s.Blocks(owner, model.BlockKey{Flows: policy.Block{CIDR: a.Network(bits)}}) {
			if b.Flows.CIDR != a.Network(bits) {
				break
			}
			blocks = append(blocks, b)
		}
	}
	slices.SortStableFunc(blocks, func(a, b *model.Block) int { return model.CountTrue(b.ByOperator) - model.CountTrue(a.ByOperator) })
	return blocks
}

// BlockPage lists those of a tenant's blocks that are wanted.
func (s *View) BlockPage(owner id.Tenant, cursor string, limit int, wanted func(*model.Block) bool) (p model.Page[*model.Block]) {
	var after model.BlockKey
	_ = model.Decoding.Unmarshal([]byte(cursor), &after) // no cursor is the start
	for b := range s.Blocks(owner, after) {
		if !wanted(b) {
			continue
		}
		if len(p.Items) == limit {
			p.Next = string(model.Marshal(p.Items[limit-1].BlockKey))
			break
		}
		p.Items = append(p.Items, b)
	}
	return p
}

func InBlocks(i int, err *model.Error) *model.Error { return err.Within(fmt.Sprintf("blocks[%d]", i)) }

// CheckSparesVMs refuses the networks by which a public list would cut a tenant's VMs off from each other. It goes by the pools and the tenant's ranges, since VMs come and go.
// Whoever names one address, every address, or a part of one of those and nothing else, means those VMs. So does whoever has the block already.
func (s *View) CheckSparesVMs(specs []model.BlockSpec, ranges model.Ranges, inForce func(model.BlockSpec) bool) *model.Error {
	own := slices.Clone(ranges)
	for _, p := range s.settings.Pools {
		if !p.Floating {
			own = append(own, p.Prefix)
		}
	}
	var covering []string
	first := 0
	for i, spec := range specs {
		network := spec.Flows.CIDR
		meets := func(p policy.Prefix) bool { return network.Covers(p) || len(specs) > 1 && p.Covers(network) }
		if network.Bits == 0 || network.Bits == 32 || !slices.ContainsFunc(own, meets) || inForce(spec) {
			continue
		}
		if covering == nil {
			first = i
		}
		covering = append(covering, network.String())
	}
	if covering == nil {
		return nil
	}
	return InBlocks(first, model.Refuse(model.CodeConflict, "cidr", "the tenant's own VMs get their addresses in %s, so blocking that would cut them off from each other: "+
		"leave it out, or ask for it with cover_own_vms (--cover-own-vms)", model.ListNames(covering, len(covering))))
}

// DefaultBlocks returns a list that the caller must not modify.
func (s *View) DefaultBlocks() []model.DefaultBlock { return s.settings.Network.DefaultBlocks }

// owingBlock is an entry of the index of blocks whose lives have yet to begin.
type owingBlock struct{ *model.Block }

func (a owingBlock) Before(b owingBlock) bool {
	return cmp.Or(cmp.Compare(a.Owed.Asked, b.Owed.Asked), cmp.Compare(a.Tenant, b.Tenant), a.Compare(b.BlockKey)) < 0
}

// OwesLives reports whether any block Owes.
func (s *View) OwesLives() bool { return s.owingBlocks.Len() > 0 }

// Blocks yields the tenant's blocks in order.
func (t *TenantEntry) Blocks() iter.Seq[*model.Block] { return t.blocks.All() }

// BlockCount counts the operator's too.
func (t *TenantEntry) BlockCount() int { return t.blocks.Len() }

// FirstOwingBlock returns the block whose life has been owed longest, or nil.
func (s *View) FirstOwingBlock() *model.Block {
	first, _ := s.owingBlocks.Min()
	return first.Block
}

package state

import (
	"cmp"
	"iter"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/maximum"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The tenant and the operator each keep their blocks in sets, as a group keeps its rules, so that a program can replace
// its list and lift nobody else's. Hosts are told only of the union.

// MaxBlocks is how many blocks a tenant can have, and how many more the operator can give it.
const MaxBlocks = maximum.Blocks

// MaxBlocksListed leaves one list room for repeats.
const MaxBlocksListed = maximum.BlocksListed

// BlockKey names one of a tenant's blocks.
type BlockKey struct {
	Flows      policy.Block `cbor:"1,keyasint"`
	ByOperator bool         `cbor:"2,keyasint,omitempty"`
	Set        RuleSetID    `cbor:"3,keyasint"`
}

// compare orders blocks by address, and keeps those of the same flows together.
func (k BlockKey) compare(other BlockKey) int {
	if k.Flows != other.Flows {
		return cmp.Or(cmp.Compare(k.Flows.CIDR.Addr, other.Flows.CIDR.Addr), k.Flows.Compare(other.Flows))
	}
	return cmp.Or(set(other.ByOperator)-set(k.ByOperator), cmp.Compare(k.Set, other.Set))
}

// InPolicy reports whether the block is one that the tenant's policy file has.
func (k BlockKey) InPolicy() bool { return !k.ByOperator && k.Set == OwnRuleSet }

// Block is one set's denial of some flows. A stored one is never written to.
type Block struct {
	BlockKey
	Tenant      id.Tenant `cbor:"4,keyasint"`
	Description string    `cbor:"5,keyasint,omitempty"`
	// Since and Added are of the command that added it.
	Since Time       `cbor:"6,keyasint,omitempty"`
	Added id.Version `cbor:"7,keyasint,omitempty"`
	// A block that ends has Expires if it was given a date, and Ends if it was given a life. So none has to change when the date is set.
	// TimedAt and Timed are of the command that gave it either.
	Expires Date       `cbor:"8,keyasint,omitempty"`
	Ends    Time       `cbor:"1080,keyasint,omitempty"`
	TimedAt Time       `cbor:"9,keyasint,omitempty"`
	Timed   id.Version `cbor:"10,keyasint,omitempty"`
	// Grace is how long it stays after its end, since its ttl began only at the commit.
	Grace time.Duration `cbor:"11,keyasint,omitempty"`
	Owed  owedLife      `cbor:"12,keyasint,omitzero"`
}

// Before is the order of a tenant's blocks.
func (b *Block) Before(other *Block) bool { return b.compare(other.BlockKey) < 0 }

// BlockChange is how a block changed. Nil stands for not existing.
type BlockChange struct {
	Before *Block `cbor:"1,keyasint,omitempty"`
	After  *Block `cbor:"2,keyasint,omitempty"`
}

// Key names the block.
func (c BlockChange) Key() BlockKey { return cmp.Or(c.After, c.Before).BlockKey }

func (s *tenancy) storeBlock(c BlockChange) {
	t := s.editTenant(cmp.Or(c.After, c.Before).Tenant)
	t.Usage.countBlock(c)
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

func (s *tenancy) fileBlock(b *Block, present bool) {
	s.blockAgenda.file(s.gen, dated[*Block]{b.Tenant, b.Ends, b}, present)
	s.datedBlocks.file(s.gen, dated[*Block]{b.Tenant, Time(b.Expires), b}, present)
}

func (u *Usage) countBlock(c BlockChange) {
	count := &u.Blocks
	if c.Key().ByOperator {
		count = &u.OperatorBlocks
	}
	*count += set(c.After != nil) - set(c.Before != nil)
}

// blocksOf returns each set's block of exactly these flows.
func (t *tenant) blocksOf(flows policy.Block) (blocks []*Block) {
	for b := range t.blocks.From(&Block{BlockKey: BlockKey{Flows: flows, ByOperator: true}}) {
		if b.Flows != flows {
			break
		}
		blocks = append(blocks, b)
	}
	return blocks
}

// Blocks yields a tenant's blocks that come after one, or after the zero key, in the order of their addresses.
func (s *tenancy) Blocks(owner id.Tenant, after BlockKey) iter.Seq[*Block] {
	return func(yield func(*Block) bool) {
		for b := range cmp.Or(s.tenants.Get(owner), &tenant{}).blocks.From(&Block{BlockKey: after}) {
			if b.BlockKey != after && !yield(b) {
				return
			}
		}
	}
}

// blockInSet is an entry of the index of blocks by their tenant and the name of their set.
type blockInSet struct{ *Block }

func (a blockInSet) Before(b blockInSet) bool {
	if a.Tenant != b.Tenant {
		return a.Tenant < b.Tenant
	}
	return cmp.Or(cmp.Compare(a.Set, b.Set), a.compare(b.BlockKey)) < 0
}

// blocksIn yields the blocks of the tenant's set of one name, and of the operator's.
func (s *tenancy) blocksIn(owner id.Tenant, name RuleSetID) iter.Seq[*Block] {
	return func(yield func(*Block) bool) {
		for b := range s.blocksBySet.From(blockInSet{&Block{Tenant: owner, BlockKey: BlockKey{Set: name}}}) {
			if b.Tenant != owner || b.Set != name || !yield(b.Block) {
				return
			}
		}
	}
}

// BlocksHolding lists a tenant's blocks whose networks hold an address, the operator's first.
func (s *tenancy) BlocksHolding(owner id.Tenant, a policy.Addr) (blocks []*Block) {
	for bits := range uint8(33) {
		for b := range s.Blocks(owner, BlockKey{Flows: policy.Block{CIDR: a.Network(bits)}}) {
			if b.Flows.CIDR != a.Network(bits) {
				break
			}
			blocks = append(blocks, b)
		}
	}
	slices.SortStableFunc(blocks, func(a, b *Block) int { return set(b.ByOperator) - set(a.ByOperator) })
	return blocks
}

// BlockPage lists those of a tenant's blocks that are wanted.
func (s *tenancy) BlockPage(owner id.Tenant, cursor string, limit int, wanted func(*Block) bool) (p Page[*Block]) {
	var after BlockKey
	_ = decoding.Unmarshal([]byte(cursor), &after) // no cursor is the start
	for b := range s.Blocks(owner, after) {
		if !wanted(b) {
			continue
		}
		if len(p.Items) == limit {
			p.Next = string(marshal(p.Items[limit-1].BlockKey))
			break
		}
		p.Items = append(p.Items, b)
	}
	return p
}

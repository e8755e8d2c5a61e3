package model

import (
	"cmp"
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

// Compare orders blocks by address, and keeps those of the same flows together.
func (k BlockKey) Compare(other BlockKey) int {
	if k.Flows != other.Flows {
		return cmp.Or(cmp.Compare(k.Flows.CIDR.Addr, other.Flows.CIDR.Addr), k.Flows.Compare(other.Flows))
	}
	return cmp.Or(CountTrue(other.ByOperator)-CountTrue(k.ByOperator), cmp.Compare(k.Set, other.Set))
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
	Owed  OwedLife      `cbor:"12,keyasint,omitzero"`
}

// Before is the order of a tenant's blocks.
func (b *Block) Before(other *Block) bool { return b.Compare(other.BlockKey) < 0 }

// BlockChange is how a block changed. Nil stands for not existing.
type BlockChange struct {
	Before *Block `cbor:"1,keyasint,omitempty"`
	After  *Block `cbor:"2,keyasint,omitempty"`
}

// Key names the block.
func (c BlockChange) Key() BlockKey { return cmp.Or(c.After, c.Before).BlockKey }

func (u *Usage) CountBlock(c BlockChange) {
	count := &u.Blocks
	if c.Key().ByOperator {
		count = &u.OperatorBlocks
	}
	*count += CountTrue(c.After != nil) - CountTrue(c.Before != nil)
}

// BlockSpec describes a block.
type BlockSpec struct {
	Flows policy.Block `cbor:"1,keyasint"`
	// Description, if nil, lets AddBlocks keep the one that the block has.
	Description *string `cbor:"2,keyasint,omitzero"`
	Term        Term    `cbor:"3,keyasint,omitzero"`
}

// BlockCounts say what one edit did.
type BlockCounts struct {
	_              struct{} `cbor:",toarray"`
	Added, Removed int
	// Outlasting counts the blocks that an addition left their later end, and those that a removal left to another set or owner.
	Outlasting int
}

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

// OwedLife is a ttl that has yet to begin, with the version that last asked for it.
type OwedLife struct {
	Life  time.Duration `cbor:"1,keyasint"`
	Asked id.Version    `cbor:"2,keyasint"`
}

// Until is the date at which the block ends, or zero for never.
func (b *Block) Until(cal Calendar) Date { return cmp.Or(b.Expires, cal.Date(b.Ends)) }

// End is the time of that.
func (b *Block) End(cal Calendar) Time { return cmp.Or(b.Ends, cal.End(b.Expires)) }

// Due is when the block may be lifted, unless it Owes. To lift one early would allow, so a date that has just leapt forward does not end it.
func (b *Block) Due(cal Calendar, now Time) Time {
	if b.Expires == 0 {
		return b.Ends.Add(b.Grace)
	}
	return Time(b.Expires).Add(b.Grace - cal.Offset() + cal.leapt(b.TimedAt, now))
}

// Owes reports whether the block has a ttl that has yet to begin.
func (b *Block) Owes() bool { return b.Owed != OwedLife{} }

// Shown is all that clients and the trail know of the block.
func (b *Block) Shown() Block {
	shown := *b
	shown.Owed, shown.Grace = OwedLife{}, 0
	return shown
}

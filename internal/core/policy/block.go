package policy

import (
	"cmp"
	"math/bits"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Both is the direction of a block that denies a flow whichever end opened it. No rule has it.
const Both = Ingress | Egress

// Block denies flows between the addresses of CIDR and every VM of a tenant, whatever the rules say. Equal blocks are the same block.
// Its fields mean what a Rule's do.
type Block struct {
	Direction Direction `cbor:"1,keyasint"`
	Proto     Proto     `cbor:"2,keyasint"`
	Lo        uint16    `cbor:"3,keyasint,omitempty"`
	Hi        uint16    `cbor:"4,keyasint"`
	CIDR      Prefix    `cbor:"6,keyasint,omitzero"`
}

// Rule has the block's direction, traffic and addresses.
func (b Block) Rule() Rule {
	return Rule{Direction: b.Direction, Proto: b.Proto, Lo: b.Lo, Hi: b.Hi, CIDR: b.CIDR}
}

// Block is the inverse of Block.Rule.
func (r Rule) Block() Block { return Block{r.Direction, r.Proto, r.Lo, r.Hi, r.CIDR} }

// Compare puts wider networks first, and orders those of one size by address.
func (b Block) Compare(c Block) int {
	if b.CIDR != c.CIDR {
		return cmp.Compare(b.CIDR.order(), c.CIDR.order())
	}
	return b.Rule().Compare(c.Rule())
}

func (p Prefix) order() uint64 { return uint64(p.Bits)<<32 | uint64(p.Addr) }

// Matches reports whether the block denies a VM a flow, in one direction, with a peer.
func (b Block) Matches(d Direction, proto Proto, port uint16, peer Addr) bool {
	r := b.Rule()
	r.Direction &= d
	return r.Matches(d, proto, port, peer, nil)
}

// ShelfBits are the sizes of shelves. An index files each block on the smallest shelf that holds all its addresses.
// So the blocks of an address are on three shelves, and a list of thousands leaves a few on each.
var ShelfBits = [...]uint8{24, 12, 0}

// Shelf is the network under which the block is filed.
func (b Block) Shelf() Prefix {
	return b.CIDR.Addr.Network(ShelfBits[slices.IndexFunc(ShelfBits[:], func(bits uint8) bool { return bits <= b.CIDR.Bits })])
}

// Network is the prefix of a length that holds the address.
func (a Addr) Network(bits uint8) Prefix { return Prefix{a >> (32 - bits) << (32 - bits), bits} }

// blockList holds a window's blocks. A flow passes only if no version blocks it, so it does not matter when a block began.
type blockList struct {
	// lives is in the order of Block.Compare. It may still have some that the floor has ended.
	lives []blockLife
	// lengths has a bit for the length of each one's prefix, and none ends before firstEnd.
	lengths  uint64
	firstEnd id.Version
}

type blockLife struct {
	Block
	to id.Version
}

// setBlock makes a block hold over the whole window, or ends it at a version.
func (t *Table) setBlock(v id.Version, b Block, holds bool) {
	if t.blocks == nil {
		t.blocks = &blockList{firstEnd: id.Forever}
	}
	l := t.blocks
	i, known := slices.BinarySearchFunc(l.lives, b, blockLife.Compare)
	switch {
	case holds && known:
		l.lives[i].to = id.Forever
	case holds:
		l.lives, l.lengths = slices.Insert(l.lives, i, blockLife{b, id.Forever}), l.lengths|1<<b.CIDR.Bits
	case known && l.lives[i].to == id.Forever:
		l.lives[i].to, l.firstEnd = v, min(l.firstEnd, v)
	}
}

func (t *Table) advanceBlocks() {
	l := t.blocks
	if l == nil || l.firstEnd > t.floor {
		return
	}
	*l = blockList{lives: slices.DeleteFunc(l.lives, func(b blockLife) bool { return b.to <= t.floor }), firstEnd: id.Forever}
	for _, b := range l.lives {
		l.lengths, l.firstEnd = l.lengths|1<<b.CIDR.Bits, min(l.firstEnd, b.to)
	}
	if len(l.lives) == 0 {
		t.blocks = nil
	}
}

func (l *blockList) clone() *blockList {
	if l == nil {
		return nil
	}
	return &blockList{slices.Clone(l.lives), l.lengths, l.firstEnd}
}

// Blocks yields each block that some version of the window has, and the version that ends it.
func (t *Table) Blocks(yield func(Block, id.Version) bool) {
	if t.blocks == nil {
		return
	}
	for _, b := range t.blocks.lives {
		if b.to > t.floor && !yield(b.Block, b.to) {
			return
		}
	}
}

// blocked reports whether some version of the window blocks the flow at either of its VMs.
func (s *sweep) blocked(f *Flow) bool {
	return s.blocks != nil && (f.From.VM != 0 && s.blocksPeer(Egress, f.To.Addr) || f.To.VM != 0 && s.blocksPeer(Ingress, f.From.Addr))
}

func (s *sweep) blocksPeer(d Direction, peer Addr) bool {
	rest := s.blocks.lives
	for lengths := s.blocks.lengths; lengths != 0; lengths &= lengths - 1 {
		network := peer.Network(uint8(bits.TrailingZeros64(lengths)))
		i, _ := slices.BinarySearchFunc(rest, network.order(), func(b blockLife, order uint64) int { return cmp.Compare(b.CIDR.order(), order) })
		for rest = rest[i:]; len(rest) > 0 && rest[0].CIDR == network; rest = rest[1:] {
			s.effort++
			if rest[0].to > s.Table.floor && rest[0].Matches(d, s.proto, s.port, peer) {
				return true
			}
		}
	}
	return false
}

// Blocked reports whether some version of the window blocks a flow, whatever its rules say.
func (t *Table) Blocked(f Flow) bool {
	s := sweep{Table: t, proto: f.Proto, port: f.Port}
	return s.blocked(&f)
}

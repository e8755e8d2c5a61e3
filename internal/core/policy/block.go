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

// ShelfBits are the sizes of shelves. An index files each block, and each entry of a list, on the smallest shelf that holds all its addresses.
// So the blocks of an address are on three shelves, and a list of thousands leaves a few on each.
var ShelfBits = [...]uint8{24, 12, 0}

// Shelf is the network under which a block or an entry with this prefix is filed.
func (p Prefix) Shelf() Prefix {
	return p.Addr.Network(ShelfBits[slices.IndexFunc(ShelfBits[:], func(bits uint8) bool { return bits <= p.Bits })])
}

// Network is the prefix of a length that holds the address.
func (a Addr) Network(bits uint8) Prefix { return Prefix{a >> (32 - bits) << (32 - bits), bits} }

// blockList holds a window's blocks. A flow passes only if no version blocks it, so it does not matter when a block began.
type blockList struct {
	// runs is one list in the order of Block.Compare, cut up so that an insertion moves at most longestRun others.
	// No run is empty. They may still have some that the floor has ended.
	runs [][]blockLife
	// lengths has a bit for the length of each one's prefix, and none ends before firstEnd.
	lengths  uint64
	firstEnd id.Version
}

type blockLife struct {
	Block
	to id.Version
}

const longestRun = 256

// seek returns the place of the first life that is not before a block, or else the end of the last run.
func (l *blockList) seek(b Block) (run, i int, found bool) {
	run, _ = slices.BinarySearchFunc(l.runs[:len(l.runs)-1], b, func(run []blockLife, b Block) int { return run[len(run)-1].Compare(b) })
	i, found = slices.BinarySearchFunc(l.runs[run], b, blockLife.Compare)
	return run, i, found
}

// setBlock makes a block hold over the whole window, or ends it at a version.
func (t *Table) setBlock(v id.Version, b Block, holds bool) {
	l := t.blocks
	if l == nil {
		if holds {
			t.blocks = &blockList{[][]blockLife{{{b, id.Forever}}}, 1 << b.CIDR.Bits, id.Forever}
		}
		return
	}
	r, i, known := l.seek(b)
	switch run := l.runs[r]; {
	case holds && known:
		run[i].to = id.Forever
	case holds:
		run = slices.Insert(run, i, blockLife{b, id.Forever})
		l.runs[r], l.lengths = run, l.lengths|1<<b.CIDR.Bits
		if half := len(run) / 2; len(run) > longestRun {
			l.runs = slices.Replace(l.runs, r, r+1, slices.Clone(run[:half]), slices.Clone(run[half:]))
		}
	case known && run[i].to == id.Forever:
		run[i].to, l.firstEnd = v, min(l.firstEnd, v)
	}
}

func (t *Table) advanceBlocks() {
	l := t.blocks
	if l == nil || l.firstEnd > t.floor {
		return
	}
	l.lengths, l.firstEnd = 0, id.Forever
	for r, run := range l.runs {
		l.runs[r] = slices.DeleteFunc(run, func(b blockLife) bool { return b.to <= t.floor })
		for _, b := range l.runs[r] {
			l.lengths, l.firstEnd = l.lengths|1<<b.CIDR.Bits, min(l.firstEnd, b.to)
		}
	}
	l.runs = slices.DeleteFunc(l.runs, func(run []blockLife) bool { return len(run) == 0 })
	if len(l.runs) == 0 {
		t.blocks = nil
	}
}

// Blocks yields each block that some version of the window has, and the version that ends it.
func (t *Table) Blocks(yield func(Block, id.Version) bool) {
	if t.blocks == nil {
		return
	}
	for _, run := range t.blocks.runs {
		for _, b := range run {
			if b.to > t.floor && !yield(b.Block, b.to) {
				return
			}
		}
	}
}

// blocked reports whether some version of the window blocks the flow at either of its VMs.
func (s *sweep) blocked(f *Flow) bool {
	return s.blocks != nil && (f.From.VM != 0 && s.blocksPeer(Egress, f.To.Addr) || f.To.VM != 0 && s.blocksPeer(Ingress, f.From.Addr))
}

func (s *sweep) blocksPeer(d Direction, peer Addr) bool {
	runs := s.blocks.runs
	for lengths := s.blocks.lengths; lengths != 0; lengths &= lengths - 1 {
		network := peer.Network(uint8(bits.TrailingZeros64(lengths)))
		r, i, _ := s.blocks.seek(Block{CIDR: network}) // which has no direction, and so comes first
		for r < len(runs) && i < len(runs[r]) && runs[r][i].CIDR == network {
			s.effort++
			if b := &runs[r][i]; b.to > s.Table.floor && b.Matches(d, s.proto, s.port, peer) {
				return true
			}
			if i++; i == len(runs[r]) {
				r, i = r+1, 0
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

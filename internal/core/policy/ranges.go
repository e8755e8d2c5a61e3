package policy

import (
	"cmp"
	"math"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A range is a network that a tenant has for its own VMs, whoever else uses it. To that tenant an address in it is one of its VMs' or nobody's,
// and never the outside. The outside reaches such a VM only by a floating address, or with an answer to its host's NAT address.
//
// So to add a range is a revocation, and to remove one a grant. Like a block, it counts if any version of the window has it.
// Controllers keep each VM inside its tenant's ranges, or outside them all, for its whole life.

// RangeOp is an AddRange or a RemoveRange.
func RangeOp(kind OpKind, network Prefix) Op {
	return Op{Kind: kind, Rule: Rule{Direction: Both, Proto: AnyProto, Hi: math.MaxUint16, CIDR: network}}
}

// EditsRange reports whether the op is one of those.
func (op *Op) EditsRange() bool { return op.Kind == AddRange || op.Kind == RemoveRange }

// Overlaps reports whether two blocks share an address.
func (p Prefix) Overlaps(q Prefix) bool { return p.Contains(q.Addr) || q.Contains(p.Addr) }

// ByAddr orders blocks by their first address, and then puts wider ones first.
func ByAddr(p, q Prefix) int { return cmp.Compare(p.key(), q.key()) }

type rangeLife struct {
	Prefix
	to id.Version
}

func (t *Table) setRange(v id.Version, op *Op) {
	i, known := slices.BinarySearchFunc(t.ranges, op.Rule.CIDR, func(r rangeLife, p Prefix) int { return ByAddr(r.Prefix, p) })
	switch {
	case op.Kind == AddRange && known:
		t.ranges[i].to = id.Forever
	case op.Kind == AddRange:
		t.ranges = slices.Insert(t.ranges, i, rangeLife{op.Rule.CIDR, id.Forever})
	case known:
		t.ranges[i].to = min(t.ranges[i].to, v)
		t.advanceRanges()
	}
}

func (t *Table) advanceRanges() {
	if len(t.ranges) > 0 {
		t.ranges = slices.DeleteFunc(t.ranges, func(r rangeLife) bool { return r.to <= t.floor })
	}
}

// InRange reports whether some version of the window has the address in a range. A nil table has none.
func (t *Table) InRange(a Addr) bool {
	return t != nil && slices.ContainsFunc(t.ranges, func(r rangeLife) bool { return r.Contains(a) })
}

func (k *FactKey) network(p Prefix) []byte {
	return append(be.AppendUint32(append(k[:0], factRange), uint32(p.Addr)), p.Bits)
}

func networkIn(key []byte) Prefix { return Prefix{Addr(be.Uint32(key[1:])), key[5]} }

// MeetsRange reports whether a network shares an address with one of the ranges.
func (f Facts) MeetsRange(network Prefix) bool {
	return !f.tree.ScanWhile([]byte{factRange}, nil, func(key, _ []byte) bool { return !networkIn(key).Overlaps(network) })
}

// AddrsIn visits the VMs' addresses in a network, in order, from one of them on, for as long as visit returns true.
func (f Facts) AddrsIn(network Prefix, first Addr, visit func(Addr) bool) {
	f.tree.ScanWhile([]byte{factVM}, new(FactKey).vm(first), func(key, _ []byte) bool {
		a := Addr(be.Uint32(key[1:]))
		return network.Contains(a) && visit(a)
	})
}

package policy

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sort"
)

// Networks is a set of prefixes, packed as the log, the state and the link all carry it. Nothing writes to one once it is made.
// They are in order of their addresses, and a network comes before those that it holds.
type Networks []byte

// networkSize is the bytes of one: its address, high byte first, and its length.
const networkSize = 5

// key orders prefixes as Networks does.
func (p Prefix) key() uint64 { return uint64(p.Addr)<<8 | uint64(p.Bits) }

func prefixOf(key uint64) Prefix { return Prefix{Addr(key >> 8), uint8(key)} }

// NetworksOf packs prefixes that are in any order, and may repeat. It sorts its argument.
func NetworksOf(prefixes ...Prefix) Networks {
	slices.SortFunc(prefixes, func(p, q Prefix) int { return cmp.Compare(p.key(), q.key()) })
	n := make(Networks, 0, networkSize*len(prefixes))
	for i, p := range prefixes {
		if i == 0 || p != prefixes[i-1] {
			n = n.with(p)
		}
	}
	return n
}

func (n Networks) with(p Prefix) Networks {
	return append(binary.BigEndian.AppendUint32(n, uint32(p.Addr)), p.Bits)
}

// Len is the number of prefixes.
func (n Networks) Len() int { return len(n) / networkSize }

// At returns the i-th.
func (n Networks) At(i int) Prefix {
	b := n[i*networkSize:][:networkSize]
	return Prefix{Addr(binary.BigEndian.Uint32(b)), b[4]}
}

// All yields them in order.
func (n Networks) All(yield func(Prefix) bool) {
	for i := 0; i < n.Len() && yield(n.At(i)); i++ {
	}
}

// Valid reports whether NetworksOf could have made the bytes, from prefixes with no host bits.
func (n Networks) Valid() bool {
	for i := range n.Len() {
		if p := n.At(i); p.Bits > 32 || p != p.Addr.Network(p.Bits) || i > 0 && n.At(i-1).key() >= p.key() {
			return false
		}
	}
	return len(n)%networkSize == 0
}

// Without returns the prefixes that the other set does not have, whatever addresses they share.
func (n Networks) Without(other Networks) (rest Networks) {
	j := 0
	for p := range n.All {
		for j < other.Len() && other.At(j).key() < p.key() {
			j++
		}
		if j == other.Len() || other.At(j) != p {
			rest = rest.with(p)
		}
	}
	return rest
}

// Union returns the prefixes of both sets.
func (n Networks) Union(other Networks) Networks {
	both, j := make(Networks, 0, len(n)+len(other)), 0
	for p := range n.All {
		for ; j < other.Len() && other.At(j).key() <= p.key(); j++ {
			if other.At(j) != p {
				both = both.with(other.At(j))
			}
		}
		both = both.with(p)
	}
	return append(both, other[j*networkSize:]...)
}

// Outermost leaves out the prefixes that lie within others, so that no address is in two.
func (n Networks) Outermost() Networks {
	outer := make(Networks, 0, len(n))
	for p := range n.All {
		if len(outer) == 0 || !outer.At(outer.Len()-1).Covers(p) {
			outer = outer.with(p)
		}
	}
	return outer
}

// Holding returns the narrowest prefix that holds the address.
func (n Networks) Holding(a Addr) (holder Prefix, held bool) {
	for bits := 32; bits >= 0; bits-- {
		p := a.Network(uint8(bits))
		if _, held = sort.Find(n.Len(), func(i int) int { return cmp.Compare(p.key(), n.At(i).key()) }); held {
			return p, true
		}
	}
	return Prefix{}, false
}

// Within reports whether each prefix lies within one of another set's.
func (n Networks) Within(other Networks) bool {
	j := 0
	for p := range n.All {
		for j < other.Len() && other.At(j).Last() < p.Addr {
			j++
		}
		if j == other.Len() || !other.At(j).Covers(p) {
			return false
		}
	}
	return true
}

// HeldByMoreThan returns a network that lies within more than so many of some sets, if there is one.
func HeldByMoreThan(most int, sets []Networks) (Prefix, bool) {
	var keys []uint64
	for _, set := range sets {
		for p := range set.Outermost().All {
			keys = append(keys, p.key())
		}
	}
	slices.Sort(keys)
	var around []Prefix // each holds the next
	for _, key := range keys {
		p := prefixOf(key)
		for len(around) > 0 && !around[len(around)-1].Covers(p) {
			around = around[:len(around)-1]
		}
		if around = append(around, p); len(around) > most {
			return p, true
		}
	}
	return Prefix{}, false
}

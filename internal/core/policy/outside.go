package policy

import (
	"math"
	"slices"
)

// PrivateBlocks are those of RFC 1918, and the shared address space of RFC 6598.
var PrivateBlocks = [...]Prefix{{10 << 24, 8}, {100<<24 | 64<<16, 10}, {172<<24 | 16<<16, 12}, {192<<24 | 168<<16, 16}}

// Outside says which addresses beyond the pools rules can reach. The private blocks are closed and the rest is open,
// unless the operator has said otherwise of a network. Of the networks that hold an address, the smallest decides.
type Outside struct {
	Opened []Prefix `cbor:"1,keyasint,omitempty"`
	Closed []Prefix `cbor:"2,keyasint,omitempty"`
	// Resolvers can be called on DNSPort even in a closed network, since guests are told to use them.
	Resolvers []Addr `cbor:"3,keyasint,omitempty"`
	// Reported covers the hosts' further addresses. Each address in it is a closed network of its own, unless the operator has opened exactly that.
	Reported Runs `cbor:"4,keyasint,omitempty"`
	// Delegation says which names under .internal those resolvers are asked for.
	Delegation Delegation `cbor:"1170,keyasint,omitzero"`
}

// MaxOutsideTTL is the highest TTL with which a VM's packet leaves its host for the outside. Routers only lower it, whatever they translate.
// It is more than any path across the Internet needs, and leaves 15 hops to a caller that starts from the usual 64.
const MaxOutsideTTL = 48

// DNSPort is for both UDP and TCP.
const DNSPort = 53

// Closes reports whether the address lies in a closed network.
func (o *Outside) Closes(a Addr) bool {
	closed := max(longestMatch(PrivateBlocks[:], a), longestMatch(o.Closed, a))
	if o.Reported.Contains(a) {
		closed = 32
	}
	return closed >= 0 && closed > longestMatch(o.Opened, a)
}

// longestMatch is the length of the longest prefix that holds the address, or -1.
func longestMatch(prefixes []Prefix, a Addr) int {
	bits := -1
	for _, p := range prefixes {
		if p.Contains(a) {
			bits = max(bits, int(p.Bits))
		}
	}
	return bits
}

func (o *Outside) resolves(a Addr, proto Proto, port uint16) bool {
	return port == DNSPort && (proto == UDP || proto == TCP) && slices.Contains(o.Resolvers, a)
}

// ClosedRanges visits the first and the last address of each run that Closes holds for, in order.
func (o *Outside) ClosedRanges(yield func(first, last Addr) bool) {
	var starts []Addr
	for _, p := range slices.Concat(PrivateBlocks[:], o.Opened, o.Closed) {
		starts = append(starts, p.Addr, p.Last()+1) // After the last address of all comes zero, which is a start anyway.
	}
	for _, r := range o.Reported {
		starts = append(starts, r.First, r.Last()+1)
	}
	slices.Sort(starts)
	starts = slices.Compact(starts)
	for i, first := range starts {
		last := Addr(math.MaxUint32)
		if i+1 < len(starts) {
			last = starts[i+1] - 1
		}
		if o.Closes(first) && !yield(first, last) {
			return
		}
	}
}

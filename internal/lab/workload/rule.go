package workload

import (
	"math/bits"
	"math/rand/v2"
	"slices"
)

// PoolBase is the first address of the range that pools are cut from, 10.0.0.0/8.
const PoolBase uint32 = 10 << 24

// IP protocol numbers. Any appears only in the rule that allows all egress.
const (
	Any uint8 = 0
	TCP uint8 = 6
	UDP uint8 = 17
)

// Rules name ports in this range and probes are sent from ports above it, so a
// reply is never also a first packet that some ingress rule allows.
const (
	firstPort = 1024
	lastPort  = 17407
)

// Rule allows Proto to ports Lo to Hi, from or to the group Peer or, when Peer
// is None, the CIDR Net/Bits.
type Rule struct {
	Egress bool
	Proto  uint8
	Bits   uint8
	Lo, Hi uint16
	Net    uint32
	Peer   GroupIx
}

type heldRule struct {
	Rule
	pinned  bool // the load never removes it
	busy    bool // a change in flight adds or removes it
	leaving bool // that change removes it
}

func (r *Rule) namesPeer(v *VM) bool {
	if r.Peer != None {
		return v.in(r.Peer)
	}
	return v.Addr&mask(r.Bits) == r.Net
}

func mask(prefixBits uint8) uint32 { return ^(^uint32(0) >> prefixBits) }

func (g *Group) find(r Rule) int {
	return slices.IndexFunc(g.rules, func(h heldRule) bool { return h.Rule == r })
}

// room counts rules that are on their way out too, since the cluster may see
// the changes in flight in any order.
func (g *Group) room(egress bool) int {
	n := MaxRules
	for i := range g.rules {
		if g.rules[i].Egress == egress {
			n--
		}
	}
	return n
}

func (w *World) drawFirstRules(rng *rand.Rand, g GroupIx) {
	group := &w.Groups[g]
	n := between(rng, w.Spec.Groups.Rules)
	if w.Tenants[group.Tenant].Large == g {
		self := w.drawRule(rng, g, false)
		self.Peer, self.Net, self.Bits = g, 0, 0
		group.rules = append(group.rules, heldRule{Rule: self, pinned: true})
	}
	for len(group.rules) < n {
		group.rules = append(group.rules, heldRule{Rule: w.drawRule(rng, g, false)})
	}
	if !group.restricted {
		group.rules = append(group.rules, heldRule{Rule: Rule{Egress: true, Peer: None}, pinned: true})
		return
	}
	for range len(group.rules) {
		group.rules = append(group.rules, heldRule{Rule: w.drawRule(rng, g, true)})
	}
}

// drawRule draws a rule that the group does not have. Ingress ranges are
// narrow, so that a rule is usually all that keeps its flows open. Egress
// ranges are wide, so that restricted groups still reach something.
func (w *World) drawRule(rng *rand.Rand, g GroupIx, egress bool) Rule {
	group := &w.Groups[g]
	tenant := &w.Tenants[group.Tenant]
	for {
		r := Rule{Egress: egress, Proto: drawProto(rng), Peer: None}
		r.spread(rng, between(rng, [2]int{firstPort, lastPort}))
		if rng.Float64() >= w.Spec.Groups.PeerGroupShare {
			r.Net, r.Bits = w.drawCIDR(rng, tenant)
		} else if i := rng.IntN(len(tenant.Groups) + 1); i == len(tenant.Groups) && tenant.Large != None {
			r.Peer = tenant.Large
		} else {
			r.Peer = pick(rng, tenant.Groups)
		}
		if group.find(r) < 0 {
			return r
		}
	}
}

func drawProto(rng *rand.Rand) uint8 {
	if rng.IntN(3) == 0 {
		return UDP
	}
	return TCP
}

// spread gives the rule a range of ports that holds port.
func (r *Rule) spread(rng *rand.Rand, port int) {
	reach := 1
	if r.Egress {
		reach = 6000
	} else if rng.IntN(2) == 0 {
		reach = 8
	}
	r.Lo = uint16(max(firstPort, port-rng.IntN(reach)))
	r.Hi = uint16(min(lastPort, port+rng.IntN(reach)))
}

// drawCIDR mostly draws blocks that also hold other tenants' addresses, which
// is what puts the wall between tenants to the test.
func (w *World) drawCIDR(rng *rand.Rand, t *Tenant) (net uint32, prefixBits uint8) {
	span := uint32(w.Spec.Tenants.VMs + w.Spec.SpareAddresses)
	anchor := PoolBase + rng.Uint32N(span)
	if len(t.VMs) > 0 {
		if addr := w.VMs[pick(rng, t.VMs)].Addr; addr != 0 {
			anchor = addr
		}
	}
	switch n := rng.IntN(10); {
	case n < 2:
		prefixBits = 0
	case n < 4:
		prefixBits = 8
	case n < 9:
		prefixBits = uint8(min(32, bits.LeadingZeros32(span)+1+rng.IntN(4)))
	default:
		prefixBits = 32
	}
	return anchor & mask(prefixBits), prefixBits
}

// drawOverlap draws a rule that the group does not have, and that shares
// some flows with old.
func (g *Group) drawOverlap(rng *rand.Rand, old Rule) (Rule, bool) {
	for range 32 {
		r := old
		r.spread(rng, between(rng, [2]int{int(old.Lo), int(old.Hi)}))
		if g.find(r) < 0 {
			return r, true
		}
	}
	return Rule{}, false
}

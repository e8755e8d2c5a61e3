package policy

import "slices"

// A floating address is public, also to the VMs of this cloud. Their packet to one makes two flights: out of its sender, and in
// from the outside. Each is judged at its own end alone, to which the other end is an outside peer.

// The two ranges of ports that hosts masquerade from. Package nat deals them out.
const (
	FirstSharedPort, LastSharedPort   = 1 << 14, 1<<15 - 1
	FirstPrivatePort, LastPrivatePort = 1<<16 - 1<<12, 1<<16 - 1
)

// InFloatingPool reports whether the address is one that tenants take as a floating address.
func (n *Network) InFloatingPool(a Addr) bool {
	return slices.ContainsFunc(n.Floating, func(p Prefix) bool { return p.Contains(a) })
}

// MayMasquerade reports whether this host may send to a peer from a NAT address.
// A host that did not yet know that address would take the packet for a stranger's, and let a rule for a network admit it.
func (n *Network) MayMasquerade(as, peer Addr) bool {
	return as == n.KnownNAT || !n.InFloatingPool(peer)
}

// Forged reports whether no packet from the outside can rightly have this source.
// toPublic says that it came to a floating or a NAT address, which are all that another VM can send to.
func (n *Network) Forged(src Addr, toPublic bool) bool {
	return n.InPool(src) && (!toPublic || !n.InFloatingPool(src))
}

// NeedsProof reports whether a packet between two addresses must show that a host has sent it. A masqueraded caller
// need not, since only a rule that admits anyone admits it.
func (n *Network) NeedsProof(src, dst Addr) bool {
	return n.InFloatingPool(src) && n.InFloatingPool(dst)
}

// IsNAT reports whether some host masquerades as the address.
func (f *Fleet) IsNAT(a Addr) bool { return f.masquerades.Get(uint32(a)) > 0 }

// Masquerades reports whether a flow from the outside can only be a masqueraded VM's. caller is its initiator's port, or its echo's identifier.
// Any other flow from a NAT address is the host's own, which no VM may answer.
func (f *Fleet) Masquerades(flow *Flow, caller uint16) bool {
	const echoRequest = 8
	named := flow.Proto == TCP || flow.Proto == UDP && f.hostPorts.Get(uint32(caller)) == 0 || flow.Proto == ICMP && flow.Port>>8 == echoRequest
	return named && (FirstSharedPort <= caller && caller <= LastSharedPort || FirstPrivatePort <= caller) && f.IsNAT(flow.From.Addr)
}

// AdmitsAnyone reports whether the rule's peer is 0.0.0.0/0. No other admits a masqueraded caller,
// whose address says nothing of it, and may well lie in a network that the tenant trusts.
func (r *Rule) AdmitsAnyone() bool { return r.Peer == 0 && r.CIDR.Bits == 0 }

package policy

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/flat"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Network is the part of the fleet's layout that is sent whole whenever it changes.
type Network struct {
	Pools       []Prefix `cbor:"1,keyasint,omitempty"`
	Controllers []Addr   `cbor:"2,keyasint,omitempty"`
	Secrets     Secrets  `cbor:"3,keyasint,omitzero"`
	Outside     Outside  `cbor:"5,keyasint,omitzero"`
	// Expected are the addresses from which hosts that have enrolled again are yet to join. Their routes still have the old ones.
	Expected []Addr `cbor:"6,keyasint,omitempty"`
	// Leaving are NAT addresses that their hosts have given up, and from which packets may still come.
	Leaving []Addr `cbor:"9,keyasint,omitempty"`
	// Floating are those of the pools that VMs call as they would the outside.
	Floating []Prefix `cbor:"7,keyasint,omitempty"`
	// KnownNAT differs from host to host, and is never stored. It is the host's NAT address once every other knows that, or else zero.
	KnownNAT Addr `cbor:"8,keyasint,omitempty"`
	// MTU is that of the network between hosts. Zero stands for DefaultMTU.
	MTU uint16 `cbor:"4,keyasint,omitempty"`
	// MovedAt is a version since which no host has changed its tunnel's or its NAT address.
	MovedAt id.Version `cbor:"1163,keyasint,omitempty"`
}

// The MTUs that the network between hosts may have, and what the tunnel's headers take of that.
const (
	MinMTU, DefaultMTU, MaxMTU = 1280, 1500, 9000
	TunnelOverhead             = 50
)

// GuestMTU is the longest packet that a VM may send.
func (n *Network) GuestMTU() int { return int(cmp.Or(n.MTU, DefaultMTU)) - TunnelOverhead }

// Route says where a host's tunnel listens. A zero Tunnel removes the host.
type Route struct {
	Host   id.Host
	Tunnel Endpoint
	// NAT is the address that the host masquerades as, or zero if that is its tunnel's. No VM may reach either:
	// two tenants could otherwise call each other's masquerading ports.
	NAT Addr
	// RestsFor is zero, unless that address was last another host's. It is then the Tag of the filter that took it over, which must let it rest first.
	// A filter of a later boot need not.
	RestsFor uint32
}

// Tag is a short name for the filter that has a token. It is never zero.
func Tag(token id.Token) uint32 { return uint32(token>>1) | 1<<31 }

// Fleet is what every host knows of the network, whatever its tenants.
type Fleet struct {
	Network
	tunnels  flat.Map[id.Host, Endpoint]
	natAddrs flat.Map[id.Host, Addr]
	// hostAddrs and hostPorts count the routes that have each address, and each port. masquerades counts those that masquerade as each address.
	hostAddrs, hostPorts, masquerades tally
}

// Tunnel returns where to send packets for a host's VMs.
func (f *Fleet) Tunnel(h id.Host) (Endpoint, bool) {
	e := f.tunnels.Get(h)
	return e, e != Endpoint{}
}

// InPool reports whether the address is one that VMs are given.
func (n *Network) InPool(a Addr) bool {
	return slices.ContainsFunc(n.Pools, func(p Prefix) bool { return p.Contains(a) })
}

// IsHosts reports whether some host's route has the address.
func (f *Fleet) IsHosts(a Addr) bool { return f.hostAddrs.Get(uint32(a)) > 0 }

// Reserved reports whether the address is a host's or a controller's, which no VM may reach.
func (f *Fleet) Reserved(a Addr) bool {
	return f.IsHosts(a) || slices.Contains(f.Controllers, a) || slices.Contains(f.Expected, a) || slices.Contains(f.Leaving, a)
}

// NotUnicastBlocks are "this network", loopback, link-local, and everything from multicast to broadcast.
var NotUnicastBlocks = [...]Prefix{{0, 8}, {127 << 24, 8}, {169<<24 | 254<<16, 16}, {224 << 24, 3}}

// Bars says what keeps every VM from this port of an address that is not a VM of its own tenant. It gives Allow if nothing does.
//
// A packet for the outside leaves from its host's address, and hosts have more addresses than their tunnels'.
// So on a tunnel's port, anywhere, it could pass for a host's own.
func (f *Fleet) Bars(a Addr, proto Proto, port uint16) Verdict {
	switch {
	case f.InPool(a) && !f.InFloatingPool(a):
		return Unbound
	case f.Reserved(a):
		return Reserved
	case slices.ContainsFunc(NotUnicastBlocks[:], func(p Prefix) bool { return p.Contains(a) }):
		return NotUnicast
	case proto == UDP && f.hostPorts.Get(uint32(port)) > 0:
		return TunnelPort
	case f.Outside.Closes(a) && !f.Outside.resolves(a, proto, port):
		return Closed
	}
	return Allow
}

// Judge denies the flows that no rule can allow, and gives Allow for the rest.
func (f *Fleet) Judge(flow Flow) Verdict {
	switch {
	case flow.Proto == ICMP && IsICMPError(uint8(flow.Port>>8)):
		return ICMPError
	case flow.Masqueraded:
	case flow.From.VM == 0:
		return f.Bars(flow.From.Addr, AnyProto, 0)
	case flow.To.VM == 0:
		return f.Bars(flow.To.Addr, flow.Proto, flow.Port)
	}
	return Allow
}

// Route adds, changes or removes a host.
func (f *Fleet) Route(r Route) {
	count := func(e Endpoint, nat Addr, by int32) {
		f.hostAddrs.add(uint32(e.Addr), by)
		f.hostPorts.add(uint32(e.Port), by)
		f.masquerades.add(uint32(cmp.Or(nat, e.Addr)), by)
		if nat != 0 {
			f.hostAddrs.add(uint32(nat), by)
		}
	}
	if old, ok := f.Tunnel(r.Host); ok {
		count(old, f.natAddrs.Get(r.Host), -1)
		f.tunnels.Remove(r.Host)
		f.natAddrs.Remove(r.Host)
	}
	if r.Tunnel != (Endpoint{}) {
		*f.tunnels.At(r.Host) = r.Tunnel
		if r.NAT != 0 {
			*f.natAddrs.At(r.Host) = r.NAT
		}
		count(r.Tunnel, r.NAT, 1)
	}
}

type tally struct{ flat.Map[uint32, int32] }

func (t *tally) add(key uint32, by int32) {
	n := t.At(key)
	*n += by
	if *n == 0 {
		t.Remove(key)
	}
}

package packet

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// MTU is a VM's on a network of 1,500 bytes, and MaxMTU is a VM's on the network with the longest frames.
const (
	MTU    = policy.DefaultMTU - policy.TunnelOverhead
	MaxMTU = policy.MaxMTU - policy.TunnelOverhead
)

// TunnelLen is the length of the VXLAN and inner Ethernet headers.
const TunnelLen = 8 + 14

const (
	vxlanHasVNI = 0x08000000
	etherIPv4   = 0x0800
)

// The marks, one of which is the first byte of the inner source MAC address. A packet with any other is dropped.
const (
	MarkInitiator = 0x22
	MarkReply     = 0x62
	MarkRelayed   = 0xa2
)

// Tunnel is the header of a packet between hosts. It is VXLAN: the network identifier is the tenant, and the
// inner MAC addresses are the VMs. On the wire the tenant and the sender, 64 bits together, are masked with a secret.
type Tunnel struct {
	Tenant   id.Tenant
	From, To id.VM
	// Reply says that the sender's host has the record of the packet's flow, and has judged it.
	Reply bool
	// Relayed says that the packet came from the outside, to the host of a moving VM on which its guest does not run. From is then zero.
	Relayed bool
}

// Masked returns the header as it is sent under a secret.
func (t Tunnel) Masked(s policy.Secret) Tunnel {
	t.Tenant, t.From = t.Tenant^id.Tenant(s>>id.VMBits), t.From^id.VM(s&(1<<id.VMBits-1))
	return t
}

// Mask returns the secret under which the header would stand for this sender. The receiver knows the sender from its
// bindings, and judges all 64 bits at once, so that no counter can tell a forger that a part of its guess was right.
func (t Tunnel) Mask(tenant id.Tenant, from id.VM) policy.Secret {
	return policy.Secret(t.Tenant^tenant)<<id.VMBits | policy.Secret(t.From^from)
}

// Append appends the header and the packet that it carries to dst.
func (t Tunnel) Append(dst, inner []byte) []byte {
	dst = be.AppendUint32(be.AppendUint32(dst, vxlanHasVNI), uint32(t.Tenant)<<8)
	to, from := t.To.MAC(), t.From.MAC()
	switch {
	case t.Relayed:
		from[0] = MarkRelayed
	case t.Reply:
		from[0] = MarkReply
	default:
		from[0] = MarkInitiator
	}
	dst = append(append(dst, to[:]...), from[:]...)
	return append(be.AppendUint16(dst, etherIPv4), inner...)
}

// ParseTunnel splits a datagram into its header and the packet that it carries.
func ParseTunnel(b []byte) (Tunnel, []byte, error) {
	if len(b) < TunnelLen || be.Uint32(b) != vxlanHasVNI || b[14] != MarkInitiator && b[14] != MarkReply && b[14] != MarkRelayed {
		return Tunnel{}, nil, ErrMalformed
	}
	if be.Uint16(b[20:]) != etherIPv4 {
		return Tunnel{}, nil, ErrNotIPv4
	}
	return Tunnel{
		Tenant:  id.Tenant(be.Uint32(b[4:]) >> 8),
		To:      id.VMFromMAC([6]byte(b[8:])),
		From:    id.VMFromMAC([6]byte(b[14:])),
		Reply:   b[14] == MarkReply,
		Relayed: b[14] == MarkRelayed,
	}, b[TunnelLen:], nil
}

package packet

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// MTU is the longest packet that fits, tunnelled, on a network of 1,500 bytes.
const MTU = 1450

// TunnelLen is the length of the VXLAN and inner Ethernet headers.
const TunnelLen = 8 + 14

const (
	vxlanHasVNI = 0x08000000
	etherIPv4   = 0x0800

	// Flags in the first byte of the inner source MAC address.
	flagReply = 0x04
	flagSure  = 0x08
	// flagByAddress comes from the kernel filter. Its record of a flow outlives
	// the peer, so it cannot be sure that the address has the same owner.
	flagByAddress = 0x10
)

// The marks, one of which is the first byte of the inner source MAC address. Any other is
// dropped, so no frame of release 0.2.3, whose hosts guessed, is believed.
const (
	MarkInitiator = 0x22
	MarkReply     = 0x62
)

// Tunnel is the header of a packet between hosts. It is plain VXLAN: the
// network identifier is the tenant, and the inner MAC addresses are the VMs.
type Tunnel struct {
	Tenant   id.Tenant
	From, To id.VM
	Role
}

// Role is what the sender's host says of the packet's place in its flow.
type Role struct {
	// Reply says that the packet goes from the responder to the initiator.
	Reply bool
	// Sure says that the sender's host saw the flow between these very VMs
	// open. Without it, Reply is a guess that the receiver's record overrules.
	Sure bool
}

// Append appends the header and the packet that it carries to dst.
func (t Tunnel) Append(dst, inner []byte) []byte {
	dst = be.AppendUint32(be.AppendUint32(dst, vxlanHasVNI), uint32(t.Tenant)<<8)
	to, from := t.To.MAC(), t.From.MAC()
	if t.Reply {
		from[0] |= flagReply
	}
	if t.Sure {
		from[0] |= flagSure
	}
	dst = append(append(dst, to[:]...), from[:]...)
	return append(be.AppendUint16(dst, etherIPv4), inner...)
}

// ParseTunnel splits a datagram into its header and the packet that it carries.
func ParseTunnel(b []byte) (Tunnel, []byte, error) {
	if len(b) < TunnelLen || be.Uint32(b) != vxlanHasVNI {
		return Tunnel{}, nil, ErrMalformed
	}
	if be.Uint16(b[20:]) != etherIPv4 {
		return Tunnel{}, nil, ErrNotIPv4
	}
	return Tunnel{
		Tenant: id.Tenant(be.Uint32(b[4:]) >> 8),
		To:     id.VMFromMAC([6]byte(b[8:])),
		From:   id.VMFromMAC([6]byte(b[14:])),
		Role:   Role{Reply: b[14]&flagReply != 0, Sure: b[14]&(flagSure|flagByAddress) == flagSure},
	}, b[TunnelLen:], nil
}

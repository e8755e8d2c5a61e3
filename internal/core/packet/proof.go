package packet

import (
	"encoding/binary"
	"slices"

	"github.com/dchest/siphash"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Rules trust a floating address, and anyone outside can write one as a source. So a packet from one floating address
// to another leaves its host within a UDP datagram between the same two, which begins with a proof that only hosts can make.

const (
	// ProofPort is both ports of that datagram.
	ProofPort = 7704
	// WrapperLen is what the datagram adds. It is less than the tunnel adds, so a VM's longest packet still fits.
	WrapperLen = ipLen + udpLen + proofLen

	// StartLen is as much of a packet as every router quotes. Of a wrapper, that shows nothing of the packet within.
	StartLen = ipLen + udpLen
	// WrapperIDSpread is the multiplier of the hash that gives a wrapper its identifier.
	WrapperIDSpread uint64 = 0x9e3779b97f4a7c15

	proofLen = 8
)

// QuotingTypes are those of the ICMP messages that quote a packet. They include two that no filter takes for errors.
var QuotingTypes = [...]uint8{Unreachable, 4, 5, 11, 12}

// Proof is SipHash-2-4 of the two addresses. Whoever reads one learns nothing of the secret, or of any other pair's.
func Proof(secret policy.Secret, src, dst policy.Addr) uint64 {
	return siphash.Hash(uint64(secret), 0, binary.LittleEndian.AppendUint64(nil, uint64(src)<<32|uint64(dst)))
}

// WrapperID is the IP identifier of the packet's wrapper. It stands for the flow, and a stranger can only guess it.
func (p *Packet) WrapperID(secret policy.Secret) uint16 {
	var ports [4]byte
	copy(ports[:], p.Bytes[ipLen:])
	return uint16((Proof(secret, p.Src, p.Dst) ^ uint64(p.Proto)<<32 ^ uint64(be.Uint32(ports[:]))) * WrapperIDSpread >> 48)
}

// Wrapped returns the datagram that carries the packet.
func (p *Packet) Wrapped(secret policy.Secret) []byte {
	wrapper := Header{Src: p.Src, Dst: p.Dst, Proto: UDP, IPID: p.WrapperID(secret), SrcPort: ProofPort, DstPort: ProofPort}
	return wrapper.Append(nil, append(be.AppendUint64(nil, Proof(secret, p.Src, p.Dst)), p.Bytes...))
}

// Unwrapped returns the packet within, if this one has the form of such a datagram.
func (p *Packet) Unwrapped() (inner Packet, ok bool) {
	if p.Proto != UDP || p.DstPort != ProofPort || len(p.Payload) < proofLen {
		return inner, false
	}
	inner, err := Parse(p.Payload[proofLen:])
	return inner, err == nil && inner.Src == p.Src && inner.Dst == p.Dst
}

// WithoutWrapper is for an observer of an uplink. It checks no proof, and returns any other packet as it is.
func WithoutWrapper(b []byte) []byte {
	if p, err := Parse(b); err == nil {
		if inner, ok := p.Unwrapped(); ok {
			return inner.Bytes
		}
	}
	return b
}

// Proves reports whether a datagram that can be Unwrapped was made under one of the secrets.
func (p *Packet) Proves(secrets *policy.Secrets) bool {
	under := func(s policy.Secret) bool {
		return secrets.Accepts(s) && Proof(s, p.Src, p.Dst) == be.Uint64(p.Payload)
	}
	return under(secrets.Send) || slices.ContainsFunc(secrets.Others[:], under)
}

// QuotedWrapper returns the header of what an ICMP message quotes, if that has a wrapper's port.
func (p *Packet) QuotedWrapper() (Header, bool) {
	if p.Proto != ICMP || !slices.Contains(QuotingTypes[:], p.Type) || len(p.Payload) < ipLen+udpLen {
		return Header{}, false
	}
	quoted := ipHeader(p.Payload)
	return quoted, quoted.Proto == UDP && be.Uint16(p.Payload[ipLen+2:]) == ProofPort
}

// AboutUnwrapped makes such a message one about the packet within. If it quotes too little of that, it may only tell the path's MTU,
// and comes to quote last: the start of the latest packet whose wrapper had the quoted identifier.
func (p *Packet) AboutUnwrapped(last [StartLen]byte) (Packet, bool) {
	const icmpLen, mtuAt = 8, 6
	quote, tooBig := last[:], p.Type == Unreachable && p.Code == TooBig
	if len(p.Payload) >= WrapperLen+StartLen {
		quote = p.Payload[WrapperLen:]
	} else if sent, quoted := ipHeader(quote), ipHeader(p.Payload); !tooBig || sent.Src != quoted.Src || sent.Dst != quoted.Dst {
		return Packet{}, false
	}
	b := slices.Concat(p.Bytes[:ipLen+icmpLen], quote)
	p.putIP(b, 0)
	message := b[ipLen:]
	if mtu := be.Uint16(message[mtuAt:]); tooBig && mtu > WrapperLen {
		be.PutUint16(message[mtuAt:], mtu-WrapperLen)
	}
	be.PutUint16(message[2:], 0)
	be.PutUint16(message[2:], checksum(0, message))
	about, err := Parse(b)
	return about, err == nil
}

package packet

import (
	"bytes"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The other protocols whose checksums cover the addresses. Both keep theirs where UDP does.
const (
	DCCP    = 33
	UDPLite = 136
)

// Offsets in an IP header.
const (
	ipSumAt = 10
	srcAt   = 12
	dstAt   = 16
)

// WithSrc returns a copy of the packet that has another source, and checksums to match.
// An ICMP error that quotes a packet to the old source then quotes one to the new.
func (p *Packet) WithSrc(a policy.Addr) Packet { return p.translate(srcAt, dstAt, a) }

// WithDst is WithSrc for the destination.
func (p *Packet) WithDst(a policy.Addr) Packet { return p.translate(dstAt, srcAt, a) }

func (p *Packet) translate(at, quotedAt int, a policy.Addr) Packet {
	b := bytes.Clone(p.Bytes)
	was, now, body := be.Uint32(b[at:]), uint32(a), b[ipLen:]
	setAddr(b, at, now)
	_, quotes := p.Quoted()
	switch {
	case p.Offset > 0:
	case p.Proto == TCP:
		amend(body[16:], was, now)
	case (p.Proto == DCCP || p.Proto == UDPLite || p.Proto == UDP) && len(body) >= udpLen:
		if p.Proto != UDP || be.Uint16(body[6:]) != 0 { // in UDP, zero means no checksum
			amend(body[6:], was, now)
			if be.Uint16(body[6:]) == 0 {
				be.PutUint16(body[6:], 0xffff)
			}
		}
	case quotes && be.Uint32(body[icmpLen+quotedAt:]) == was:
		setAddr(body[icmpLen:], quotedAt, now) // which leaves the sum of the quote as it was
	}
	out, _ := Parse(b) // it is as well formed as p
	return out
}

// WithSrcPort returns a copy of a whole packet of TCP, UDP or an echo, which has another source port or identifier.
// In an ICMP error it changes the destination port of the packet that is quoted.
func (p *Packet) WithSrcPort(port uint16) Packet { return p.withPort(0, 2, port) }

// WithDstPort is WithSrcPort for the other end.
func (p *Packet) WithDstPort(port uint16) Packet { return p.withPort(2, 0, port) }

func (p *Packet) withPort(at, quotedAt int, port uint16) Packet {
	const echoIDAt = 4
	b := bytes.Clone(p.Bytes)
	body, start, proto := b[ipLen:], 0, p.Proto
	if quoted, ok := p.Quoted(); ok {
		start, proto, at = icmpLen+ipLen, quoted.Proto, quotedAt
	}
	if proto == ICMP {
		at = echoIDAt
	}
	field, sum := body[start+at:], body[map[uint8]int{TCP: 16, UDP: 6, ICMP: 2}[p.Proto]:]
	if p.Proto != UDP || be.Uint16(sum) != 0 { // In UDP, zero means no checksum.
		amend(sum, uint32(be.Uint16(field)), uint32(port))
		if p.Proto == UDP && be.Uint16(sum) == 0 {
			be.PutUint16(sum, 0xffff)
		}
	}
	be.PutUint16(field, port)
	out, _ := Parse(b) // It is as well formed as p.
	return out
}

// Start returns the packet, with its ports or its ICMP type filled in if it is a first fragment.
func (p *Packet) Start() Packet {
	start := *p
	if p.More && p.Offset == 0 {
		start.readTransport(p.Payload)
	}
	return start
}

func setAddr(ip []byte, at int, a uint32) {
	amend(ip[ipSumAt:], be.Uint32(ip[at:]), a)
	be.PutUint32(ip[at:], a)
}

// amend updates a checksum for one changed word, as in RFC 1624. A checksum that was wrong stays wrong.
func amend(sum []byte, was, now uint32) {
	be.PutUint16(sum, checksum(uint32(^be.Uint16(sum))+^was>>16+^was&0xffff+now>>16+now&0xffff, nil))
}

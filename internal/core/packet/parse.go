// Package packet reads and writes the packets that VMs send, and the tunnel
// that carries them between hosts. Its input is hostile. Parsing allocates
// nothing, and building appends to the caller's buffer.
package packet

import (
	"encoding/binary"
	"errors"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// IP protocol numbers.
const (
	ICMP = 1
	TCP  = 6
	UDP  = 17
)

// TCP flags.
const (
	FIN = 0x01
	SYN = 0x02
	RST = 0x04
	ACK = 0x10
)

// ICMP types.
const (
	EchoReply   = 0
	Unreachable = 3
	EchoRequest = 8
)

// TooBig is the code of Unreachable that means "fragmentation needed".
const TooBig = 4

// MaxLen is the length of the longest IPv4 datagram.
const MaxLen = 65535

const (
	ipLen   = 20
	tcpLen  = 20
	udpLen  = 8
	icmpLen = 8
	// quoteLen is how much of a transport header an ICMP error must quote.
	quoteLen = 8

	moreFragments = 0x2000
	offsetMask    = 0x1fff
)

// Reasons for which Parse refuses a packet.
var (
	ErrNotIPv4   = errors.New("not an IPv4 packet")
	ErrMalformed = errors.New("malformed packet")
)

var be = binary.BigEndian

// Header is what a filter reads from a packet.
type Header struct {
	Src, Dst policy.Addr
	Proto    uint8
	// IPID names the datagram that a fragment belongs to.
	IPID uint16

	// The rest is zero in a fragment, and for other protocols.
	SrcPort, DstPort uint16 // TCP, UDP
	Flags            uint8  // TCP
	Seq, Ack         uint32 // TCP
	Type, Code       uint8  // ICMP
	EchoID           uint16 // ICMP echo
}

// Packet is a parsed IPv4 packet. Its slices point into the parsed bytes.
type Packet struct {
	Header
	// Bytes is the whole packet, without any padding that followed it.
	Bytes []byte
	// Payload follows the transport header or, in a fragment, the IP header.
	Payload []byte
	// Offset is a fragment's place in its datagram's payload, in bytes.
	Offset int
	// More is set in every fragment but the last.
	More bool
}

// Parse checks an IPv4 packet's structure and header checksum. Transport
// checksums are left to the receiving VM.
//
// IP options are refused: a source route would make the destination that was
// judged differ from the one reached.
func Parse(b []byte) (Packet, error) {
	if len(b) == 0 || b[0]>>4 != 4 {
		return Packet{}, ErrNotIPv4
	}
	if len(b) < ipLen || b[0]&0x0f != ipLen/4 || checksum(0, b[:ipLen]) != 0 {
		return Packet{}, ErrMalformed
	}
	total := int(be.Uint16(b[2:]))
	if total < ipLen || total > len(b) {
		return Packet{}, ErrMalformed
	}
	fragment := be.Uint16(b[6:])
	p := Packet{
		Header:  ipHeader(b),
		Bytes:   b[:total],
		Payload: b[ipLen:total],
		Offset:  int(fragment&offsetMask) * 8,
		More:    fragment&moreFragments != 0,
	}
	if p.IsFragment() {
		n := len(p.Payload)
		if n == 0 || p.More && n%8 != 0 || ipLen+p.Offset+n > MaxLen {
			return Packet{}, ErrMalformed
		}
		if p.Offset == 0 && !showsFlow(p.Proto, p.Payload) {
			return Packet{}, ErrMalformed
		}
		return p, nil
	}
	n, ok := transportLen(p.Proto, p.Payload)
	if !ok {
		return Packet{}, ErrMalformed
	}
	p.readTransport(p.Payload)
	if p.Proto == TCP {
		p.Seq, p.Ack, p.Flags = be.Uint32(p.Payload[4:]), be.Uint32(p.Payload[8:]), p.Payload[13]
	}
	p.Payload = p.Payload[n:]
	return p, nil
}

// IsFragment reports whether p is only a part of a datagram.
func (p *Packet) IsFragment() bool { return p.More || p.Offset != 0 }

// IsICMPError reports whether the packet is about another packet.
func (h *Header) IsICMPError() bool { return h.Proto == ICMP && policy.IsICMPError(h.Type) }

// Quoted returns the header of the packet that an ICMP error is about. It
// reports false for any other packet.
func (p *Packet) Quoted() (Header, bool) {
	if !p.IsICMPError() {
		return Header{}, false
	}
	b := p.Payload
	if len(b) < ipLen+quoteLen || b[0] != 0x40|ipLen/4 || be.Uint16(b[6:])&offsetMask != 0 {
		return Header{}, false
	}
	h := ipHeader(b)
	h.readTransport(b[ipLen:])
	return h, true
}

func ipHeader(b []byte) Header {
	return Header{
		Src:   policy.Addr(be.Uint32(b[12:])),
		Dst:   policy.Addr(be.Uint32(b[16:])),
		Proto: b[9],
		IPID:  be.Uint16(b[4:]),
	}
}

// transportLen returns the length of the transport header that starts b.
func transportLen(proto uint8, b []byte) (n int, ok bool) {
	switch proto {
	case TCP:
		if len(b) < tcpLen {
			return 0, false
		}
		n = int(b[12]>>4) * 4
		return n, tcpLen <= n && n <= len(b)
	case UDP:
		return udpLen, len(b) >= udpLen && int(be.Uint16(b[4:])) == len(b)
	case ICMP:
		return icmpLen, len(b) >= icmpLen
	default:
		return 0, true
	}
}

// showsFlow reports whether a first fragment, of at least 8 bytes, can be judged without the rest.
func showsFlow(proto uint8, b []byte) bool {
	_, whole := transportLen(proto, b)
	return (whole || proto != TCP) && (proto != ICMP || !policy.IsICMPError(b[0]))
}

// readTransport reads no further than quoteLen.
func (h *Header) readTransport(b []byte) {
	switch h.Proto {
	case TCP, UDP:
		h.SrcPort, h.DstPort = be.Uint16(b), be.Uint16(b[2:])
	case ICMP:
		h.Type, h.Code = b[0], b[1]
		if h.Type == EchoRequest || h.Type == EchoReply {
			h.EchoID = be.Uint16(b[4:])
		}
	}
}

// checksum is the Internet checksum of b, begun from a partial sum. It is zero
// over bytes that hold their own correct checksum.
func checksum(sum uint32, b []byte) uint16 {
	for ; len(b) >= 2; b = b[2:] {
		sum += uint32(be.Uint16(b))
	}
	if len(b) == 1 {
		sum += uint32(b[0]) << 8
	}
	for sum > 0xffff {
		sum = sum&0xffff + sum>>16
	}
	return ^uint16(sum)
}

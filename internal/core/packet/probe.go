package packet

import "bytes"

// ProbeMagic starts a probe's payload. Its last byte is the format's version.
const ProbeMagic = "palisade\x01"

// probeLen covers the magic, the tag and the answer flag.
const probeLen = len(ProbeMagic) + 8 + 1

// Probe is a tagged packet, which can be recognised wherever it is delivered
// or dropped.
type Probe struct {
	Header
	Tag uint64
	// Answer marks the response to the probe that has the same tag.
	Answer bool
}

// Append appends the probe's packet to dst.
func (p Probe) Append(dst []byte) []byte {
	var payload [probeLen]byte
	n := copy(payload[:], ProbeMagic)
	be.PutUint64(payload[n:], p.Tag)
	if p.Answer {
		payload[n+8] = 1
	}
	return p.Header.Append(dst, payload[:])
}

// Answered returns the response to p: a SYN is answered by a SYN-ACK, other TCP
// by an ACK, and an echo request by an echo reply.
func (p Probe) Answered() Probe {
	p.Answer = true
	p.Src, p.Dst = p.Dst, p.Src
	p.SrcPort, p.DstPort = p.DstPort, p.SrcPort
	switch {
	case p.Proto == TCP:
		p.Seq, p.Ack = p.Ack, p.Seq+uint32(probeLen)
		if p.Flags&SYN != 0 {
			p.Ack++
		}
		if p.Flags&(SYN|ACK) != SYN {
			p.Flags = 0
		}
		p.Flags |= ACK
	case p.Proto == ICMP && p.Type == EchoRequest:
		p.Type = EchoReply
	}
	return p
}

// ParseProbe reports false if b is not a probe.
func ParseProbe(b []byte) (Probe, bool) {
	p, err := Parse(b)
	if err != nil || p.IsFragment() {
		return Probe{}, false
	}
	rest, ok := bytes.CutPrefix(p.Payload, []byte(ProbeMagic))
	if !ok || len(p.Payload) < probeLen {
		return Probe{}, false
	}
	return Probe{Header: p.Header, Tag: be.Uint64(rest), Answer: rest[8] != 0}, true
}

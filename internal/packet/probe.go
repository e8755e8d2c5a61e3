package packet

import "bytes"

// probeMagic starts a probe's payload. Its last byte is the format's version.
const probeMagic = "palisade\x01"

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
	var payload [len(probeMagic) + 9]byte
	n := copy(payload[:], probeMagic)
	be.PutUint64(payload[n:], p.Tag)
	if p.Answer {
		payload[n+8] = 1
	}
	return p.Header.Append(dst, payload[:])
}

// Answered returns the response to p.
func (p Probe) Answered() Probe {
	return Probe{Header: p.Reversed(), Tag: p.Tag, Answer: true}
}

// ParseProbe reports false if b is not a probe.
func ParseProbe(b []byte) (Probe, bool) {
	p, err := Parse(b)
	if err != nil || p.IsFragment() {
		return Probe{}, false
	}
	rest, ok := bytes.CutPrefix(p.Payload, []byte(probeMagic))
	if !ok || len(rest) != 9 {
		return Probe{}, false
	}
	return Probe{Header: p.Header, Tag: be.Uint64(rest), Answer: rest[8] != 0}, true
}

package state

import "slices"

// SteadyClock names a clock that never steps: one controller's, in one boot. Zero is none.
type SteadyClock uint64

// SteadyReading can be compared only with another of the same Clock.
type SteadyReading struct {
	Clock SteadyClock `cbor:"1,keyasint,omitempty"`
	MS    int64       `cbor:"2,keyasint,omitempty"`
}

func (r *SteadyReading) pack(p *packer) {
	packWord(p, &r.Clock)
	packNumber(p, &r.MS)
}

// header is what comes before a command that has this reading.
func (r SteadyReading) header() []byte {
	if r.Clock == 0 {
		return nil
	}
	p := packer{bytes: append(make([]byte, 0, 24), stampedCommand)}
	r.pack(&p)
	return p.bytes
}

// Stamp gives a proposed command its At and Steady, without decoding what it asks for. One that has no At stays as it is.
func Stamp(data []byte, at Time, steady SteadyReading) []byte {
	var stamp, rest []byte
	var start int
	switch {
	case len(data) > 0 && data[0] == packedCommand:
		var c Command
		p := unpacker(data[1:])
		packNumber(p, &c.Request.After)
		packWord(p, &c.Request.Nonce)
		start = len(data) - len(p.bytes)
		packNumber(p, &c.At)
		if p.damaged {
			return data
		}
		var out packer
		packNumber(&out, &at)
		stamp, rest = out.bytes, p.bytes
	case len(data) > 1 && data[0] == cborCommand:
		// A command has too few fields for its map's head to be over a byte. Only Request comes before At.
		var key int
		rest, _ = decoding.UnmarshalFirst(data[2:], &key)
		if key == 1 {
			rest, _ = decoding.UnmarshalFirst(rest, new(RequestID))
			rest, _ = decoding.UnmarshalFirst(rest, &key)
		}
		start = len(data) - len(rest)
		if key != 2 {
			return data
		}
		var was Time
		var err error
		if rest, err = decoding.UnmarshalFirst(rest, &was); err != nil {
			return data
		}
		stamp = marshal(at)
	default:
		return data
	}
	return slices.Concat(steady.header(), data[:start], stamp, rest)
}

package state

import "slices"

// Stamp returns an encoded command with another At, without decoding what it asks for. One that has no At stays as it is.
func Stamp(data []byte, at Time) []byte {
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
		if p.damaged || c.At == at {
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
		if rest, err = decoding.UnmarshalFirst(rest, &was); err != nil || was == at {
			return data
		}
		stamp = marshal(at)
	default:
		return data
	}
	return slices.Concat(data[:start], stamp, rest)
}

package apply

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// Stamp gives a proposed command its At and Steady, without decoding what it asks for. One that has no At stays as it is.
func Stamp(data []byte, at model.Time, steady model.SteadyReading) []byte {
	var stamp, rest []byte
	var start int
	switch {
	case len(data) > 0 && data[0] == model.PackedCommand:
		var c Command
		p := model.Unpacker(data[1:])
		model.PackNumber(p, &c.Request.After)
		model.PackWord(p, &c.Request.Nonce)
		start = len(data) - len(p.Bytes)
		model.PackNumber(p, &c.At)
		if p.Damaged {
			return data
		}
		var out model.Packer
		model.PackNumber(&out, &at)
		stamp, rest = out.Bytes, p.Bytes
	case len(data) > 1 && data[0] == model.CBORCommand:
		// A command has too few fields for its map's head to be over a byte. Only Request comes before At.
		var key int
		rest, _ = model.Decoding.UnmarshalFirst(data[2:], &key)
		if key == 1 {
			rest, _ = model.Decoding.UnmarshalFirst(rest, new(model.RequestID))
			rest, _ = model.Decoding.UnmarshalFirst(rest, &key)
		}
		start = len(data) - len(rest)
		if key != 2 {
			return data
		}
		var was model.Time
		var err error
		if rest, err = model.Decoding.UnmarshalFirst(rest, &was); err != nil {
			return data
		}
		stamp = model.Marshal(at)
	default:
		return data
	}
	return slices.Concat(steady.Header(), data[:start], stamp, rest)
}

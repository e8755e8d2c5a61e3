package model

import "encoding/binary"

//go:generate go run github.com/palisade-cloud/palisade/internal/lab/packgen VM Group Made

// Receipts and requests are packed by hand: their fields in a fixed order, with no tags.
// That is several times faster than CBOR, and makes no garbage. Each pack method serves for both
// writing and reading, so the two cannot differ. The order of its calls is the stored format.

// Packer appends to bytes or, if reading, takes from them.
type Packer struct {
	Bytes   []byte
	Reading bool
	Damaged bool
}

func Unpacker(b []byte) *Packer { return &Packer{Bytes: b, Reading: true} }

// Take returns the next n bytes, or none if there are too few.
func (p *Packer) Take(n int) (taken []byte) {
	if n < 0 || n > len(p.Bytes) {
		p.Bytes, p.Damaged = nil, true
		return nil
	}
	taken, p.Bytes = p.Bytes[:n], p.Bytes[n:]
	return taken
}

func PackNumber[N ~uint8 | ~uint16 | ~uint32 | ~uint64 | ~int | ~int64](p *Packer, n *N) {
	if !p.Reading {
		p.Bytes = binary.AppendUvarint(p.Bytes, uint64(*n))
	} else if value, size := binary.Uvarint(p.Bytes); size > 0 {
		*n, p.Bytes = N(value), p.Bytes[size:]
	} else {
		p.Take(-1)
	}
}

// PackWord always takes eight bytes.
func PackWord[N ~uint64 | ~int64](p *Packer, n *N) {
	if !p.Reading {
		p.Bytes = binary.LittleEndian.AppendUint64(p.Bytes, uint64(*n))
	} else if b := p.Take(8); b != nil {
		*n = N(binary.LittleEndian.Uint64(b))
	}
}

// Length packs a count of things that each take at least a byte.
func (p *Packer) Length(n int) int {
	PackNumber(p, &n)
	if p.Reading && (n < 0 || n > len(p.Bytes)) {
		p.Take(-1)
		return 0
	}
	return n
}

// Fixed packs an array.
func (p *Packer) Fixed(b []byte) {
	if p.Reading {
		copy(b, p.Take(len(b)))
	} else {
		p.Bytes = append(p.Bytes, b...)
	}
}

func PackText[S ~string](p *Packer, s *S) {
	if n := p.Length(len(*s)); p.Reading {
		*s = S(p.Take(n))
	} else {
		p.Bytes = append(p.Bytes, *s...)
	}
}

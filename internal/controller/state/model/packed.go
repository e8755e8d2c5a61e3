package model

import (
	"encoding/binary"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

//go:generate go run github.com/palisade-cloud/palisade/internal/lab/packgen VM Group

// Commands and receipts are packed by hand: their fields in a fixed order, with no tags.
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

func (p *Packer) Flag(b *bool) {
	n := CountTrue(*b)
	PackNumber(p, &n)
	if p.Reading {
		*b = n != 0
	}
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

// PackList packs a list's length, and returns the list for the caller to pack its items.
func PackList[T any](p *Packer, list *[]T) []T {
	if n := p.Length(len(*list)); p.Reading && n > 0 {
		*list = make([]T, n)
	}
	return *list
}

func (p *Packer) rule(r *policy.Rule) {
	PackNumber(p, &r.Direction)
	PackNumber(p, &r.Proto)
	PackNumber(p, &r.Lo)
	PackNumber(p, &r.Hi)
	PackNumber(p, &r.Peer)
	PackNumber(p, &r.CIDR.Addr)
	PackNumber(p, &r.CIDR.Bits)
}

// PackOptional packs whether there is a value, and reports that for the caller to pack it.
func PackOptional[T any](p *Packer, v **T) bool {
	there := *v != nil
	p.Flag(&there)
	if there && p.Reading {
		*v = new(T)
	}
	return there
}

func (p *Packer) Advances(list *[]rollout.Advance) {
	for i := range PackList(p, list) {
		a := &(*list)[i]
		PackNumber(p, &a.Tenant)
		PackNumber(p, &a.Cleared)
		PackNumber(p, &a.Opened)
	}
}

func (r *GroupRef) Pack(p *Packer) {
	PackNumber(p, &r.ID)
	PackText(p, &r.Name)
}

func (r *RuleSpec) Pack(p *Packer) {
	p.rule(&r.Rule)
	PackText(p, &r.PeerName)
	if PackOptional(p, &r.Description) {
		PackText(p, r.Description)
	}
}

package packet

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
)

// maxPieces bounds the fragments of one datagram. The longest datagram takes
// 119 at the smallest MTU that IPv4 hosts use in practice, 576.
const maxPieces = 128

// ErrBadFragment means that a datagram's fragments overlap, contradict each
// other or are too many. The whole datagram must be discarded: a filter and a
// guest might otherwise read different headers from it.
var ErrBadFragment = errors.New("overlapping or inconsistent fragments")

// AppendFragment appends to dst the fragment of p that carries bytes from..to
// of its IP payload. from must be a multiple of 8.
func (p *Packet) AppendFragment(dst []byte, from, to int) []byte {
	body := p.Bytes[ipLen:]
	fragment := uint16(from / 8)
	if to < len(body) {
		fragment |= moreFragments
	}
	start := len(dst)
	dst = append(append(dst, p.Bytes[:ipLen]...), body[from:to]...)
	p.putIP(dst[start:], fragment)
	return dst
}

// Split returns p, a whole datagram, as fragments of at most mtu bytes.
func (p *Packet) Split(mtu int) [][]byte {
	var out [][]byte
	size, step := len(p.Bytes)-ipLen, (mtu-ipLen)&^7
	for from := 0; from < size; from += step {
		out = append(out, p.AppendFragment(nil, from, min(from+step, size)))
	}
	return out
}

// Reassembly collects the fragments of one datagram. Its zero value is ready.
type Reassembly struct {
	pieces []piece // ordered by offset, disjoint
	held   int     // bytes in pieces
	size   int     // of the IP payload; zero until the last fragment has come
}

type piece struct {
	offset int
	data   []byte
}

func (p piece) end() int { return p.offset + len(p.data) }

// Add takes a fragment, and returns the datagram once it is whole. An exact
// duplicate is ignored.
func (r *Reassembly) Add(p *Packet) ([]byte, error) {
	next := piece{p.Offset, p.Payload}
	i, found := slices.BinarySearchFunc(r.pieces, next.offset, func(p piece, offset int) int {
		return cmp.Compare(p.offset, offset)
	})
	if found && bytes.Equal(r.pieces[i].data, next.data) {
		return nil, nil
	}
	overlaps := i > 0 && r.pieces[i-1].end() > next.offset || i < len(r.pieces) && next.end() > r.pieces[i].offset
	pastEnd := r.size != 0 && next.end() > r.size || !p.More && (r.size != 0 || i < len(r.pieces))
	if overlaps || pastEnd || len(r.pieces) == maxPieces {
		return nil, ErrBadFragment
	}
	next.data = bytes.Clone(next.data)
	r.pieces = slices.Insert(r.pieces, i, next)
	r.held += len(next.data)
	if !p.More {
		r.size = next.end()
	}
	if r.held != r.size {
		return nil, nil
	}
	whole := make([]byte, ipLen, ipLen+r.size)
	for _, piece := range r.pieces {
		whole = append(whole, piece.data...)
	}
	p.putIP(whole, 0)
	return whole, nil
}

// Package pack is what generated codecs call. lab/packgen writes those, and describes their format.
package pack

import (
	"encoding/binary"
	"errors"
	"unsafe"
)

// ErrDamaged says that some bytes are not a record of the kind that was expected.
var ErrDamaged = errors.New("a packed record is damaged")

// AppendNumber takes one byte for each seven bits.
func AppendNumber(b []byte, n uint64) []byte { return binary.AppendUvarint(b, n) }

// AppendText appends a text or some bytes, after their length.
func AppendText[T ~string | ~[]byte](b []byte, text T) []byte {
	return append(AppendNumber(b, uint64(len(text))), text...)
}

// Bit is a mask with one bit, or with none.
func Bit(set bool, position int) uint64 {
	if set {
		return 1 << position
	}
	return 0
}

// Reader takes values from the front of some bytes. Once it has met damage, it gives only zeros.
type Reader struct {
	bytes   []byte
	at      int
	damaged bool
	// Texts of at least shareFrom bytes are not copied, unless that is zero.
	shareFrom int
}

// NewReader copies all that it returns.
func NewReader(b []byte) Reader { return Reader{bytes: b} }

// NewSharingReader is for bytes that never change. It does not copy the texts of at least some length, so each of those keeps all the bytes in memory.
func NewSharingReader(b []byte, least int) Reader { return Reader{bytes: b, shareFrom: least} }

// Fail marks the bytes as damaged.
func (r *Reader) Fail() { r.at, r.damaged = len(r.bytes), true }

// More reports whether any bytes are left.
func (r *Reader) More() bool { return r.at < len(r.bytes) }

// End fails unless the bytes have all been read, and were sound.
func (r *Reader) End() error {
	if r.damaged || r.More() {
		return ErrDamaged
	}
	return nil
}

// Number reads what AppendNumber wrote.
func (r *Reader) Number() (n uint64) {
	for i, shift := r.at, uint(0); i < len(r.bytes) && shift < 64; i, shift = i+1, shift+7 {
		b := r.bytes[i]
		if n |= uint64(b&0x7f) << shift; b < 0x80 {
			r.at = i + 1
			return n
		}
	}
	r.Fail()
	return 0
}

// Mask reads a number that has a bit for each of so many fields.
func (r *Reader) Mask(fields int) uint64 {
	mask := r.Number()
	if mask>>fields != 0 {
		r.Fail()
		return 0
	}
	return mask
}

// Count reads the length of a list whose items each take at least so many bytes.
func (r *Reader) Count(least int) int {
	n := r.Number()
	if left := uint64(len(r.bytes) - r.at); n > left || n*uint64(least) > left {
		r.Fail()
		return 0
	}
	return int(n)
}

// Take returns the next n bytes where they are, or none if there are too few.
func (r *Reader) Take(n int) []byte {
	if n > len(r.bytes)-r.at {
		r.Fail()
		return nil
	}
	r.at += n
	return r.bytes[r.at-n : r.at : r.at]
}

// Rest is Take for all that is left.
func (r *Reader) Rest() []byte { return r.Take(len(r.bytes) - r.at) }

// Bytes is Text, and leaves the bytes where they are.
func (r *Reader) Bytes() []byte { return r.Take(r.Count(1)) }

// Text reads what AppendText wrote.
func (r *Reader) Text() string {
	b := r.Bytes()
	if r.shareFrom > 0 && len(b) >= r.shareFrom {
		return unsafe.String(&b[0], len(b))
	}
	return string(b)
}

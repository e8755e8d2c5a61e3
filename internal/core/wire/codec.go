package wire

import (
	"encoding/binary"
	"errors"
	"math"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// What travels in every round is packed by hand. The rest is CBOR, so that a later release can add fields.

// ErrMalformed reports bytes that no encoder of this package wrote.
var ErrMalformed = errors.New("a malformed message")

// The options are valid. A driver's errors quote other programs, so text need not be UTF-8.
var decoding, _ = cbor.DecOptions{UTF8: cbor.UTF8DecodeInvalid, MaxArrayElements: math.MaxInt32}.DecMode()

// Marshal encodes plain data, which cannot fail.
func Marshal(v any) []byte {
	b, _ := cbor.Marshal(v)
	return b
}

// Unmarshal reads what Marshal wrote.
func Unmarshal(b []byte, v any) error { return decoding.Unmarshal(b, v) }

// reader takes fields off the front of a message. Once one is cut short, all read as zero and err says so.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.rest, r.bad = nil, true
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) fixed(size uint64) uint64 {
	var b [8]byte
	copy(b[:], r.take(size))
	return le.Uint64(b[:])
}

func (r *reader) varint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.rest, r.bad = nil, true
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

func (r *reader) bytes() []byte { return r.take(r.varint()) }

func (r *reader) endpoint() policy.Endpoint {
	return policy.Endpoint{Addr: policy.Addr(r.fixed(4)), Port: uint16(r.fixed(2))}
}

func (r *reader) err() error {
	if r.bad {
		return ErrMalformed
	}
	return nil
}

func appendBytes(b, field []byte) []byte {
	return append(binary.AppendUvarint(b, uint64(len(field))), field...)
}

func appendEndpoint(b []byte, e policy.Endpoint) []byte {
	return le.AppendUint16(le.AppendUint32(b, uint32(e.Addr)), e.Port)
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

// appendOptional writes a part that is seldom there.
func appendOptional[T any](b []byte, part *T) []byte {
	if part == nil {
		return append(b, 0)
	}
	return appendBytes(b, Marshal(part))
}

func readOptional[T any](r *reader) *T {
	b := r.bytes()
	if len(b) == 0 {
		return nil
	}
	part := new(T)
	r.bad = r.bad || Unmarshal(b, part) != nil
	return part
}

package nft

import (
	"encoding/binary"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// Step is a test or an action. A rule runs its steps in order, and stops at a test or a lookup that fails.
type Step []byte

func step(name string, data attrs) Step {
	return Step(attrs{}.nest(unix.NFTA_LIST_ELEM, attrs{}.string(unix.NFTA_EXPR_NAME, name).nest(unix.NFTA_EXPR_DATA, data)))
}

// Value is something that a rule can read.
type Value struct {
	size int
	// load puts the value in the registers from reg on, and may overwrite those after it.
	load  func(reg uint32) Step
	store Step // writes it from the first register; nil if it cannot be written
}

const first = unix.NFT_REG32_00

// U32 encodes a mark, or any other number that the kernel keeps in its own byte order.
func U32(n uint32) []byte { return binary.NativeEndian.AppendUint32(nil, n) }

// Const is a constant.
func Const(b []byte) Value {
	return Value{size: len(b), load: func(reg uint32) Step {
		return step("immediate", attrs{}.u32(unix.NFTA_IMMEDIATE_DREG, reg).data(unix.NFTA_IMMEDIATE_DATA, b))
	}}
}

// Random is a number below n.
func Random(n uint32) Value {
	return Value{size: 4, load: func(reg uint32) Step {
		return step("numgen", attrs{}.u32(unix.NFTA_NG_DREG, reg).u32(unix.NFTA_NG_MODULUS, n).u32(unix.NFTA_NG_TYPE, unix.NFT_NG_RANDOM))
	}}
}

// Meta is one of a packet's NFT_META_* properties.
func Meta(key uint32, size int) Value {
	name := attrs{}.u32(unix.NFTA_META_KEY, key)
	return Value{
		size:  size,
		load:  func(reg uint32) Step { return step("meta", slices.Clone(name).u32(unix.NFTA_META_DREG, reg)) },
		store: step("meta", slices.Clone(name).u32(unix.NFTA_META_SREG, first)),
	}
}

// Original and Reply are the directions of a tracked flow.
const (
	Original byte = 0
	Reply    byte = 1
)

// CT is one of the NFT_CT_* properties of a packet's flow, in at most one direction.
func CT(key uint32, size int, direction ...byte) Value {
	name := attrs{}.u32(unix.NFTA_CT_KEY, key)
	if len(direction) > 0 {
		name = name.bytes(unix.NFTA_CT_DIRECTION, direction)
	}
	return Value{
		size:  size,
		load:  func(reg uint32) Step { return step("ct", slices.Clone(name).u32(unix.NFTA_CT_DREG, reg)) },
		store: step("ct", slices.Clone(name).u32(unix.NFTA_CT_SREG, first)),
	}
}

// Payload is some bytes of a packet, counted from an NFT_PAYLOAD_* header.
// A write to the IPv4 header corrects that header's checksum, and no other.
func Payload(base, offset uint32, size int) Value {
	const ipChecksum = 10
	place := attrs{}.u32(unix.NFTA_PAYLOAD_BASE, base).u32(unix.NFTA_PAYLOAD_OFFSET, offset).u32(unix.NFTA_PAYLOAD_LEN, uint32(size))
	write := slices.Clone(place).u32(unix.NFTA_PAYLOAD_SREG, first)
	if base == unix.NFT_PAYLOAD_NETWORK_HEADER {
		write = write.u32(unix.NFTA_PAYLOAD_CSUM_TYPE, unix.NFT_PAYLOAD_CSUM_INET).u32(unix.NFTA_PAYLOAD_CSUM_OFFSET, ipChecksum)
	}
	return Value{
		size:  size,
		load:  func(reg uint32) Step { return step("payload", slices.Clone(place).u32(unix.NFTA_PAYLOAD_DREG, reg)) },
		store: step("payload", write),
	}
}

// Join makes one key of several values, each padded to four bytes.
func Join(values ...Value) Value {
	size := 0
	for _, v := range values {
		size += padded(v.size)
	}
	return Value{size: size, load: func(reg uint32) (s Step) {
		for _, v := range values {
			s = append(s, v.load(reg)...)
			reg += uint32(padded(v.size) / 4)
		}
		return s
	}}
}

func padded(size int) int { return (size + 3) &^ 3 }

func (v Value) then(size int, next func(reg uint32) Step) Value {
	return Value{size: size, load: func(reg uint32) Step { return append(v.load(reg), next(reg)...) }}
}

// Bits keeps the bits of mask, then flips those of flip.
func (v Value) Bits(mask, flip []byte) Value {
	return v.then(v.size, func(reg uint32) Step {
		return step("bitwise", attrs{}.u32(unix.NFTA_BITWISE_SREG, reg).u32(unix.NFTA_BITWISE_DREG, reg).
			u32(unix.NFTA_BITWISE_LEN, uint32(v.size)).data(unix.NFTA_BITWISE_MASK, mask).data(unix.NFTA_BITWISE_XOR, flip))
	})
}

// And keeps the bits of mask.
func (v Value) And(mask []byte) Value { return v.Bits(mask, make([]byte, len(mask))) }

// BigEndian converts a number, so that Below can compare it.
func (v Value) BigEndian() Value {
	return v.then(v.size, func(reg uint32) Step {
		return step("byteorder", attrs{}.u32(unix.NFTA_BYTEORDER_SREG, reg).u32(unix.NFTA_BYTEORDER_DREG, reg).
			u32(unix.NFTA_BYTEORDER_OP, unix.NFT_BYTEORDER_HTON).
			u32(unix.NFTA_BYTEORDER_LEN, uint32(v.size)).u32(unix.NFTA_BYTEORDER_SIZE, uint32(v.size)))
	})
}

func (v Value) compare(op uint32, b []byte) Step {
	return append(v.load(first), step("cmp", attrs{}.u32(unix.NFTA_CMP_SREG, first).u32(unix.NFTA_CMP_OP, op).data(unix.NFTA_CMP_DATA, b))...)
}

// Is tests that the value starts with these bytes.
func (v Value) Is(b ...byte) Step { return v.compare(unix.NFT_CMP_EQ, b) }

// IsNot is the opposite of Is.
func (v Value) IsNot(b ...byte) Step { return v.compare(unix.NFT_CMP_NEQ, b) }

// Below tests that the value sorts before these bytes.
func (v Value) Below(b []byte) Step { return v.compare(unix.NFT_CMP_LT, b) }

func (s *Set) lookup(reg uint32) attrs {
	return attrs{}.string(unix.NFTA_LOOKUP_SET, s.Name).u32(unix.NFTA_LOOKUP_SREG, reg)
}

// In tests that the value is in a set.
func (v Value) In(s *Set) Step { return append(v.load(first), step("lookup", s.lookup(first))...) }

// NotIn is the opposite of In.
func (v Value) NotIn(s *Set) Step {
	return append(v.load(first), step("lookup", s.lookup(first).u32(unix.NFTA_LOOKUP_FLAGS, unix.NFT_LOOKUP_F_INV))...)
}

// At is what a map holds for a key. Write it somewhere before using it in another key:
// the kernel would not mind, but the nft program aborts when it lists such a rule.
func (s *Set) At(key ...Value) Value {
	return Join(key...).then(s.Value.Size, func(reg uint32) Step {
		return step("lookup", s.lookup(reg).u32(unix.NFTA_LOOKUP_DREG, reg))
	})
}

// Becomes writes a value.
func (v Value) Becomes(from Value) Step { return append(from.load(first), v.store...) }

// OverLimit counts the packet's flow under a key of a dynamic set, and tests that the key has more than limit flows.
func (s *Set) OverLimit(key Value, limit uint32) Step {
	const count, flags, over = 1, 2, 1 // NFTA_CONNLIMIT_COUNT, NFTA_CONNLIMIT_FLAGS, NFT_CONNLIMIT_F_INV
	counter := attrs{}.string(unix.NFTA_EXPR_NAME, "connlimit").nest(unix.NFTA_EXPR_DATA, attrs{}.u32(count, limit).u32(flags, over))
	return append(key.load(first), step("dynset", attrs{}.string(unix.NFTA_DYNSET_SET_NAME, s.Name).
		u32(unix.NFTA_DYNSET_OP, unix.NFT_DYNSET_OP_ADD).u32(unix.NFTA_DYNSET_SREG_KEY, first).nest(unix.NFTA_DYNSET_EXPR, counter))...)
}

// Keep puts a key in a dynamic set until the timeout has passed from now. It fails if the set is full.
func (s *Set) Keep(key Value, timeout time.Duration) Step {
	return append(key.load(first), step("dynset", attrs{}.string(unix.NFTA_DYNSET_SET_NAME, s.Name).
		u32(unix.NFTA_DYNSET_OP, unix.NFT_DYNSET_OP_UPDATE).u32(unix.NFTA_DYNSET_SREG_KEY, first).
		bytes(unix.NFTA_DYNSET_TIMEOUT, binary.BigEndian.AppendUint64(nil, uint64(timeout.Milliseconds()))))...)
}

// Forget takes a key out of a dynamic set, if it is there.
func (s *Set) Forget(key Value) Step {
	const remove = 2 // NFT_DYNSET_OP_DELETE
	return append(key.load(first), step("dynset", attrs{}.string(unix.NFTA_DYNSET_SET_NAME, s.Name).
		u32(unix.NFTA_DYNSET_OP, remove).u32(unix.NFTA_DYNSET_SREG_KEY, first))...)
}

func verdict(code int32, chain string) Step {
	v := attrs{}.u32(unix.NFTA_VERDICT_CODE, uint32(code))
	if chain != "" {
		v = v.string(unix.NFTA_VERDICT_CHAIN, chain)
	}
	return step("immediate", attrs{}.u32(unix.NFTA_IMMEDIATE_DREG, unix.NFT_REG_VERDICT).
		nest(unix.NFTA_IMMEDIATE_DATA, attrs{}.nest(unix.NFTA_DATA_VERDICT, v)))
}

// The steps that take no argument.
var (
	Drop       = verdict(0, "")
	Accept     = verdict(1, "")
	Return     = verdict(unix.NFT_RETURN, "")
	NoTrack    = step("notrack", nil)
	Masquerade = step("masq", nil)
)

// Jump runs a chain, and then the next rule.
func Jump(chain string) Step { return verdict(unix.NFT_JUMP, chain) }

// Goto runs a chain in place of the rest of this one.
func Goto(chain string) Step { return verdict(unix.NFT_GOTO, chain) }

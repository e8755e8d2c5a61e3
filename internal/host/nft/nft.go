// Package nft has the words in which nftables rules are written.
package nft

import (
	"encoding/binary"
	"slices"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Reg is the register that values are loaded into.
const Reg = unix.NFT_REG32_00

// The offsets of fields in the IP header.
const FragmentAt, TTLAt, ProtoAt, SrcAt, DstAt = 6, 8, 9, 12, 16

// A Rule is some tests, and then what to do with a packet that passes them all.
type Rule = []expr.Any

// Steps joins parts of a rule.
func Steps(parts ...Rule) Rule { return slices.Concat(parts...) }

// The ends of rules.
var (
	Accept    = Rule{&expr.Verdict{Kind: expr.VerdictAccept}}
	Discard   = Rule{&expr.Verdict{Kind: expr.VerdictDrop}}
	Untracked = Steps(Rule{&expr.Notrack{}}, Accept)
)

// A Value is a part of a packet, which Load puts into Reg.
type Value struct{ Load expr.Any }

func header(base expr.PayloadBase, offset, size uint32) Value {
	return Value{&expr.Payload{DestRegister: Reg, Base: base, Offset: offset, Len: size}}
}

// InIP is a field of the IP header.
func InIP(offset, size uint32) Value { return header(expr.PayloadBaseNetworkHeader, offset, size) }

// AfterIP is a field of the next header.
func AfterIP(offset, size uint32) Value { return header(expr.PayloadBaseTransportHeader, offset, size) }

// Meta is something that the kernel knows of the packet.
func Meta(key expr.MetaKey) Value { return Value{&expr.Meta{Key: key, Register: Reg}} }

// SetMeta changes that.
func SetMeta(key expr.MetaKey, data ...byte) Rule {
	return Rule{&expr.Immediate{Register: Reg, Data: data}, &expr.Meta{Key: key, SourceRegister: true, Register: Reg}}
}

// Native is a number as Meta gives it.
func Native(n uint32) []byte { return binary.NativeEndian.AppendUint32(nil, n) }

// Port is a port as a header has it.
func Port(n uint16) []byte { return binary.BigEndian.AppendUint16(nil, n) }

// Addr is an address as a header has it.
func Addr(a policy.Addr) []byte { return a.IP().AsSlice() }

// Is tests the value.
func (v Value) Is(data ...byte) Rule { return Rule{v.Load, &expr.Cmp{Register: Reg, Data: data}} }

// IsNot tests the value.
func (v Value) IsNot(data ...byte) Rule {
	return Rule{v.Load, &expr.Cmp{Op: expr.CmpOpNeq, Register: Reg, Data: data}}
}

// Exceeds tests a value in the network's byte order.
func (v Value) Exceeds(data ...byte) Rule {
	return Rule{v.Load, &expr.Cmp{Op: expr.CmpOpGt, Register: Reg, Data: data}}
}

// Within tests a port.
func (v Value) Within(r nat.Ports) Rule {
	return Rule{v.Load, &expr.Range{Op: expr.CmpOpEq, Register: Reg, FromData: Port(r.First), ToData: Port(r.Last)}}
}

// In tests whether a set holds the value.
func (v Value) In(set *nftables.Set) Rule {
	return Rule{v.Load, &expr.Lookup{SourceRegister: Reg, SetName: set.Name, SetID: set.ID}}
}

// BitsAre tests a part of the value.
func (v Value) BitsAre(mask, data []byte) Rule {
	return Rule{
		v.Load, &expr.Bitwise{SourceRegister: Reg, DestRegister: Reg, Len: uint32(len(mask)), Mask: mask, Xor: make([]byte, len(mask))},
		&expr.Cmp{Register: Reg, Data: data},
	}
}

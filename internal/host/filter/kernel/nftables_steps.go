package kernel

import (
	"encoding/binary"
	"net"
	"slices"
	"time"

	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// These are the words that the host's rules are written in.

const reg = unix.NFT_REG32_00

// A value loads itself into a register.
type value func(register uint32) expr.Any

func header(base expr.PayloadBase, offset, size uint32) value {
	return func(r uint32) expr.Any { return &expr.Payload{DestRegister: r, Base: base, Offset: offset, Len: size} }
}

func inIP(offset, size uint32) value    { return header(expr.PayloadBaseNetworkHeader, offset, size) }
func afterIP(offset, size uint32) value { return header(expr.PayloadBaseTransportHeader, offset, size) }

func meta(key expr.MetaKey) value {
	return func(r uint32) expr.Any { return &expr.Meta{Key: key, Register: r} }
}

func setMeta(key expr.MetaKey, data ...byte) rule {
	return rule{literal(data...)(reg), &expr.Meta{Key: key, SourceRegister: true, Register: reg}}
}

func literal(data ...byte) value {
	return func(r uint32) expr.Any { return &expr.Immediate{Register: r, Data: data} }
}

func native(n uint32) []byte         { return binary.NativeEndian.AppendUint32(nil, n) }
func portBytes(n uint16) []byte      { return binary.BigEndian.AppendUint16(nil, n) }
func addrBytes(a policy.Addr) []byte { return a.IP().AsSlice() }

func (v value) is(data ...byte) rule { return rule{v(reg), &expr.Cmp{Register: reg, Data: data}} }

func (v value) isNot(data ...byte) rule {
	return rule{v(reg), &expr.Cmp{Op: expr.CmpOpNeq, Register: reg, Data: data}}
}

func (v value) within(r portRange) rule {
	return rule{v(reg), &expr.Range{Op: expr.CmpOpEq, Register: reg, FromData: portBytes(r.first), ToData: portBytes(r.last)}}
}

func (v value) isAlias() rule { return v.bitsAre(net.CIDRMask(aliasBits, 32), addrBytes(natAlias)) }

func (v value) masked(mask []byte, op expr.CmpOp, data []byte) rule {
	return rule{
		v(reg), &expr.Bitwise{SourceRegister: reg, DestRegister: reg, Len: uint32(len(mask)), Mask: mask, Xor: make([]byte, len(mask))},
		&expr.Cmp{Op: op, Register: reg, Data: data},
	}
}

func (v value) bitsAre(mask, data []byte) rule { return v.masked(mask, expr.CmpOpEq, data) }
func (v value) hasAnyOf(mask ...byte) rule {
	return v.masked(mask, expr.CmpOpNeq, make([]byte, len(mask)))
}

// A setKey is values of up to four bytes.
type setKey []value

func (k setKey) load() (loads rule) {
	for i, v := range k {
		loads = append(loads, v(reg+uint32(i)))
	}
	return loads
}

func (k setKey) in(set string) rule {
	return append(k.load(), &expr.Lookup{SourceRegister: reg, SetName: set})
}

// keepIn ends its rule if the set is full.
func (k setKey) keepIn(set string, life time.Duration) rule {
	return append(k.load(), &expr.Dynset{SrcRegKey: reg, SetName: set, Operation: unix.NFT_DYNSET_OP_UPDATE, Timeout: life})
}

func (k setKey) removeFrom(set string) rule {
	const remove = 2 // NFT_DYNSET_OP_DELETE
	return append(k.load(), &expr.Dynset{SrcRegKey: reg, SetName: set, Operation: remove})
}

// setIPAddr writes an address of the packet's, and corrects its checksums.
func setIPAddr(offset uint32, to policy.Addr) rule {
	return rule{literal(addrBytes(to)...)(reg), &expr.Payload{
		OperationType: expr.PayloadWrite, SourceRegister: reg, Base: expr.PayloadBaseNetworkHeader, Offset: offset, Len: 4,
		CsumType: expr.CsumTypeInet, CsumOffset: ipSumAt, CsumFlags: unix.NFT_PAYLOAD_L4CSUM_PSEUDOHDR,
	}}
}

// keepingIPSum puts the IP header's checksum back after a write. The library cannot ask to correct only the transport's.
func keepingIPSum(write rule) rule {
	const saved = reg + 4
	return steps(rule{inIP(ipSumAt, 2)(saved)}, write,
		rule{&expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: saved, Base: expr.PayloadBaseNetworkHeader, Offset: ipSumAt, Len: 2}})
}

// moveToPort has the host's tracking give a flow another source port, or an echo another identifier.
func moveToPort(r portRange) rule {
	return append(r.load(), &expr.NAT{Type: expr.NATTypeSourceNAT, Family: unix.NFPROTO_IPV4, RegProtoMin: reg, RegProtoMax: reg + 1, Random: true})
}

func (r portRange) load() rule {
	return rule{literal(portBytes(r.first)...)(reg), literal(portBytes(r.last)...)(reg + 1)}
}

var (
	accept    = rule{&expr.Verdict{Kind: expr.VerdictAccept}}
	discard   = rule{&expr.Verdict{Kind: expr.VerdictDrop}}
	goBack    = rule{&expr.Verdict{Kind: expr.VerdictReturn}}
	untracked = steps(rule{&expr.Notrack{}}, accept)
)

func jump(chain string) rule { return rule{&expr.Verdict{Kind: expr.VerdictJump, Chain: chain}} }
func goTo(chain string) rule { return rule{&expr.Verdict{Kind: expr.VerdictGoto, Chain: chain}} }

func steps(parts ...rule) rule { return slices.Concat(parts...) }

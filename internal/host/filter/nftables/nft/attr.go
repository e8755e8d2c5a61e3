// Package nft encodes the part of the nf_tables netlink protocol that Palisade uses.
//
// github.com/google/nftables cannot write a conntrack zone for one direction or
// read a tracked flow's addresses, and has no way to add an expression from outside.
package nft

import (
	"encoding/binary"

	"golang.org/x/sys/unix"
)

// attrs is a list of netlink attributes. Elements are written by the hundred
// thousand, so it appends in place where netlink.AttributeEncoder allocates for each.
type attrs []byte

func (a attrs) bytes(kind uint16, data []byte) attrs {
	a = binary.NativeEndian.AppendUint16(a, uint16(unix.NLA_HDRLEN+len(data)))
	a = append(binary.NativeEndian.AppendUint16(a, kind), data...)
	return append(a, make([]byte, -len(data)&3)...)
}

func (a attrs) string(kind uint16, s string) attrs { return a.bytes(kind, append([]byte(s), 0)) }

func (a attrs) u32(kind uint16, n uint32) attrs {
	return a.bytes(kind, binary.BigEndian.AppendUint32(nil, n))
}

func (a attrs) nest(kind uint16, inner attrs) attrs { return a.bytes(kind|unix.NLA_F_NESTED, inner) }

// data appends a constant.
func (a attrs) data(kind uint16, b []byte) attrs {
	var buf [unix.NLA_HDRLEN + 64]byte
	return a.nest(kind, attrs(buf[:0]).bytes(unix.NFTA_DATA_VALUE, b))
}

package policy

import (
	"encoding/binary"
	"math"
	"net/netip"
)

// Addr is an IPv4 address. Unlike netip.Addr it holds no pointer, so the
// garbage collector never scans the tables that hold millions of them.
type Addr uint32

// AddrFrom converts an IPv4 address. Any other gives zero.
func AddrFrom(a netip.Addr) Addr {
	if a = a.Unmap(); !a.Is4() {
		return 0
	}
	b := a.As4()
	return Addr(binary.BigEndian.Uint32(b[:]))
}

// IP converts the address to the standard library's type.
func (a Addr) IP() netip.Addr {
	return netip.AddrFrom4([4]byte{byte(a >> 24), byte(a >> 16), byte(a >> 8), byte(a)})
}

func (a Addr) String() string { return a.IP().String() }

// Prefix is an IPv4 CIDR block. Addr has no bit set beyond the first Bits.
type Prefix struct {
	Addr Addr  `cbor:"1,keyasint,omitempty"`
	Bits uint8 `cbor:"2,keyasint,omitempty"`
}

// PrefixFrom converts an IPv4 prefix, clearing its host bits.
func PrefixFrom(p netip.Prefix) Prefix {
	return Prefix{Addr: AddrFrom(p.Masked().Addr()), Bits: uint8(p.Bits())}
}

// Contains reports whether the address lies in the block.
func (p Prefix) Contains(a Addr) bool { return uint64(a^p.Addr)>>(32-min(p.Bits, 32)) == 0 }

// Last is the block's highest address.
func (p Prefix) Last() Addr { return p.Addr | Addr(uint32(math.MaxUint32)>>p.Bits) }

// Covers reports whether all of another block lies in this one.
func (p Prefix) Covers(q Prefix) bool { return p.Bits <= q.Bits && p.Contains(q.Addr) }

// IP converts the block to the standard library's type.
func (p Prefix) IP() netip.Prefix { return netip.PrefixFrom(p.Addr.IP(), int(p.Bits)) }

func (p Prefix) String() string { return string(p.IP().AppendTo(make([]byte, 0, 18))) }

// Endpoint is an IPv4 address and a UDP port.
type Endpoint struct {
	Addr Addr   `cbor:"1,keyasint,omitempty"`
	Port uint16 `cbor:"2,keyasint,omitempty"`
}

// EndpointFrom converts an IPv4 address and port.
func EndpointFrom(a netip.AddrPort) Endpoint { return Endpoint{AddrFrom(a.Addr()), a.Port()} }

// IP converts the endpoint to the standard library's type.
func (e Endpoint) IP() netip.AddrPort { return netip.AddrPortFrom(e.Addr.IP(), e.Port) }

func (e Endpoint) String() string { return e.IP().String() }

package program

import (
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// These views are of what the network and the kernel lay out.

// mac is read as id.VM.MAC writes it.
type mac struct {
	mark, high uint8
	low        bpf.BE32
}

type ethernet struct {
	to, from mac
	kind     bpf.BE16
}

type ipHeader struct {
	version, tos         uint8
	length, id, fragment bpf.BE16
	ttl, proto           uint8
	sum                  bpf.BE16
	src, dst             bpf.BE32
}

// transport is TCP's header, and starts as UDP's does.
type transport struct {
	srcPort, dstPort    bpf.BE16
	seq, ack            bpf.BE32
	words, flags        uint8
	window, sum, urgent bpf.BE16
}

// tcpOption is the start of one that is as long as a timestamp's.
type tcpOption struct {
	kind, length uint8
	value, _     bpf.BE32
}

type icmpHeader struct {
	kind, code uint8
	_, id, _   bpf.BE16
}

type icmpError struct {
	_     icmpHeader
	ip    ipHeader
	start icmpHeader // or eight bytes of any other transport header
}

type arpPacket struct {
	_, _, _, op bpf.BE16
	sender      mac
	senderAddr  bpf.BE32
	target      mac
	targetAddr  bpf.BE32
}

// frame is a copy of as much of a packet as the program reads.
type frame struct {
	eth ethernet
	ip  ipHeader
	transport
	_ [unsafe.Sizeof(icmpError{})]byte
}

const (
	EthLen = 14
	IPLen  = 20
	tcpLen = 20

	// Where a frame has its checksums.
	tcpSumAt, UdpSumAt, icmpSumAt = EthLen + IPLen + 16, EthLen + IPLen + 6, EthLen + IPLen + 2
)

func offsetIn[T any](f *frame, field *T) uintptr {
	return uintptr(unsafe.Pointer(field)) - uintptr(unsafe.Pointer(f))
}

// skBuff is struct __sk_buff.
type skBuff struct {
	len         uint32
	kind        uint32 // such as PACKET_HOST
	mark        uint32
	_           uint32
	protocol    uint32 // in network byte order
	vlanPresent uint32
	_           [2]uint32
	priority    uint32
	cameBy      uint32 // zero if the host sent it
	device      uint32
	// A program that passes the packet gives it a class, which later ones read as lastClass.
	lastClass uint32
	_         [6]uint32
	class     uint32
	_         [25]uint32
	gsoSize   uint32
}

// tunnelKey is struct bpf_tunnel_key.
type tunnelKey struct {
	id, remote uint32
	_          [3]uint32
	_, ttl     uint8
	_          [6]uint8
	local      uint32
	_          [3]uint32
}

// routeQuery is struct bpf_fib_lookup.
type routeQuery struct {
	family uint8
	_      [5]uint8
	length uint16
	device uint32
	_      uint32
	src    bpf.BE32
	_      [3]uint32
	dst    bpf.BE32
	_      [7]uint32
}

package record

import (
	"encoding/binary"
	"net/netip"
	"strconv"
)

// Addr is an IPv4 address, first octet highest.
type Addr uint32

// AddrOf converts an IPv4 address.
func AddrOf(a netip.Addr) Addr {
	b := a.As4()
	return Addr(binary.BigEndian.Uint32(b[:]))
}

// String returns the dotted form.
func (a Addr) String() string {
	return netip.AddrFrom4([4]byte(binary.BigEndian.AppendUint32(nil, uint32(a)))).String()
}

// Prefix is an IPv4 network. Its zero value is 0.0.0.0/0.
type Prefix struct {
	Addr Addr
	Bits uint8
}

// PrefixOf converts an IPv4 prefix.
func PrefixOf(p netip.Prefix) Prefix { return Prefix{AddrOf(p.Addr()), uint8(p.Bits())} }

// Contains reports whether a lies in p.
func (p Prefix) Contains(a Addr) bool { return uint64(a^p.Addr)>>(32-p.Bits) == 0 }

// String returns the CIDR form.
func (p Prefix) String() string { return p.Addr.String() + "/" + strconv.Itoa(int(p.Bits)) }

// Proto is an IP protocol number.
type Proto uint8

// The protocols that rules name.
const (
	AnyProto Proto = 0
	ICMP     Proto = 1
	TCP      Proto = 6
	UDP      Proto = 17
)

// String returns the protocol's name.
func (p Proto) String() string {
	switch p {
	case AnyProto:
		return "any"
	case ICMP:
		return "icmp"
	case TCP:
		return "tcp"
	case UDP:
		return "udp"
	}
	return strconv.Itoa(int(p))
}

// Tag identifies a packet. It is unique in the run and travels in the payload.
type Tag uint64

// Role is a packet's place in its flow, as its sender meant it. The checker reads from it only
// what a filter can see: whether the packet is a SYN, a SYN-ACK or an echo request.
type Role uint8

const (
	// Opens is a packet from the initiator that needs no connection state: a SYN,
	// a UDP datagram or an echo request.
	Opens Role = iota
	// Continues is a packet from the initiator that needs it: TCP after the SYN.
	Continues
	// Replies is a packet from the responder.
	Replies
	// Accepts is the responder's SYN-ACK.
	Accepts
)

// Send is a packet as its sender saw it. A flow is the two VMs, the protocol and
// the two ports, so it needs no number.
type Send struct {
	Tag Tag
	// At is stamped before the packet is handed to the filter.
	At Time
	// To is the VM that the sender expects behind Dst, even one that is deleted.
	From, To VM
	// Host is where From ran.
	Host     Host
	Src, Dst Addr
	// Floating is the address that the outside sent it to, or got it from, if that was not the VM's own.
	Floating Addr
	// Masqueraded says that its outside end is a VM of this cloud, behind the NAT address that the packet has.
	Masqueraded bool
	// ToNAT says that the outside sent it to the NAT address of its VM's host, at the port that stands for DstPort.
	ToNAT bool
	// The ports are as in this packet's header. For ICMP the initiator's port is
	// the echo identifier and the responder's is the request's type, 8.
	SrcPort, DstPort uint16
	Proto            Proto
	Role             Role
	Query
}

// Verdict is what became of a packet.
type Verdict uint8

const (
	// Delivered means that a VM, or the outside, got it.
	Delivered Verdict = iota + 1
	// DroppedAtSource means that the sender's own host dropped it.
	DroppedAtSource
	// DroppedAtDestination means that it left the sender's host, and the filter
	// of another host dropped it.
	DroppedAtDestination
	// Lost means that the network between two hosts owned up to losing it.
	Lost
)

// Fate is the end of a packet's flight. A packet that vanished has
// none, and one that the network doubled may have several.
type Fate struct {
	Tag Tag
	// At is stamped after the delivery or the drop.
	At Time
	// VM is the VM that really got the packet, if it was delivered.
	VM VM
	// Host is where that happened.
	Host    Host
	Verdict Verdict
	// Reason is the filter's own code for a drop. It is only quoted in reports.
	Reason uint8
	// Loading says that the host dropped it because it had yet to load the tenant, and so to start the VM. Placed is when that VM was given to it.
	Loading bool
	Placed  Time
}

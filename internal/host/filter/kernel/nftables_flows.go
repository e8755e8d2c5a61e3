package kernel

import (
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
)

// These are how the host's rules know packets and flows.

// The sets. The first has claims, the last two datagrams, and the others flows as mappingKey has them.
const (
	claimedSet = "claimed"
	// listedSet has the VMs' flows that no port in the range tells apart. The gate bounds each VM's part of it.
	listedSet = "listed"
	// hostsSet has the host's own flows that no socket tells apart.
	hostsSet = "hosts"
	// receivedSet has the flows with no ports that have come to the host itself. Anyone can fill it, so it is apart from hostsSet.
	receivedSet = "received"
	// flippedSet has the host's echoes whose identifiers the rules have changed.
	flippedSet = "flipped"
	// askingSet has the VMs' flows that wait for the host to find their next hop, each with the address that it leaves from.
	askingSet = "asking"
	// The pieces of a datagram whose first comes first go to the gate one by one. Any others wait in the host's queue.
	passingSet, waitingSet = "passing", "waiting"
)

func setsOf(table *nftables.Table) []*nftables.Set {
	flows := nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetProto, nftables.TypeInetService, nftables.TypeInetService)
	flowsAt := nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetProto, nftables.TypeInetService, nftables.TypeInetService, nftables.TypeIPAddr)
	datagrams := nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeIPAddr, nftables.TypeInetProto, nftables.TypeInetService)
	sets := []*nftables.Set{
		{Name: claimedSet, KeyType: nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetProto), Size: 1 << 20},
		{Name: listedSet, KeyType: flows, Size: 1 << 30}, {Name: hostsSet, KeyType: flows, Size: 1 << 20}, {Name: receivedSet, KeyType: flows, Size: 1 << 16},
		{Name: flippedSet, KeyType: flows, Size: 1 << 20},
		{Name: askingSet, KeyType: flowsAt, Size: 1 << 18},
		{Name: passingSet, KeyType: datagrams, Size: 1 << 18}, {Name: waitingSet, KeyType: datagrams, Size: 1 << 18},
	}
	for i, s := range sets {
		// The library would take the ids from a counter that no lock guards.
		s.Table, s.Dynamic, s.HasTimeout, s.ID = table, true, true, uint32(1+i+len(sets)*slices.Index(bothTables, table))
	}
	return sets
}

// Places in the IP header.
const ipIDAt, fragmentAt, protoAt, ipSumAt, srcAt, dstAt = 4, 6, 9, 10, 12, 16

const tcpFlagsAt = 13

const inDeviceKind expr.MetaKey = 26 // NFT_META_IIFKIND

var (
	inDevice      = meta(expr.MetaKeyIIFNAME)
	gateBytes     = []byte(gateName + "\x00")
	fromGate      = inDevice.is(gateBytes...)
	fromBridge    = meta(inDeviceKind).is([]byte("bridge\x00")...)
	leavesByGate  = meta(expr.MetaKeyOIFNAME).is(gateBytes...)
	addressKind   = value(func(r uint32) expr.Any { return &expr.Fib{Register: r, FlagDADDR: true, ResultADDRTYPE: true} })
	trackedStatus = value(func(r uint32) expr.Any { return &expr.Ct{Key: expr.CtKeySTATUS, Register: r} })
	frameMark     = header(expr.PayloadBaseLLHeader, 6, 1)
	// These are of a frame that the gate has mapped.
	isAsking, frameSource = header(expr.PayloadBaseLLHeader, 7, 1).is(1), header(expr.PayloadBaseLLHeader, 8, 4)
	isSYN                 = steps(ipProto.is(packet.TCP), afterIP(tcpFlagsAt, 1).bitsAre([]byte{handshakeFlags}, []byte{packet.SYN}))
	ipProto               = inIP(protoAt, 1)
	isFragment            = inIP(fragmentAt, 2).hasAnyOf(0x3f, 0xff)
	datagramID            = setKey{inIP(srcAt, 4), inIP(dstAt, 4), ipProto, inIP(ipIDAt, 2)}
	// This holds for any socket, and ends the rule if there is none.
	hasSocket  = rule{&expr.Socket{Key: expr.SocketKeyTransparent, Register: reg}, &expr.Cmp{Op: expr.CmpOpLte, Register: reg, Data: []byte{1}}}
	errorTypes = []byte{3, 11, 12}
)

func marked(mark byte) rule             { return steps(fromGate, frameMark.is(mark)) }
func isICMP(kind byte) rule             { return steps(ipProto.is(packet.ICMP), afterIP(0, 1).is(kind)) }
func inQuote(offset, size uint32) value { return afterIP(8+offset, size) }

// A flowShape is a kind of flow, as one kind of packet shows it.
type flowShape struct {
	is    rule
	key   setKey
	port  value // nil if it has none
	isTCP bool
	// life is how long an idle flow is remembered, and hostsLife the same for one of the host's own, if no socket shows it.
	life, hostsLife time.Duration
}

// keyAt is the key with an address of the host's.
func (s flowShape) keyAt(addr value) setKey { return slices.Concat(s.key, setKey{addr}) }

// ifClaimed ends with a verdict for a packet of a flow with no ports that the host has a claim to.
func (s flowShape) ifClaimed(verdict rule) []rule {
	peer, proto := s.key[0], s.key[1]
	return []rule{steps(s.is, setKey{peer, proto}.in(claimedSet), verdict), steps(s.is, setKey{literal(0, 0, 0, 0), proto}.in(claimedSet), verdict)}
}

// shapesOf gives those of the packets of one end of a flow, whose headers are read by ip and by next.
func shapesOf(sender role, ip, next func(offset, size uint32) value) []flowShape {
	proto, none := ip(protoAt, 1), literal(0, 0)
	peer, port, service, echo := ip(dstAt, 4), next(0, 2), next(2, 2), byte(packet.EchoRequest)
	if sender == responder {
		peer, port, service, echo = ip(srcAt, 4), service, port, packet.EchoReply
	}
	return []flowShape{
		{proto.is(packet.TCP), setKey{peer, proto, service, port}, port, true, flow.ConnectionIdle, 0},
		{proto.is(packet.UDP), setKey{peer, proto, service, port}, port, false, flow.DatagramIdle, 0},
		{steps(proto.is(packet.ICMP), next(0, 1).is(echo)), setKey{peer, proto, none, next(4, 2)}, next(4, 2), false, flow.DatagramIdle, flow.DatagramIdle},
		{steps(proto.isNot(packet.TCP), proto.isNot(packet.UDP), proto.isNot(packet.ICMP)), setKey{peer, proto, none, none}, nil, false, flow.DatagramIdle, flow.ConnectionIdle},
	}
}

// The shapes of what leaves, of what answers it, and of errors about it.
var (
	calls, answers = shapesOf(initiator, inIP, afterIP), shapesOf(responder, inIP, afterIP)
	quotedCalls    = shapesOf(initiator, inQuote, func(offset, size uint32) value { return inQuote(ipLen+offset, size) })
)

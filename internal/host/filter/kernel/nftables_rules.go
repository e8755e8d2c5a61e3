package kernel

import (
	"math/bits"
	"net"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
)

// The host's rules change the addresses of what is masqueraded, and keep all that is the VMs' out of its table of tracked flows.

// tunnelPriority is the priority of a datagram of the tunnel, above its UDP port in network byte order.
const tunnelPriority = 0x5041 << 16

// The sets. The first two have flows as mappingKey has them, and the others datagrams.
const (
	// listedSet has the VMs' flows that no port in the range tells apart. The gate bounds each VM's part of it.
	listedSet = "listed"
	// hostsSet has the host's own flows that no socket tells apart.
	hostsSet = "hosts"
	// The pieces of a datagram whose first comes first go to the gate one by one. Any others wait in the host's queue.
	passingSet, waitingSet = "passing", "waiting"
)

func setsOf(table *nftables.Table) []*nftables.Set {
	flows := nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetProto, nftables.TypeInetService, nftables.TypeInetService)
	datagrams := nftables.MustConcatSetType(nftables.TypeIPAddr, nftables.TypeInetProto, nftables.TypeInetService)
	sets := []*nftables.Set{
		{Name: listedSet, KeyType: flows, Size: 1 << 30}, {Name: hostsSet, KeyType: flows, Size: 1 << 20},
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

var (
	inDevice   = meta(expr.MetaKeyIIFNAME)
	gateBytes  = []byte(gateName + "\x00")
	fromGate   = inDevice.is(gateBytes...)
	frameMark  = header(expr.PayloadBaseLLHeader, 6, 1)
	ipProto    = inIP(protoAt, 1)
	isFragment = inIP(fragmentAt, 2).hasAnyOf(0x3f, 0xff)
	datagramID = setKey{inIP(srcAt, 4), ipProto, inIP(ipIDAt, 2)}
	// This holds for any socket, and ends the rule if there is none.
	hasSocket  = rule{&expr.Socket{Key: expr.SocketKeyTransparent, Register: reg}, &expr.Cmp{Op: expr.CmpOpLte, Register: reg, Data: []byte{1}}}
	errorTypes = []byte{3, 11, 12}
)

func marked(mark byte) rule             { return steps(fromGate, frameMark.is(mark)) }
func isICMP(kind byte) rule             { return steps(ipProto.is(packet.ICMP), afterIP(0, 1).is(kind)) }
func inQuote(offset, size uint32) value { return afterIP(8+offset, size) }

// A flowShape is a kind of flow, as one kind of packet shows it.
type flowShape struct {
	is   rule
	key  setKey
	port value // nil if it has none
	// life is how long an idle flow is remembered, and hostsLife the same for one of the host's own, if no socket shows it.
	life, hostsLife time.Duration
}

// shapesOf gives those of the packets of one end of a flow, whose headers are read by ip and by next.
func shapesOf(sender role, ip, next func(offset, size uint32) value) []flowShape {
	proto, none := ip(protoAt, 1), literal(0, 0)
	peer, port, service, echo := ip(dstAt, 4), next(0, 2), next(2, 2), byte(packet.EchoRequest)
	if sender == responder {
		peer, port, service, echo = ip(srcAt, 4), service, port, packet.EchoReply
	}
	return []flowShape{
		{proto.is(packet.TCP), setKey{peer, proto, service, port}, port, flow.ConnectionIdle, 0},
		{proto.is(packet.UDP), setKey{peer, proto, service, port}, port, flow.DatagramIdle, 0},
		{steps(proto.is(packet.ICMP), next(0, 1).is(echo)), setKey{peer, proto, none, next(4, 2)}, next(4, 2), flow.DatagramIdle, flow.DatagramIdle},
		{steps(proto.isNot(packet.TCP), proto.isNot(packet.UDP), proto.isNot(packet.ICMP)), setKey{peer, proto, none, none}, nil, flow.DatagramIdle, flow.ConnectionIdle},
	}
}

func (r *natRules) buildChains() (chains []chain) {
	const beforeReassembly, beforeTracking, afterNAT = -450, -350, 150
	var table *nftables.Table
	plain := func(name string, rules ...rule) {
		chains = append(chains, chain{&nftables.Chain{Table: table, Name: name}, rules})
	}
	hook := func(name string, at *nftables.ChainHook, priority nftables.ChainPriority, rules ...rule) {
		chains = append(chains, chain{&nftables.Chain{Table: table, Name: name, Type: nftables.ChainTypeFilter, Hooknum: at, Priority: &priority}, rules})
	}
	isTunnel := steps(inIP(dstAt, 4).is(addrBytes(r.tunnel.Addr)...), inIP(fragmentAt, 4).bitsAre([]byte{0x3f, 0xff, 0, 0xff}, []byte{0, 0, 0, packet.UDP}), // and whole
		afterIP(2, 2).is(portBytes(r.tunnel.Port)...))
	forHost := steps(inDevice.isNot([]byte("lo\x00")...),
		value(func(r uint32) expr.Any { return &expr.Fib{Register: r, FlagDADDR: true, ResultADDRTYPE: true} }).is(native(unix.RTN_LOCAL)...))
	for _, table = range bothTables {
		hook("arrive", nftables.ChainHookPrerouting, beforeTracking, steps(isTunnel, accept), steps(forHost, goTo("sort")))
		plain("sort", sortRules()...)
		plain("sort_error", steerRules(shapesOf(initiator, inQuote, func(offset, size uint32) value { return inQuote(ipLen+offset, size) }))...)
		plain("steer",
			steps(hasSocket, accept),
			steps(isFragment, datagramID.keepIn(passingSet, noteLife), goTo("alias")), steps(isFragment, accept), goTo("alias"))
		plain("alias", steps(setIPAddr(dstAt, natAlias), untracked))
		hook("tracked", nftables.ChainHookForward, 0, append(r.trackedRules(), steps(inIP(dstAt, 4).is(addrBytes(natAlias)...), goTo("answered")))...)
		plain("answered", answeredRules()...)
		hook("leave", nftables.ChainHookPostrouting, afterNAT, leaveRules()...)
		plain("mapped", mappedRules()...)
		plain("source", r.sourceRules()...)
		plain("quote", quoteRules()...)
	}

	table = rulesTable
	toGate := value(func(r uint32) expr.Any { return &expr.Fib{Register: r, FlagDADDR: true, ResultOIFNAME: true} }).is(gateBytes...)
	hook("untrack", nftables.ChainHookPrerouting, beforeReassembly,
		steps(isTunnel, untracked), steps(fromGate, frameMark.isNot(markMasquerade), untracked), steps(toGate, untracked), steps(isFragment, forHost, goTo("piece")))
	isLater := inIP(fragmentAt, 2).hasAnyOf(0x1f, 0xff)
	plain("piece",
		steps(isLater, datagramID.in(passingSet), goTo("alias")), steps(isLater, datagramID.keepIn(waitingSet, noteLife)), steps(isLater, accept),
		datagramID.removeFrom(passingSet), steps(datagramID.in(waitingSet), accept), goTo("sort"))
	priority := meta(expr.MetaKeyPRIORITY)
	tunnelled := steps(rule{literal(native(0)...)(reg), &expr.Meta{Key: expr.MetaKeyPRIORITY, SourceRegister: true, Register: reg}}, untracked)
	hook("tunnel", nftables.ChainHookOutput, beforeReassembly,
		// Most fleets have one port, which the tunnel has already written.
		steps(priority.is(native(tunnelPriority|uint32(bits.ReverseBytes16(r.tunnel.Port)))...), tunnelled),
		steps(priority.bitsAre(native(0xffff0000), native(tunnelPriority)), rule{
			priority(reg), &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: reg, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
		}, tunnelled))
	return chains
}

// sortRules take what has come to one of the host's addresses. No SYN is an answer.
func sortRules() []rule {
	const flagsAt = 13
	rules := []rule{steps(ipProto.is(packet.TCP), afterIP(flagsAt, 1).bitsAre([]byte{handshakeFlags}, []byte{packet.SYN}), accept)}
	rules = append(rules, steerRules(shapesOf(responder, inIP, afterIP))...)
	for _, kind := range errorTypes {
		rules = append(rules, steps(isICMP(kind), goTo("sort_error")))
	}
	return rules
}

// steerRules choose what is for a VM, unless a socket of the host's wants it.
func steerRules(kinds []flowShape) (rules []rule) {
	for _, s := range kinds {
		if s.hostsLife != 0 {
			rules = append(rules, steps(s.is, s.key.in(hostsSet), accept))
		}
		if s.port != nil {
			rules = append(rules, steps(s.is, s.port.within(portBytes(firstNATPort), portBytes(lastNATPort)), goTo("steer")))
		}
		rules = append(rules, steps(s.is, s.key.in(listedSet), goTo("steer")))
	}
	return rules
}

// answeredRules keep a flow listed, whichever table has steered its answer.
func answeredRules() (rules []rule) {
	for _, s := range shapesOf(responder, inIP, afterIP) {
		rules = append(rules, steps(s.is, s.key.in(listedSet), s.key.keepIn(listedSet, s.life)))
	}
	return rules
}

// trackedRules keep what the host once masqueraded by tracking from a VM. To ask has the host put fragments together, too.
func (r *natRules) trackedRules() []rule {
	const sourceChanged = 1 << 4 // IPS_SRC_NAT
	wasChanged := value(func(r uint32) expr.Any { return &expr.Ct{Key: expr.CtKeySTATUS, Register: r} }).hasAnyOf(native(sourceChanged)...)
	if r.takingOver {
		return []rule{wasChanged}
	}
	return []rule{steps(marked(markMasquerade), discard), steps(wasChanged, meta(expr.MetaKeyOIFNAME).is(gateBytes...), discard)}
}

func leaveRules() []rule {
	rules := []rule{
		steps(marked(markMapped), goTo("mapped")), steps(marked(markListed), goTo("mapped")), steps(fromGate, accept),
		steps(ipProto.is(packet.UDP), accept), steps(ipProto.is(packet.TCP), accept), steps(meta(expr.MetaKeyOIFNAME).is(gateBytes...), accept),
	}
	for _, s := range shapesOf(initiator, inIP, afterIP) {
		if s.hostsLife != 0 {
			rules = append(rules, steps(s.is, s.key.keepIn(hostsSet, s.hostsLife)))
		}
	}
	return append(rules, jump("quote"))
}

func mappedRules() (rules []rule) {
	for _, s := range shapesOf(initiator, inIP, afterIP) {
		rules = append(rules, steps(frameMark.is(markListed), s.is, s.key.keepIn(listedSet, s.life)))
	}
	return append(rules, jump("source"), jump("quote"))
}

// sourceRules choose as Linux does: the uplink's address on the next hop's network, or else its first, or else the host's first.
func (r *natRules) sourceRules() []rule {
	nextHop := value(func(r uint32) expr.Any { return &expr.Rt{Key: expr.RtNexthop4, Register: r} })
	var byNetwork, byDevice []rule
	for i, a := range r.uplinks {
		leaves, become := meta(expr.MetaKeyOIF).is(native(uint32(a.device))...), steps(setIPAddr(srcAt, a.addr), goBack)
		byNetwork = append(byNetwork, steps(leaves, nextHop.bitsAre(net.CIDRMask(int(a.network.Bits), 32), addrBytes(a.network.Addr)), become))
		if i == 0 || r.uplinks[i-1].device != a.device {
			byDevice = append(byDevice, steps(leaves, become))
		}
	}
	if len(r.uplinks) == 0 {
		return []rule{discard}
	}
	return slices.Concat(byNetwork, byDevice, []rule{setIPAddr(srcAt, r.uplinks[0].addr)})
}

// quoteRules put the sender's address in an error about what came to the alias.
// A rule may correct only the error's own checksum, and not that of the header which it quotes.
func quoteRules() (rules []rule) {
	for _, kind := range errorTypes {
		rules = append(rules, steps(isICMP(kind), inQuote(dstAt, 4).is(addrBytes(natAlias)...), rule{inIP(srcAt, 4)(reg), &expr.Payload{
			OperationType: expr.PayloadWrite, SourceRegister: reg, Base: expr.PayloadBaseTransportHeader, Offset: 8 + dstAt, Len: 4,
			CsumType: expr.CsumTypeInet, CsumOffset: icmpSumAt - ethLen - ipLen,
		}}))
	}
	return rules
}

package kernel

import (
	"math/bits"
	"net"
	"slices"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// The host's rules change the addresses of what is masqueraded, and keep all that is the VMs' out of its table of tracked flows.

// tunnelPriority is the priority of a datagram of the tunnel, above its UDP port in network byte order.
const tunnelPriority = 0x5041 << 16

func (r *natRules) buildChains() (chains []chain) {
	const beforeReassembly, beforeTracking, lastNAT, afterNAT = -450, -350, 140, 150
	var table *nftables.Table
	plain := func(name string, rules ...rule) {
		chains = append(chains, chain{&nftables.Chain{Table: table, Name: name}, rules})
	}
	hookOf := func(kind nftables.ChainType) func(string, *nftables.ChainHook, nftables.ChainPriority, ...rule) {
		return func(name string, at *nftables.ChainHook, priority nftables.ChainPriority, rules ...rule) {
			chains = append(chains, chain{&nftables.Chain{Table: table, Name: name, Type: kind, Hooknum: at, Priority: &priority}, rules})
		}
	}
	hook := hookOf(nftables.ChainTypeFilter)
	isTunnel := steps(inIP(dstAt, 4).is(addrBytes(r.tunnel.Addr)...), inIP(fragmentAt, 4).bitsAre([]byte{0x3f, 0xff, 0, 0xff}, []byte{0, 0, 0, packet.UDP}), // and whole
		afterIP(2, 2).is(portBytes(r.tunnel.Port)...))
	forHost := steps(inDevice.isNot([]byte("lo\x00")...), addressKind.is(native(unix.RTN_LOCAL)...))
	portless := answers[3]
	for _, table = range bothTables {
		hook("arrive", nftables.ChainHookPrerouting, beforeTracking, steps(isTunnel, accept),
			steps(fromGate, meta(expr.MetaKeyPKTTYPE).is(awaitsRules), setMeta(expr.MetaKeyPKTTYPE, unix.PACKET_HOST), accept), steps(forHost, goTo("sort")))
		hook("unflip", nftables.ChainHookPrerouting, beforeTracking+1, unflipRules()...)
		plain("flip", flipRules()...)
		plain("sort", r.sortRules(table)...)
		plain("sort_error", r.steerRules(table, quotedCalls)...)
		plain("steer", steps(hasSocket, accept), goTo("take"))
		plain("take", steps(isFragment, datagramID.keepIn(passingSet, noteLife), goTo("alias")), steps(isFragment, accept), goTo("alias"))
		// The header keeps the checksum that it came with, which an error of the host's must quote. The gate corrects it.
		// But a bridge may show a packet to these rules before the host checks that sum.
		plain("alias", append([]rule{steps(fromBridge, goTo("bridged"))}, r.aliasRules(keepingIPSum)...)...)
		plain("bridged", r.aliasRules(func(write rule) rule { return write })...)
		// This is after both tables have steered, since a new one does not yet list the VMs' flows.
		// A flow that a VM had before the host's claim goes back to the VM after it.
		hook("receive", nftables.ChainHookInput, afterNAT, append(portless.ifClaimed(steps(portless.key.in(listedSet), accept)),
			steps(portless.is, forHost, r.mayNote(table, portless), portless.key.keepIn(receivedSet, portless.life)))...)
		hook("tracked", nftables.ChainHookForward, 0, append(r.trackedRules(), steps(inIP(dstAt, 4).isAlias(), goTo("answered")))...)
		plain("answered", answeredRules()...)
		hook("leave", nftables.ChainHookPostrouting, afterNAT, leaveRules()...)
		hookOf(nftables.ChainTypeNAT)("step_aside", nftables.ChainHookPostrouting, lastNAT, stepAsideRules()...)
		hookOf(nftables.ChainTypeRoute)("unreachable", nftables.ChainHookOutput, beforeTracking, r.unreachableRules(table)...)
		plain("mapped", r.mappedRules()...)
		plain("source", r.sourceRules(func(addr policy.Addr) rule { return steps(setIPAddr(srcAt, addr), goBack) })...)
		plain("quote", quoteRules()...)
	}

	table = rulesTable
	toGate := value(func(r uint32) expr.Any { return &expr.Fib{Register: r, FlagDADDR: true, ResultOIFNAME: true} }).is(gateBytes...)
	hook("untrack", nftables.ChainHookPrerouting, beforeReassembly,
		steps(isTunnel, untracked), steps(fromGate, frameMark.isNot(markMasquerade), untracked), steps(toGate, untracked), steps(isFragment, forHost, goTo("piece")))
	isLater, isLast := inIP(fragmentAt, 2).hasAnyOf(0x1f, 0xff), inIP(fragmentAt, 1).bitsAre([]byte{0x20}, []byte{0})
	isFirst := inIP(fragmentAt, 2).bitsAre([]byte{0x3f, 0xff}, []byte{0x20, 0})
	plain("piece",
		steps(isLast, datagramID.in(passingSet), datagramID.keepIn(passingSet, stragglerWait)),
		steps(isLater, datagramID.in(passingSet), goTo("alias")), steps(isLater, accept), steps(datagramID.in(waitingSet), accept),
		// With no checksum, nothing later could tell its pieces from another's.
		steps(ipProto.is(packet.UDP), afterIP(udpSumAt-ethLen-ipLen, 2).is(0, 0), accept), goTo("sort"))
	// This sees the pieces that the last has left for the host's queue. All others with their identifier must go there too.
	hook("queue", nftables.ChainHookPrerouting, beforeReassembly+1,
		steps(isFragment, forHost, datagramID.keepIn(waitingSet, noteLife)), steps(isFirst, forHost, datagramID.removeFrom(passingSet)))
	priority := meta(expr.MetaKeyPRIORITY)
	tunnelled := steps(setMeta(expr.MetaKeyPRIORITY, native(0)...), untracked)
	hook("tunnel", nftables.ChainHookOutput, beforeReassembly,
		// Most fleets have one port, which the tunnel has already written.
		steps(priority.is(native(tunnelPriority|uint32(bits.ReverseBytes16(r.tunnel.Port)))...), tunnelled),
		steps(priority.bitsAre(native(0xffff0000), native(tunnelPriority)), rule{
			priority(reg), &expr.Payload{OperationType: expr.PayloadWrite, SourceRegister: reg, Base: expr.PayloadBaseTransportHeader, Offset: 2, Len: 2},
		}, tunnelled))
	return chains
}

// aliasRules lead an answer to the gate.
func (r *natRules) aliasRules(wrap func(write rule) rule) (rules []rule) {
	become := func(when rule, alias policy.Addr) {
		rules = append(rules, steps(when, wrap(setIPAddr(dstAt, alias)), untracked))
	}
	for i, a := range r.uplinks[:min(len(r.uplinks), aliasCount-1)] {
		become(inIP(dstAt, 4).is(addrBytes(a.addr)...), natAlias+1+policy.Addr(i))
	}
	become(nil, natAlias)
	return rules
}

// sortRules take what has come to one of the host's addresses. No SYN is an answer.
func (r *natRules) sortRules(table *nftables.Table) []rule {
	tcp := answers[0]
	rules := []rule{steps(isSYN, tcp.key.in(listedSet), hasSocket, tcp.key.keepIn(hostsSet, tcp.life)), steps(isSYN, accept)}
	rules = append(rules, r.steerRules(table, answers)...)
	for _, kind := range errorTypes {
		rules = append(rules, steps(isICMP(kind), goTo("sort_error")))
	}
	return rules
}

// mayBeHosts holds for any flow in a table that is still learning the host's.
func (r *natRules) mayBeHosts(table *nftables.Table, s flowShape) rule {
	if r.refill.learning && table == r.refill.newer {
		return nil
	}
	return s.key.in(hostsSet)
}

// mayNote keeps stray packets from taking the room that a table needs for the other's receivedSet.
func (r *natRules) mayNote(table *nftables.Table, s flowShape) rule {
	if r.refill.learning && r.refill.crowded && table == r.refill.newer {
		return s.key.in(receivedSet)
	}
	return nil
}

// steerRules choose what is for a VM, unless a socket of the host's wants it.
// A connection that the host opens steps aside for a listed one, so there its socket does not count.
func (r *natRules) steerRules(table *nftables.Table, kinds []flowShape) (rules []rule) {
	for _, s := range kinds {
		if s.hostsLife != 0 {
			rules = append(rules, steps(s.is, r.mayBeHosts(table, s), accept))
		}
		if s.port == nil {
			rules = append(append(rules, s.ifClaimed(accept)...), steps(s.is, s.key.in(receivedSet), accept))
		}
		if s.port != nil {
			for _, ports := range natPorts {
				rules = append(rules, steps(s.is, s.port.within(ports), goTo("steer")))
			}
		}
		if listed := steps(s.is, s.key.in(listedSet)); s.isTCP {
			rules = append(rules, steps(listed, r.mayBeHosts(table, s), accept), steps(listed, goTo("take")))
		} else {
			rules = append(rules, steps(listed, goTo("steer")))
		}
	}
	return rules
}

// stepAsideRules move the host's own echoes from the VMs' identifiers.
func stepAsideRules() []rule {
	echo := calls[2]
	return []rule{
		// Tracking must see the answers too.
		steps(meta(expr.MetaKeyIIF).isNot(native(0)...), accept), steps(leavesByGate, accept), steps(addressKind.isNot(native(unix.RTN_UNICAST)...), accept),
		steps(echo.is, echo.port.within(sharedPorts), moveToPort(otherPorts)), steps(echo.is, echo.port.within(privatePorts), moveToPort(otherPorts)),
	}
}

// unreachableRules steer the host's report that it found no next hop. By then the packet had the host's address, so the report is to itself.
// A report on a packet from any other address, or on a flow that the host has too, is not the VM's.
func (r *natRules) unreachableRules(table *nftables.Table) (rules []rule) {
	const unreachable = 3
	rules = []rule{steps(ipProto.isNot(packet.ICMP), accept)}
	for _, s := range quotedCalls {
		reports := steps(isICMP(unreachable), s.is)
		rules = append(rules, steps(reports, r.mayBeHosts(table, s), accept), steps(reports, s.keyAt(inQuote(srcAt, 4)).in(askingSet), goTo("alias")))
	}
	return rules
}

// answeredRules keep a flow listed, whichever table has steered its answer.
func answeredRules() (rules []rule) {
	for _, s := range answers {
		rules = append(rules, steps(s.is, s.key.in(listedSet), s.key.keepIn(listedSet, s.life)))
	}
	return rules
}

const sourceChanged = 1 << 4 // IPS_SRC_NAT

var wasChanged = trackedStatus.hasAnyOf(native(sourceChanged)...)

// trackedRules keep what the host once masqueraded by tracking from a VM. To ask has the host put fragments together, too.
func (r *natRules) trackedRules() []rule {
	return []rule{steps(marked(markMasquerade), discard), steps(wasChanged, leavesByGate, discard)}
}

func leaveRules() []rule {
	rules := []rule{
		steps(marked(markMapped), goTo("mapped")), steps(marked(markListed), goTo("mapped")), steps(fromGate, accept),
		steps(isSYN, calls[0].key.in(listedSet), discard), // It has not stepped aside, or has met another. The next draws again.
		// The host has masqueraded another's datagram from a port that a VM has kept, and no socket would keep the answer from that VM.
		steps(calls[1].is, wasChanged, calls[1].key.in(listedSet), discard),
		steps(ipProto.is(packet.UDP), accept), steps(ipProto.is(packet.TCP), accept), steps(leavesByGate, accept),
		steps(calls[2].is, jump("flip")),
	}
	for _, s := range calls {
		if s.hostsLife != 0 {
			rules = append(rules, steps(s.is, s.key.keepIn(hostsSet, s.hostsLife)))
		}
	}
	// The flow's address need not be the one that the host prefers for its own packets.
	for _, kind := range errorTypes {
		rules = append(rules, steps(quotesAlias(kind), jump("source")))
	}
	return append(rules, jump("quote"))
}

func (r *natRules) mappedRules() (rules []rule) {
	const askingLife = 10 * time.Second // Linux asks for 3.
	isListed := frameMark.is(markListed)
	// The peer would take it for the host's.
	rules = append(calls[3].ifClaimed(discard), jump("source"))
	for _, s := range calls {
		rules = append(rules, steps(isListed, s.is, s.key.keepIn(listedSet, s.life)), steps(isAsking, s.is, s.keyAt(inIP(srcAt, 4)).keepIn(askingSet, askingLife)))
	}
	return append(rules, jump("quote"))
}

// sourceRules keep the flow's address if the uplink has it, or has none and the host does.
// Otherwise they choose as Linux does: the uplink's address on the next hop's network, or else its first, or else the host's first.
func (r *natRules) sourceRules(use func(policy.Addr) rule) []rule {
	nextHop := value(func(r uint32) expr.Any { return &expr.Rt{Key: expr.RtNexthop4, Register: r} })
	var kept, byNetwork, byDevice, borrowed []rule
	for i, a := range r.uplinks {
		leaves, become := meta(expr.MetaKeyOIF).is(native(uint32(a.device))...), use(a.addr)
		kept = append(kept, steps(leaves, fromGate, frameSource.is(addrBytes(a.addr)...), become))
		borrowed = append(borrowed, steps(fromGate, frameSource.is(addrBytes(a.addr)...), become))
		byNetwork = append(byNetwork, steps(leaves, nextHop.bitsAre(net.CIDRMask(int(a.network.Bits), 32), addrBytes(a.network.Addr)), become))
		if i == 0 || r.uplinks[i-1].device != a.device {
			byDevice = append(byDevice, steps(leaves, become))
		}
	}
	if len(r.uplinks) == 0 {
		return []rule{discard}
	}
	return slices.Concat(kept, byNetwork, byDevice, borrowed, []rule{use(r.uplinks[0].addr)})
}

func quotesAlias(kind byte) rule {
	return steps(isICMP(kind), inQuote(dstAt, 4).isAlias())
}

// quoteRules put the sender's address in an error about what came to the alias.
// A rule may correct only the error's own checksum, and not that of the header which it quotes, so the alias has left that alone.
func quoteRules() (rules []rule) {
	for _, kind := range errorTypes {
		rules = append(rules, steps(quotesAlias(kind), rule{inIP(srcAt, 4)(reg), &expr.Payload{
			OperationType: expr.PayloadWrite, SourceRegister: reg, Base: expr.PayloadBaseTransportHeader, Offset: 8 + dstAt, Len: 4,
			CsumType: expr.CsumTypeInet, CsumOffset: icmpSumAt - ethLen - ipLen,
		}}))
	}
	return rules
}

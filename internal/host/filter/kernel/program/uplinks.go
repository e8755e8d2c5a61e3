package program

import (
	"math"
	"math/bits"
	"time"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// If the NAT address is one of the host's own, each uplink has two programs that divide its ports between the VMs and the host.
// They see all of the host's traffic, so they read little of it, and change none. With a second address the arriving one is AssembleUplinkFloating.

// nextFilter is the verdict that leaves a packet to the device's other filters.
const nextFilter = math.MaxUint32

const LoopbackDevice = 1

// AssembleUplinkIn hands the gate what comes to a masquerading port. The device's packets have linkLen bytes before their IP header.
//
// The host reports a masqueraded packet that it cannot forward to the NAT address, so to itself. The loopback device has this program for those errors.
func AssembleUplinkIn(m *layout.Maps, nat *layout.NATMaps, linkLen int) asm.Instructions {
	return bpf.Program(m.GateScratch, func(b *bpf.Builder) {
		g := newGateProgram(b, m, nat)
		g.readIP(linkLen)
		g.takeFromOtherHosts(linkLen)
		g.ReturnIf(ne(&g.ip.dst, nat.Config.Addr), nextFilter)
		g.skipOptions(linkLen)
		g.If(ne(and(&g.ip.fragment, offsetMask), 0), func() { g.ReturnIf(g.followsRefusedStart(), bpf.Drop) })
		g.ReturnIf(not(g.isAnswer()), nextFilter)
		g.readFlow(responder, &g.key.Port)
		g.If(not(g.masquerades()), func() {
			g.dropAnswersToHost()
			g.Return(nextFilter)
		})
		g.ReturnIf(either(not(g.isForThisDevice()), all(eq(&g.skb.device, LoopbackDevice), not(g.isICMPError()))), nextFilter)
		g.readClock()
		g.ReturnIf(g.isHostsEcho(), nextFilter)
		g.If(ne(and(&g.ip.fragment, morePieces), 0), g.noteRefusedStart)
		g.returnToGate(linkLen)
	})
}

// AssembleUplinkFloating is AssembleUplinkIn for a host whose NAT address is routed to the gate.
func AssembleUplinkFloating(m *layout.Maps, nat *layout.NATMaps, linkLen int) asm.Instructions {
	return bpf.Program(m.GateScratch, func(b *bpf.Builder) {
		g := newGateProgram(b, m, nat)
		g.readIP(linkLen)
		g.takeFromOtherHosts(linkLen)
		g.Return(nextFilter)
	})
}

// takeFromOtherHosts hands the gate two kinds of packets that Linux would route there, but might refuse.
func (g *gateProgram) takeFromOtherHosts(linkLen int) {
	take := g.Var(0)
	// In a live move another host sends from an address that this one routes to its gate. With strict rp_filter,
	// Linux would take that packet for forged. At any other time it is, and so it is left to Linux.
	bpf.IfFound(g.Builder, g.nat.Moving, g.Var(&g.ip.src), func(*uint32) { g.Set(take, 1) })
	// A wrapped packet may be too long for the route to its VM. The gate checks its proof.
	g.If(isWrapper(&g.ip, &g.transport), func() {
		g.readCommit(bpf.Lookup[layout.HostState](g.Builder, g.maps.State, g.Abort, 0))
		g.SetIf(g.needsProof(&g.ip), take, 1)
	})
	g.If(ne(take, 0), func() {
		q := g.newRouteQuery()
		g.Set(&q.length, IPLen) // The size is no reason to leave it.
		found := g.lookUpRoute(q)
		g.If(all(isRoute(found), eq(&q.device, &g.settings().Gate), g.isForThisDevice()), func() { g.returnToGate(linkLen) })
	})
}

// isForThisDevice does not hold for a tagged frame, which comes by again on its VLAN's device.
func (g *gateProgram) isForThisDevice() bpf.Cond {
	return all(eq(&g.skb.kind, unix.PACKET_HOST), eq(&g.skb.vlanPresent, 0))
}

// returnToGate leaves the frame no addresses, since the switch would read marks in them.
func (g *gateProgram) returnToGate(linkLen int) {
	eth := bpf.New[ethernet](g.Builder)
	g.Set(&eth.kind, unix.ETH_P_IP)
	if linkLen == 0 {
		g.do(asm.FnSkbChangeHead, bpf.Packet, EthLen, 0)
	}
	g.write(0, eth, EthLen)
	g.Return(g.send(&g.settings().Gate))
}

// The gate refuses an answer's first fragment. The others have no port, and would fill the queue in which the host's own wait.
// So the uplink remembers the datagram for a moment, and drops them. That delivers nothing, and so needs no certainty.
const refusalLife = time.Second

func (g *gateProgram) refusal() (r *layout.RefusedDatagram, name bpf.Expr) {
	name = or(shl(&g.ip.src, 32), shl(&g.ip.id, 8), &g.ip.proto)
	return bpf.Element(g.Builder, g.settings().Refused[:], add(&g.ip.id, &g.ip.src)), name
}

func (g *gateProgram) noteRefusedStart() {
	r, name := g.refusal()
	g.Set(&r.Name, name)
	g.Set(&r.Until, add(&g.now, refusalLife))
}

func (g *gateProgram) followsRefusedStart() bpf.Cond {
	g.readClock()
	r, name := g.refusal()
	return all(eq(&r.Name, name), lt(&g.now, &r.Until))
}

// AssembleUplinkOut is nat.Table.FromHost, for all that did not come by the gate. What did must still have the source that it had there.
func AssembleUplinkOut(m *layout.Maps, nat *layout.NATMaps, linkLen int) asm.Instructions {
	return bpf.Program(m.GateScratch, func(b *bpf.Builder) {
		g := newGateProgram(b, m, nat)
		settings := g.settings()
		cameByGate := all(ne(&g.skb.cameBy, 0), eq(&g.skb.cameBy, &settings.Gate))
		g.readIP(linkLen)
		g.ReturnIf(not(either(eq(&g.ip.src, nat.Config.Addr), cameByGate)), nextFilter)
		g.skipOptions(linkLen)
		g.If(cameByGate, func() {
			g.ReturnIf(g.hasBrokenSeal(), bpf.Drop)
			g.Return(nextFilter)
		})
		g.ReturnIf(either(g.isICMPError(), not(g.namesFlow(initiator))), nextFilter)
		g.readFlow(initiator, &g.key.Port)
		g.ReturnIf(not(g.masquerades()), nextFilter)
		for i := range settings.TunnelPorts {
			g.ReturnIf(all(g.is(packet.UDP), eq(&g.dstPort, &settings.TunnelPorts[i]), ne(&g.dstPort, 0)), nextFilter)
		}
		g.ReturnIf(not(g.is(packet.ICMP)), bpf.Drop)
		g.readClock()
		g.Set(bpf.Element(b, settings.HostsEchoes[:], &g.key.Port), or(shr(&g.now, layout.TickShift), 1))
		g.Return(nextFilter)
	})
}

// sealed is set in every seal. Another filter may replace one with a class of its own.
const sealed = 1 << 15

// seal is a digest of a packet's source, which the gate gives it as its class. While the host's rules are flushed, Linux tracks
// VMs' packets, and a rule of the operator's may then masquerade one as the host. Only the NAT address has its port sealed too.
func (g *gateProgram) seal(addr, port any) bpf.Expr {
	const spread uint64 = 0x9e3779b97f4a7c15
	source := g.Var(addr)
	g.SetIf(all(eq(source, g.nat.Config.Addr), either(g.is(packet.TCP), g.is(packet.UDP))), source, or(shl(port, 32), source))
	return or(shr(mul(source, spread), 49), sealed)
}

// hasBrokenSeal spares a packet that the host's IPsec has wrapped, which keeps its class.
func (g *gateProgram) hasBrokenSeal() bpf.Cond {
	const ipsecPort = 4500
	wrapped := either(g.is(unix.IPPROTO_ESP), g.is(unix.IPPROTO_AH), all(g.is(packet.UDP), eq(&g.srcPort, ipsecPort)))
	return all(ne(and(&g.skb.lastClass, sealed), 0), ne(&g.skb.lastClass, g.Var(g.seal(&g.ip.src, &g.srcPort))), eq(and(&g.ip.fragment, offsetMask), 0), not(wrapped))
}

// readIP ends the program unless the packet is of IPv4.
func (g *gateProgram) readIP(linkLen int) {
	g.ReturnIf(ne(&g.skb.protocol, bits.ReverseBytes16(unix.ETH_P_IP)), nextFilter)
	g.readUpTo(linkLen, &g.ip, IPLen+bpf.SizeOf[icmpError]())
}

// skipOptions leaves the frame with no IP options.
func (g *gateProgram) skipOptions(linkLen int) {
	g.If(ne(&g.ip.version, plainIPv4), func() {
		g.readUpTo(g.Var(add(shl(and(&g.ip.version, 0xf), 2), linkLen)), &g.transport, bpf.SizeOf[icmpError]())
	})
}

func (g *gateProgram) readUpTo(at, into any, most uint32) {
	failed := g.Helper(asm.FnSkbLoadBytes, bpf.Packet, at, bpf.Address(into), bpf.Clamp(sub(&g.skb.len, at), 1, int32(most)))
	g.ReturnIf(ne(failed, 0), nextFilter)
}

func (g *gateProgram) readClock() {
	g.Set(&g.now, add(g.Helper(asm.FnKtimeGetBootNs), &bpf.Lookup[layout.HostState](g.Builder, g.maps.State, g.Abort, 0).Skew))
}

func (g *gateProgram) settings() *layout.NATSettings {
	return bpf.Lookup[layout.NATSettings](g.Builder, g.nat.Settings, g.Abort, 0)
}

func within(r nat.Ports, port any) bpf.Cond { return all(ge(port, r.First), le(port, r.Last)) }

// masquerades is nat.Config.Masquerades, for the key's port.
func (g *gateProgram) masquerades() bpf.Cond {
	in := []bpf.Cond{ne(0, 0)}
	for _, r := range g.nat.Ranges {
		in = append(in, within(r, &g.key.Port))
	}
	return either(in...)
}

// isHostsEcho holds if the key is an echo's, and the host has used its identifier lately.
func (g *gateProgram) isHostsEcho() bpf.Cond {
	used := g.Var(0)
	g.If(eq(&g.key.Proto, packet.ICMP), func() {
		bpf.IfFound(g.Builder, g.nat.Settings, g.Var(0), func(s *layout.NATSettings) {
			seen := bpf.Element(g.Builder, s.HostsEchoes[:], &g.key.Port)
			g.SetIf(all(ne(seen, 0), lt(g.since(seen), Lag+layout.RestTicks)), used, 1)
		})
	})
	return ne(used, 0)
}

// isForVMs holds if a VM's flow may have the key's port.
func (g *gateProgram) isForVMs() bpf.Cond { return all(g.masquerades(), not(g.isHostsEcho())) }

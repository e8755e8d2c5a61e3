package program

import (
	"math"
	"math/bits"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// If the NAT address is one of the host's own, each uplink has two programs that divide its ports between the VMs and the host.
// They see all of the host's traffic, so they read little of it, and change none.

// nextFilter is the verdict that leaves a packet to the device's other filters.
const nextFilter = math.MaxUint32

const LoopbackDevice = 1

// AssembleUplinkIn hands the gate what comes to a masquerading port. The device's packets have linkLen bytes before their IP header.
//
// The host reports a masqueraded packet that it cannot forward to the NAT address, so to itself. The loopback device has this program for those errors.
func AssembleUplinkIn(m *layout.Maps, nat *layout.NATMaps, linkLen int) asm.Instructions {
	return bpf.Program(m.GateScratch, func(b *bpf.Builder) {
		g := newGateProgram(b, m, nat)
		g.readHeaders(linkLen, &g.ip.dst)
		g.ReturnIf(not(g.isAnswer()), nextFilter)
		g.readFlow(responder, &g.key.Port)
		g.ReturnIf(not(g.masquerades()), nextFilter)
		// A tagged frame comes by again on its VLAN's device.
		g.ReturnIf(either(ne(&g.skb.kind, unix.PACKET_HOST), ne(&g.skb.vlanPresent, 0), all(eq(&g.skb.device, LoopbackDevice), not(g.isICMPError()))), nextFilter)
		g.readClock()
		g.ReturnIf(g.isHostsEcho(), nextFilter)
		if linkLen == 0 {
			eth := bpf.New[ethernet](b)
			g.Set(&eth.kind, unix.ETH_P_IP)
			g.do(asm.FnSkbChangeHead, bpf.Packet, EthLen, 0)
			g.write(0, eth, EthLen)
		}
		g.Return(g.send(&g.settings().Gate))
	})
}

// AssembleUplinkOut is nat.Table.FromHost, for all that did not come by the gate.
func AssembleUplinkOut(m *layout.Maps, nat *layout.NATMaps, linkLen int) asm.Instructions {
	return bpf.Program(m.GateScratch, func(b *bpf.Builder) {
		g := newGateProgram(b, m, nat)
		g.readHeaders(linkLen, &g.ip.src)
		g.ReturnIf(either(g.isICMPError(), not(g.namesFlow(initiator))), nextFilter)
		g.readFlow(initiator, &g.key.Port)
		g.ReturnIf(not(g.masquerades()), nextFilter)
		settings := g.settings()
		g.ReturnIf(all(eq(&g.skb.cameBy, &settings.Gate), ne(&g.skb.cameBy, 0)), nextFilter)
		g.ReturnIf(not(g.is(packet.ICMP)), bpf.Drop)
		g.readClock()
		g.Set(bpf.Element(b, settings.HostsEchoes[:], &g.key.Port), or(shr(&g.now, layout.TickShift), 1))
		g.Return(nextFilter)
	})
}

// readHeaders ends the program unless the packet is of IPv4, and has the NAT address in this place. The frame gets no IP options.
func (g *gateProgram) readHeaders(linkLen int, addr *bpf.BE32) {
	load := func(at, into any, most uint32) {
		failed := g.Helper(asm.FnSkbLoadBytes, bpf.Packet, at, bpf.Address(into), bpf.Clamp(sub(&g.skb.len, at), 1, int32(most)))
		g.ReturnIf(ne(failed, 0), nextFilter)
	}
	g.ReturnIf(ne(&g.skb.protocol, bits.ReverseBytes16(unix.ETH_P_IP)), nextFilter)
	load(linkLen, &g.ip, IPLen+bpf.SizeOf[icmpError]())
	g.ReturnIf(ne(addr, g.nat.Config.Addr), nextFilter)
	g.If(ne(&g.ip.version, plainIPv4), func() {
		load(g.Var(add(shl(and(&g.ip.version, 0xf), 2), linkLen)), &g.transport, bpf.SizeOf[icmpError]())
	})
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

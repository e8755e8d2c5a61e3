package program

import (
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// The gate is the host's end of the way to the outside. It has a program for each direction, and those two do all the translation.

const Pass = 0

// dontFragment is that flag of the IP header.
const dontFragment = 1 << 14

// AssembleGateOut takes what comes from the switch. The host ignores those frames,
// which are not for its MAC address, but for the ones that this finds it will forward.
func AssembleGateOut(m *layout.Maps, nat *layout.NATMaps) asm.Instructions {
	return bpf.Program(m.GateScratch, func(b *bpf.Builder) {
		g := newGateProgram(b, m, nat)
		g.begin()
		g.capTTL()
		g.Set(&g.at.Place, &g.eth.from.low)
		g.Set(&g.room, shr(&g.at.Place, layout.PlaceBits))
		reason := g.function("leave", func() {
			g.ReturnIf(ne(&g.eth.from.mark, layout.MarkMasquerade), 0)
			g.ReturnIf(g.addressIsClosed(), packet.NoRoute)
			g.returnUnlessKnown()
			g.measure()
			g.ReturnIf(either(g.isFragment(), not(g.namesFlow(initiator))), packet.NeedsFloating)
			icmp := bpf.As[icmpHeader](&g.transport)
			g.ReturnIf(all(g.is(packet.ICMP), eq(&icmp.kind, packet.Unreachable), eq(&icmp.code, packet.TooBig)), packet.NeedsFloating)
		})
		g.If(eq(reason, 0), func() { g.Set(reason, g.findRoute()) })
		g.If(all(eq(reason, 0), eq(&g.eth.from.mark, layout.MarkMasquerade)), func() { g.Set(reason, g.masquerade()) })
		g.If(ne(reason, 0), func() {
			g.count(reason)
			g.Return(bpf.Drop)
		})
		// The host would not forward to its own address, and would answer any other packet that it sent straight back with a redirect.
		g.If(ne(&g.turnsBack, 0), func() {
			g.Set(&g.eth.from.mark, layout.MarkTurnedBack)
			g.write(0, &g.eth, EthLen)
			g.Return(g.send(&g.skb.device))
		})
		g.If(ne(&g.eth.from.mark, layout.MarkMasquerade), func() { g.If(g.needsProof(&g.ip), g.wrap) })
		g.If(eq(&g.eth.from.mark, layout.MarkMasquerade), func() { g.Set(&g.skb.class, g.seal(nat.Config.Addr, &g.key.Port)) },
			func() { g.Set(&g.skb.class, g.seal(&g.ip.src, 0)) })
		g.Helper(asm.FnSkbChangeType, bpf.Packet, unix.PACKET_HOST)
		g.Return(Pass)
	})
}

// capTTL lets the operator's machines tell that a packet with a higher TTL is no VM's.
func (g *gateProgram) capTTL() {
	g.If(all(eq(&g.eth.kind, unix.ETH_P_IP), gt(&g.ip.ttl, policy.MaxOutsideTTL)), func() {
		word, was := bpf.As[uint16](&g.ip.ttl), bpf.New[uint16](g.Builder) // The checksum counts the TTL together with the protocol.
		g.Set(was, word)
		g.Set(&g.ip.ttl, policy.MaxOutsideTTL)
		g.do(asm.FnL3CsumReplace, bpf.Packet, offsetIn(&g.frame, &g.ip.sum), was, word, unsafe.Sizeof(*word))
		g.do(asm.FnSkbStoreBytes, bpf.Packet, offsetIn(&g.frame, &g.ip.ttl), bpf.Address(word), unsafe.Sizeof(*word), 0)
		g.do(asm.FnSkbLoadBytes, bpf.Packet, offsetIn(&g.frame, &g.ip.sum), bpf.Address(&g.ip.sum), unsafe.Sizeof(g.ip.sum))
	})
}

// newRouteQuery asks how the host would forward the packet as it is.
func (g *gateProgram) newRouteQuery() *routeQuery {
	q := bpf.New[routeQuery](g.Builder)
	g.Set(&q.family, unix.AF_INET)
	g.Set(&q.device, &g.skb.device)
	g.Set(&q.src, &g.ip.src)
	g.Set(&q.dst, &g.ip.dst)
	return q
}

func (g *gateProgram) lookUpRoute(q *routeQuery) *uint64 {
	return g.Helper(asm.FnFibLookup, bpf.Packet, bpf.Address(q), unsafe.Sizeof(*q), 0)
}

func isRoute(found *uint64) bpf.Cond {
	return either(eq(found, unix.BPF_FIB_LKUP_RET_SUCCESS), eq(found, unix.BPF_FIB_LKUP_RET_NO_NEIGH))
}

// findRoute gives the reason to drop a packet that the host would not forward, or would have to cut up though it is masqueraded.
func (g *gateProgram) findRoute() *uint64 {
	return g.function("find_route", func() {
		q, masqueraded := g.newRouteQuery(), eq(&g.eth.from.mark, layout.MarkMasquerade)
		turnBackIf := func(c bpf.Cond) {
			g.If(c, func() {
				g.Set(&g.turnsBack, 1)
				g.Return(0)
			})
		}
		lookUp := func() *uint64 {
			found := g.lookUpRoute(q)
			turnBackIf(all(isRoute(found), eq(&q.device, &g.skb.device)))
			return found
		}
		g.Set(&g.turnsBack, 0)
		turnBackIf(all(not(masqueraded), eq(&g.ip.dst, g.nat.Config.Addr)))
		g.If(masqueraded, func() {
			g.Set(&q.src, g.nat.Config.Addr)
			g.Set(&q.length, &g.ip.length)
			g.SetIf(ne(&g.skb.gsoSize, 0), &q.length, add(&g.skb.gsoSize, IPLen, g.tcpHeaderLen()))
		})
		found := lookUp()
		g.If(eq(found, unix.BPF_FIB_LKUP_RET_FRAG_NEEDED), func() {
			g.ReturnIf(either(not(masqueraded), ne(and(&g.ip.fragment, dontFragment), 0)), 0) // The host cuts it up, or tells the VM the path's MTU.
			// The route to a neighbour has the VMs' MTU. What would reach another host whole must reach the neighbour too.
			g.If(le(&g.ip.length, add(&g.host.MTU, policy.TunnelOverhead)), func() {
				g.Set(&q.length, IPLen)
				lookUp()
			})
			g.Return(packet.NeedsFloating)
		})
		g.ReturnIf(eq(found, unix.BPF_FIB_LKUP_RET_UNSUPP_LWT), 0) // The route wraps the packet, and names no device.
		g.ReturnIf(not(isRoute(found)), packet.NoRoute)
		// The query now has the route's device and next hop.
		g.If(masqueraded, func() { bpf.Lookup[uint32](g.Builder, g.nat.Uplinks, func() { g.Return(packet.NoRoute) }, &q.device) })
		g.If(eq(found, unix.BPF_FIB_LKUP_RET_NO_NEIGH), func() { g.Return(g.askForNeighbour(&q.dst)) })
	})
}

// masquerade is nat.Table.Out, for a packet that names its flow. It gives the reason to drop.
func (g *gateProgram) masquerade() *uint64 {
	return g.function("masquerade", func() {
		g.Set(&g.own.VM, vmOf(&g.eth.to))
		portAt := g.readFlow(initiator, &g.own.Caller)
		g.Set(&g.noteDue, 0)
		g.If(eq(g.recall(), 0), func() { g.ReturnIf(eq(g.addMapping(), 0), packet.FlowLimit) })
		g.If(ne(&g.noteDue, 0), g.writeNote)
		g.setPort(portAt, &g.own.Caller, &g.key.Port)
		g.translate(&g.ip.src, &bpf.As[icmpError](&g.transport).ip.dst, g.nat.Config.Addr)
		// A router further on may cut the packet up. A VM that chose its identifier could then aim the pieces at a neighbour's datagram.
		g.If(eq(and(&g.ip.fragment, dontFragment), 0), func() {
			drawn := bpf.New[uint16](g.Builder)
			g.Set(drawn, g.Helper(asm.FnGetPrandomU32))
			g.do(asm.FnL3CsumReplace, bpf.Packet, offsetIn(&g.frame, &g.ip.sum), bpf.As[uint16](&g.ip.id), drawn, unsafe.Sizeof(*drawn))
			g.do(asm.FnSkbStoreBytes, bpf.Packet, offsetIn(&g.frame, &g.ip.id), bpf.Address(drawn), unsafe.Sizeof(*drawn), 0)
		})
	})
}

// AssembleGateIn takes what goes to the switch. It is nat.Table.In for what has the NAT address, and checks the proofs of the rest.
func AssembleGateIn(m *layout.Maps, nat *layout.NATMaps) asm.Instructions {
	return bpf.Program(m.GateScratch, func(b *bpf.Builder) {
		g := newGateProgram(b, m, nat)
		g.begin()
		g.ReturnIf(ne(&g.eth.kind, unix.ETH_P_IP), Pass)
		g.If(ne(&g.ip.dst, nat.Config.Addr), func() { g.Return(g.unwrap()) })
		g.measure()
		g.ReturnIf(either(ne(&g.ip.version, plainIPv4), gt(add(&g.ip.length, EthLen), &g.skb.len), not(g.isAnswer())), bpf.Drop)
		portAt := g.readFlow(responder, &g.key.Port)
		g.ifMapped(&g.key, func(m *layout.Mapping) {
			g.ReturnIf(g.addressIsClosed(), bpf.Drop) // A flow from an earlier address of this host could match an answer to the last host's.
			g.If(g.isFragment(), func() {
				g.Set(&m.Seen, shr(&g.now, layout.TickShift)) // The peer is not silent, so no other tenant may get the port.
				g.Set(&g.room, shr(&m.Place, layout.PlaceBits))
				// The log is to show the packet as the switch would have got it.
				g.Set(&g.inbound, 1)
				g.Set(&g.host.OutsideDevice, &g.skb.device)
				g.Set(&g.dstPort, &m.Caller)
				g.count(packet.NeedsFloating)
				g.Return(bpf.Drop)
			})
			g.note(m, &m.GotFIN)
			g.setPort(portAt, &g.key.Port, &m.Caller)
			g.translate(&g.ip.dst, &bpf.As[icmpError](&g.transport).ip.src, &m.Addr)
			g.setMAC(&g.eth.to, vmMark, &m.VM)
			g.setMAC(&g.eth.from, layout.MarkAnswer, 0)
			g.write(0, &g.eth, EthLen)
			g.Return(Pass)
		})
		g.prolongRest()
		g.Return(bpf.Drop)
	})
}

func (g *gateProgram) addressIsClosed() bpf.Cond { return lt(&g.now, &g.settings().OpensAt) }

// wasMasqueraded holds, in the switch, for a packet that came to the NAT address.
func (p *program) wasMasqueraded() bpf.Cond {
	return all(p.fromOutside(), eq(&p.eth.from.mark, layout.MarkAnswer))
}

// overspends holds if an account is paid up further ahead than it may be. Otherwise it is charged.
func (p *program) overspends(paidUntil *uint64, ahead, price any) bpf.Cond {
	over := p.Var(1)
	p.SetIf(lt(paidUntil, &p.now), paidUntil, &p.now)
	p.If(lt(paidUntil, add(&p.now, ahead)), func() {
		p.Atomic(asm.AddAtomic, paidUntil, price)
		p.Set(over, 0)
	})
	return ne(over, 0)
}

// measure does what the gate needs of parse.
func (g *gateProgram) measure() {
	g.readPlace()
	g.readTCP()
}

// namesFlow holds if the packet has a port or an echo's identifier for this role, or is an error that quotes one of the other end's.
func (g *gateProgram) namesFlow(sender role) bpf.Cond {
	const portsLen = 8
	names := func(ip *ipHeader, t *transport, sender role) bpf.Cond {
		echo := packet.EchoRequest
		if sender == responder {
			echo = packet.EchoReply
		}
		return all(eq(and(&ip.fragment, offsetMask), 0),
			either(eq(&ip.proto, packet.TCP), eq(&ip.proto, packet.UDP), all(eq(&ip.proto, packet.ICMP), eq(&bpf.As[icmpHeader](t).kind, echo))))
	}
	quoted := bpf.As[icmpError](&g.transport)
	return either(all(ge(&g.ip.length, IPLen+portsLen), names(&g.ip, &g.transport, sender)),
		all(eq(and(&g.ip.fragment, offsetMask), 0), g.isICMPError(), ge(&g.ip.length, IPLen+bpf.SizeOf[icmpError]()),
			eq(&quoted.ip.version, plainIPv4), names(&quoted.ip, bpf.As[transport](&quoted.start), !sender)))
}

// isAnswer holds for a packet to the NAT address that could be of a flow from there.
func (g *gateProgram) isAnswer() bpf.Cond {
	return all(g.namesFlow(responder), either(not(g.isICMPError()), eq(&bpf.As[icmpError](&g.transport).ip.src, &g.ip.dst)))
}

// readFlow is for a packet that names its flow. It sets all of the key but its port, copies the VM's side's port, and gives where that is.
func (g *gateProgram) readFlow(sender role, port any) (portAt *uint64) {
	portAt = g.Var(0)
	read := func(ip *ipHeader, t *transport, sender role) {
		peer, own, service := &ip.dst, &t.srcPort, &t.dstPort
		if sender == responder {
			peer, own, service = &ip.src, service, own
		}
		at := func(field *bpf.BE16, service any) {
			g.Set(port, field)
			g.Set(portAt, offsetIn(&g.frame, field))
			g.Set(&g.key.Service, service)
		}
		g.Set(&g.key.Peer, peer)
		g.Set(&g.key.Proto, &ip.proto)
		g.If(eq(&ip.proto, packet.ICMP), func() { at(&bpf.As[icmpHeader](t).id, 0) }, func() { at(own, service) })
	}
	quoted := bpf.As[icmpError](&g.transport)
	g.If(g.isICMPError(), func() { read(&quoted.ip, bpf.As[transport](&quoted.start), !sender) }, func() { read(&g.ip, &g.transport, sender) })
	return portAt
}

// setPort changes a port in the kernel's packet.
func (g *gateProgram) setPort(at *uint64, from, to any) {
	const size = 2
	was, now := bpf.New[bpf.BE16](g.Builder), bpf.New[bpf.BE16](g.Builder)
	g.Set(was, from)
	g.Set(now, to)
	change := func(proto uint8, sumAt, flags int) {
		g.If(g.is(proto), func() {
			g.do(asm.FnL4CsumReplace, bpf.Packet, sumAt, bpf.As[uint16](was), bpf.As[uint16](now), flags|size)
		})
	}
	change(packet.TCP, tcpSumAt, 0)
	change(packet.UDP, UdpSumAt, unix.BPF_F_MARK_MANGLED_0)
	change(packet.ICMP, icmpSumAt, 0)
	g.do(asm.FnSkbStoreBytes, bpf.Packet, at, bpf.Address(now), size, 0)
}

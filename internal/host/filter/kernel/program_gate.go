package kernel

import (
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// The gate is the host's end of the way to the outside. It has a program for each direction.

const pass = 0

// assembleGateOut takes what comes from the switch. The host ignores those frames,
// which are not for its MAC address, but for the ones that this finds it will forward.
func assembleGateOut(m *kernelMaps, nat *natMaps) asm.Instructions {
	return bpf.Program(m.GateScratch, func(b *bpf.Builder) {
		g := newGateProgram(b, m, nat)
		g.begin()
		q := &g.route
		bpf.Copy(b, q, bpf.New[routeQuery](b))
		g.Set(&q.family, unix.AF_INET)
		g.Set(&q.device, &g.skb.device)
		g.Set(&q.src, &g.ip.src)
		g.Set(&q.dst, &g.ip.dst)
		route := g.Helper(asm.FnFibLookup, bpf.Packet, bpf.Address(q), unsafe.Sizeof(*q), 0)
		g.ReturnIf(all(ne(route, unix.BPF_FIB_LKUP_RET_SUCCESS), ne(route, unix.BPF_FIB_LKUP_RET_NO_NEIGH),
			ne(route, unix.BPF_FIB_LKUP_RET_FRAG_NEEDED), ne(route, unix.BPF_FIB_LKUP_RET_UNSUPP_LWT)), bpf.Drop)
		g.Set(&g.at.place, &g.eth.from.low)
		g.Set(&g.room, shr(&g.at.place, placeBits))
		g.If(eq(route, unix.BPF_FIB_LKUP_RET_NO_NEIGH), func() {
			reason := g.askForNeighbour(&q.dst) // which has become the next hop
			g.If(ne(reason, 0), func() {
				g.count(reason)
				g.Return(bpf.Drop)
			})
		})
		kind := g.Var(unix.PACKET_HOST)
		g.If(eq(&g.eth.from.mark, markMasquerade), func() {
			g.Set(kind, awaitsRules)
			g.measure()
			g.Set(&g.own.source, 0)
			g.If(g.isFragment(), g.masqueradePiece, func() { g.Set(&g.eth.from.mark, g.masquerade()) })
			g.ReturnIf(eq(&g.eth.from.mark, 0), bpf.Drop)
			g.If(ne(&g.eth.from.mark, markMasquerade), func() {
				g.Set(&g.eth.from.high, 0)
				g.SetIf(eq(route, unix.BPF_FIB_LKUP_RET_NO_NEIGH), &g.eth.from.high, 1)
				g.Set(&g.eth.from.low, &g.own.source)
			})
			g.write(0, &g.eth, ethLen)
		})
		g.Helper(asm.FnSkbChangeType, bpf.Packet, kind)
		g.Return(pass)
	})
}

// masqueradePiece sets a fragment's mark. Only the first has a port, and the rest share its fate.
// All VMs have one address out there, so each one's identifiers are shifted by a secret, lest it aim at another's datagram.
func (g *gateProgram) masqueradePiece() {
	seed := g.Var(&pageOf[roomHeader](g.program, &g.room, 0).seeds[0])
	note, datagram := bpf.New[pieceNote](g.Builder), g.Var(xor(g.datagramWith(&g.ip.dst), seed))
	g.If(eq(&g.offset, 0), func() {
		g.Set(&note.mark, g.masquerade())
		g.Set(&note.source, &g.own.source)
		g.Set(&note.time, &g.now)
		g.If(ne(g.Put(g.nat.Notes, datagram, note), 0), g.Abort)
	}, func() {
		g.Set(&note.mark, 0)
		bpf.IfFound(g.Builder, g.nat.Notes, datagram, func(n *pieceNote) {
			g.SetIf(gt(add(&n.time, noteLife), &g.now), &note.mark, &n.mark)
			g.Set(&g.own.source, &n.source)
		})
		// The switch sends the pieces in their order. A note that stayed would push out those of others' answers.
		g.If(eq(&g.more, 0), func() { g.Delete(g.nat.Notes, datagram) })
	})
	g.Set(&g.eth.from.mark, &note.mark)
	shifted := bpf.New[bpf.BE16](g.Builder)
	g.Set(shifted, add(&g.ip.id, shr(mul(xor(seed, &g.ip.dst), uint64(hashFactor)), 48)))
	g.do(asm.FnL3CsumReplace, bpf.Packet, offsetIn(&g.frame, &g.ip.sum), as[uint16](&g.ip.id), as[uint16](shifted), len(shifted))
	g.do(asm.FnSkbStoreBytes, bpf.Packet, offsetIn(&g.frame, &g.ip.id), bpf.Address(shifted), len(shifted), 0)
}

// datagramWith leaves bits 24 to 31 free, for an alias.
func (g *gateProgram) datagramWith(peer *bpf.BE32) bpf.Expr {
	return or(shl(peer, 32), shl(&g.ip.id, 8), &g.ip.proto)
}

// masquerade gives the packet its flow's port, and then its mark, or zero if it has no port.
func (g *gateProgram) masquerade() *uint64 {
	return g.function("masquerade", func() {
		// No other ICMP than these has a flow.
		g.ReturnIf(all(g.is(packet.ICMP), ne(g.icmpKind(), packet.EchoRequest), not(g.isICMPError())), markMapped)
		g.Set(&g.own.vm, vmOf(&g.eth.to))
		portAt := g.readFlow(initiator, &g.own.caller)
		g.If(eq(g.recall(), 0), func() {
			g.If(eq(g.addMapping(ne(portAt, 0)), 0), func() {
				g.count(packet.FlowLimit)
				g.Return(0)
			})
		})
		g.setPort(portAt, &g.own.caller, &g.key.port)
		g.If(g.isICMPError(), func() {
			quoted, called := &as[icmpError](&g.transport).ip, g.Var(natAlias) // The host's rules put their address in its place.
			g.SetIf(ne(&g.own.source, 0), called, &g.own.source)
			g.setAddr(&quoted.dst, quoted, called)
			g.Return(markMapped)
		})
		g.ReturnIf(not(either(sharedPorts.has(&g.key.port), privatePorts.has(&g.key.port))), markListed)
		g.Return(markMapped)
	})
}

// assembleGateIn takes what goes to the switch, and gives answers back their VMs' addresses and ports.
func assembleGateIn(m *kernelMaps, nat *natMaps) asm.Instructions {
	return bpf.Program(m.GateScratch, func(b *bpf.Builder) {
		g := newGateProgram(b, m, nat)
		g.begin()
		aliased := isAlias(&g.ip.dst)
		// The host reports on a packet that it cannot forward before it has changed the address.
		hostsError := all(eq(&g.skb.cameBy, 0), g.isICMPError())
		g.ReturnIf(either(ne(&g.eth.kind, unix.ETH_P_IP), ne(&g.ip.version, plainIPv4), not(either(aliased, hostsError))), pass)
		g.measure()
		to := bpf.New[receiver](b)
		g.Set(&to.vm, 0)
		g.If(ne(&g.offset, 0), func() {
			g.If(aliased, func() { g.followFirstPiece(to) })
		}, func() {
			portAt := g.readFlow(responder, &g.key.port)
			g.ifMapped(&g.key, func(m *mapping) {
				g.ReturnIf(all(not(aliased), ne(&m.addr, &g.ip.dst)), pass)
				bpf.Copy(b, to, &m.receiver)
				g.note(m, &m.gotFIN)
				g.setPort(portAt, &g.key.port, &m.caller)
			})
			g.If(all(aliased, eq(&to.vm, 0)), g.prolongRest)
			g.If(all(aliased, ne(&g.more, 0)), func() { g.noteFirstPiece(to) })
		})
		g.ReturnIf(eq(&to.vm, 0), pass) // The switch has no VM at the alias.
		g.If(aliased, func() {
			g.Set(&g.ip.sum, 0)
			g.Set(as[uint16](&g.ip.sum), g.checksumOf(&g.ip))
			g.write(ethLen, &g.ip, ipLen)
			quoted := &as[icmpError](&g.transport).ip
			g.If(all(eq(&g.offset, 0), g.isICMPError(), ne(&quoted.src, &g.ip.dst)), func() { g.setAddr(&quoted.src, quoted, &to.addr) })
			g.translate(&g.ip.dst, &quoted.src, &to.addr)
		})
		g.setMAC(&g.eth.to, vmMark, &to.vm)
		g.setMAC(&g.eth.from, markAnswer, 0)
		g.write(0, &g.eth, ethLen)
		g.Return(pass)
	})
}

// wasMasqueraded holds, in the switch, for a packet that came to one of the host's own addresses.
func (p *program) wasMasqueraded() bpf.Cond {
	return all(p.fromOutside(), eq(&p.eth.from.mark, markAnswer))
}

// overspends holds if an account is paid up further ahead than it may be. Otherwise it is charged.
func (g *gateProgram) overspends(paidUntil *uint64, ahead, price any) bpf.Cond {
	over := g.Var(1)
	g.SetIf(lt(paidUntil, &g.now), paidUntil, &g.now)
	g.If(lt(paidUntil, add(&g.now, ahead)), func() {
		g.Atomic(asm.AddAtomic, paidUntil, price)
		g.Set(over, 0)
	})
	return ne(over, 0)
}

func (g *gateProgram) icmpKind() *uint8 { return &as[icmpHeader](&g.transport).kind }

// measure does what the gate needs of parse.
func (g *gateProgram) measure() {
	g.readPlace()
	g.readTCP()
}

// readFlow sets all of the key but its port, given the sender's role. It copies the VM's side's port, and gives where that is, or zero if it has none.
func (g *gateProgram) readFlow(sender role, port any) (portAt *uint64) {
	portAt = g.Var(0)
	read := func(ip *ipHeader, t *transport, sender role) {
		peer, own, service := &ip.dst, &t.srcPort, &t.dstPort
		if sender == responder {
			peer, own, service = &ip.src, service, own
		}
		at := func(field *bpf.BE16) {
			g.Set(port, field)
			g.Set(portAt, offsetIn(&g.frame, field))
		}
		g.Set(&g.key.peer, peer)
		g.Set(&g.key.proto, &ip.proto)
		g.Set(&g.key.service, 0)
		g.Set(port, 0)
		g.If(eq(&ip.proto, packet.ICMP), func() { at(&as[icmpHeader](t).id) })
		g.If(either(eq(&ip.proto, packet.TCP), eq(&ip.proto, packet.UDP)), func() {
			g.Set(&g.key.service, service)
			at(own)
		})
	}
	quoted := as[icmpError](&g.transport)
	g.If(g.isICMPError(), func() { read(&quoted.ip, as[transport](&quoted.start), !sender) }, func() { read(&g.ip, &g.transport, sender) })
	return portAt
}

// setPort changes a port in the kernel's packet, unless its place is zero.
func (g *gateProgram) setPort(at *uint64, from, to any) {
	const size = 2
	g.If(ne(at, 0), func() {
		was, now := bpf.New[bpf.BE16](g.Builder), bpf.New[bpf.BE16](g.Builder)
		g.Set(was, from)
		g.Set(now, to)
		change := func(proto uint8, sumAt, flags int) {
			g.If(g.is(proto), func() { g.do(asm.FnL4CsumReplace, bpf.Packet, sumAt, as[uint16](was), as[uint16](now), flags|size) })
		}
		change(packet.TCP, tcpSumAt, 0)
		change(packet.UDP, udpSumAt, unix.BPF_F_MARK_MANGLED_0)
		change(packet.ICMP, icmpSumAt, 0)
		g.do(asm.FnSkbStoreBytes, bpf.Packet, at, bpf.Address(now), size, 0)
	})
}

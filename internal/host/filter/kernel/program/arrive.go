package program

import (
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// vmMark is the first byte of every VM's own MAC address.
var vmMark = id.VM(0).MAC()[0]

// arrive checks the packet, the lease and both ends' bindings. It gives the reason to drop, as most functions do.
func (p *program) arrive() *uint64 {
	return p.function("arrive", func() {
		p.If(p.fromTunnel(), p.arriveFromTunnel)
		p.If(p.fromOutside(), p.arriveFromOutside)
		p.arriveFromPort()
	})
}

func (p *program) arriveFromPort() {
	p.must(p.enter(or(layout.DeviceKey, &p.sentBy)))
	p.Set(&p.sendersRoom, &p.room)
	p.must(p.parse())
	p.ReturnIf(either(ne(&p.ip.src, &p.port.Addr), not(p.isOwnMAC(&p.eth.from))), packet.Spoofed)
	p.must(p.openTenant())
	p.bindOwn(&p.from)
	p.bind(&p.to, &p.ip.dst)
	p.Return(0)
}

func (p *program) arriveFromTunnel() {
	p.readTunnel()
	p.SetIf(eq(&p.eth.from.mark, packet.MarkReply), &p.reply, 1)
	p.ReturnIf(all(eq(&p.reply, 0), ne(&p.eth.from.mark, packet.MarkInitiator)), packet.Malformed)
	p.Set(&p.inbound, 1)
	p.must(p.enter(vmOf(&p.eth.to)))
	p.must(p.parse())
	p.must(p.openTenant())
	p.bindOwn(&p.to)
	p.bind(&p.from, &p.ip.src)
	p.ReturnIf(either(ne(&p.ip.dst, &p.to.addr), eq(&p.from.vm, 0)), packet.Unbound)
	p.If(not(p.cameFrom(&p.from.host)), func() { p.ReturnIf(not(p.cameFrom(&p.from.second)), packet.Unbound) })
	p.checkSecret()
	p.Return(0)
}

func (p *program) readTunnel() {
	via := &p.cameVia
	p.ReturnIf(ne(p.Helper(asm.FnSkbGetTunnelKey, bpf.Packet, bpf.Address(via), unsafe.Sizeof(*via), 0), 0), packet.Malformed)
	// The socket listens on all of the host's addresses, and only the tunnel's is closed to VMs on every port.
	p.ReturnIf(ne(&via.local, &p.host.TunnelAddr), packet.Unbound)
}

func (p *program) cameFrom(host *id.Host) bpf.Cond {
	return all(ne(host, 0), eq(p.fact(layout.RouteKey, host)[0], &p.cameVia.remote))
}

// checkSecret is packet.Tunnel.Mask.
func (p *program) checkSecret() {
	mask := p.Var(or(shl(xor(&p.cameVia.id, &p.tenant), id.VMBits), xor(vmOf(&p.eth.from), &p.from.vm)))
	p.ReturnIf(not(p.accepts(mask)), packet.Spoofed)
}

// arriveFromOutside is the one place at which a packet comes in from the outside.
func (p *program) arriveFromOutside() {
	p.Set(&p.inbound, 1)
	p.must(p.parse())
	own := p.Var(&p.ip.dst)
	p.If(p.wasMasqueraded(), p.findAnswered, func() {
		way := p.fact(layout.LocalKey, &p.ip.dst)
		p.If(ne(way[1], 0), func() {
			p.Set(own, way[1])
			p.Set(&p.floating, &p.ip.dst)
		})
		p.Set(&p.port.Tenant, way[0])
	})
	p.must(p.openTenant())
	// The way may be left from a VM that had the address from a pool.
	p.If(all(eq(&p.floating, 0), not(p.wasMasqueraded())), func() { p.ReturnIf(p.inRange(own), packet.Unbound) })
	p.bind(&p.to, own)
	p.setOutside(&p.from, &p.ip.src)
	p.If(ne(&p.relayed, 0), p.checkRelay, func() { p.returnToRelay(own) })
	p.ReturnIf(either(not(p.isLocal(&p.to)), all(p.wasMasqueraded(), ne(vmOf(&p.eth.to), &p.to.vm))), packet.Unbound)
	p.If(ne(&p.floating, 0), func() {
		p.ReturnIf(ne(p.floatingOf(own), &p.floating), packet.Unbound)
		p.translateIn()
	})
	p.must(p.reachNeighbour())
	p.ReturnIf(p.inBlocks(layout.PoolsKey, &p.ip.src), packet.Spoofed)
	p.If(either(p.isFragment(), not(p.isICMPError())), func() { p.ReturnIf(p.inRange(&p.ip.src), packet.Spoofed) })
	p.If(all(eq(&p.floating, 0), not(p.wasMasqueraded())), func() { p.ReturnIf(p.inBlocks(layout.FloatingPoolsKey, &p.ip.src), packet.Spoofed) })
	p.Return(0)
}

// reachNeighbour enters the room of a receiver that the window has on this host.
func (p *program) reachNeighbour() *uint64 {
	return p.function("reach_neighbour", func() {
		p.Set(&p.inbound, 1)
		p.must(p.enter(&p.to.vm))
		p.If(ne(&p.port.Tenant, &p.tenant), func() {
			p.Set(&p.room, 0)
			p.Return(packet.Unbound)
		})
		p.ReturnIf(ne(&p.port.Addr, &p.to.addr), packet.Unbound)
		p.Set(&p.to.device, &p.port.Device)
	})
}

// enter makes a room the packet's, given a key of the ports map.
func (p *program) enter(portKey any) *uint64 {
	return p.Call("enter", func(params []*uint64) {
		p.Set(&p.room, 0)
		missing := func() { p.Return(packet.NotRunning) }
		slot := p.Var(bpf.Lookup[uint32](p.Builder, p.maps.Ports, missing, params[0]))
		room := bpf.Lookup[layout.RoomHeader](p.Builder, p.maps.Rooms, missing, slot, 0)
		// The kernel may give a hash map's value to another key while a program reads it.
		p.If(all(ne(&room.VM, params[0]), ne(or(layout.DeviceKey, &room.Device), params[0])), missing)
		p.Set(&p.room, slot)
		bpf.Copy(p.Builder, &p.port, &room.Identity)
		bpf.Copy(p.Builder, &p.seeds, &room.Seeds)
		p.Set(&p.detachments, and(shl(&room.Detachments, layout.DetachShift), uint64(layout.DetachMask)))
	}, portKey)
}

// bindOwn refuses the room's VM unless the whole window has it at its address on this host.
func (p *program) bindOwn(e *end) {
	p.bind(e, &p.port.Addr)
	p.SetIf(p.standsBy(e), &p.room, 0) // This host gets a copy of every packet, whose loss is none of the VM's.
	p.ReturnIf(either(ne(&e.vm, &p.port.VM), not(p.isLocal(e))), packet.Unbound)
	p.Set(&e.device, &p.port.Device)
}

func (p *program) isOwnMAC(m *mac) bpf.Cond { return all(eq(&m.mark, vmMark), eq(vmOf(m), &p.port.VM)) }

// parse is packet.Parse, and then the check of the lease.
func (p *program) parse() *uint64 {
	return p.function("parse", func() {
		malformedIf := func(any ...bpf.Cond) { p.ReturnIf(either(any...), packet.Malformed) }
		p.ReturnIf(either(ne(&p.eth.kind, unix.ETH_P_IP), ne(&p.skb.vlanPresent, 0), le(&p.skb.len, EthLen), ne(shr(&p.ip.version, 4), 4)), packet.NotIPv4)
		malformedIf(ne(&p.ip.version, plainIPv4), lt(&p.ip.length, IPLen), gt(add(&p.ip.length, EthLen), &p.skb.len), ne(p.checksumOf(&p.ip), 0))
		p.readPlace()
		p.If(p.isFragment(), func() {
			malformedIf(eq(&p.size, 0), all(ne(&p.more, 0), ne(and(&p.size, 7), 0)), gt(add(&p.offset, &p.ip.length), packet.MaxLen),
				ne(&p.skb.gsoSize, 0), all(eq(&p.offset, 0), p.isICMPError()))
		})
		p.If(eq(&p.offset, 0), func() {
			udpLength := bpf.As[bpf.BE16](&p.seq)
			malformedIf(
				all(p.is(packet.TCP), either(lt(&p.size, tcpLen), lt(p.tcpHeaderLen(), tcpLen), gt(p.tcpHeaderLen(), &p.size))),
				all(p.is(packet.UDP), either(lt(&p.size, 8), all(eq(&p.more, 0), ne(udpLength, &p.size)))),
				all(p.is(packet.ICMP), lt(&p.size, 8)))
			p.readTCP()
		})
		p.ReturnIf(ge(&p.now, &p.host.Lease), packet.NoLease)
	})
}

const (
	plainIPv4  = 0x45 // with no options
	offsetMask = 0x1fff
)

func (p *program) readPlace() {
	p.Set(&p.offset, shl(and(&p.ip.fragment, offsetMask), 3))
	p.Set(&p.size, sub(&p.ip.length, IPLen))
	p.Set(&p.more, and(shr(&p.ip.fragment, 13), 1))
}

// readTCP counts the payload of all the pieces so far, and one byte for those to come.
func (p *program) readTCP() {
	p.If(p.is(packet.TCP), func() {
		p.Set(&p.tcpFlags, &p.flags)
		p.Set(&p.tcpPayload, sub(add(&p.offset, &p.size, &p.more), p.tcpHeaderLen()))
	}, func() {
		p.Set(&p.tcpFlags, 0)
		p.Set(&p.tcpPayload, 0)
	})
}

func (p *program) is(proto uint8) bpf.Cond { return eq(&p.ip.proto, proto) }
func (p *program) isFragment() bpf.Cond    { return ne(or(&p.offset, &p.more), 0) }
func (p *program) tcpHeaderLen() bpf.Expr  { return shl(shr(&p.words, 4), 2) }

func (p *program) isICMPError() bpf.Cond {
	kind := &bpf.As[icmpHeader](&p.transport).kind
	return all(p.is(packet.ICMP), either(eq(kind, 3), eq(kind, 11), eq(kind, 12)))
}

// checksumOf is zero for a header that holds its own, and is in the machine's byte order.
func (p *program) checksumOf(ip *ipHeader) bpf.Expr {
	words := bpf.As[[IPLen / 4]uint32](ip)
	return p.fold(p.Var(add(&words[0], &words[1], &words[2], &words[3], &words[4])))
}

// fold makes a checksum of a sum of up to 48 bits.
func (p *program) fold(sum *uint64) bpf.Expr {
	for range 4 {
		p.Set(sum, add(and(sum, 0xffff), shr(sum, 16)))
	}
	return xor(sum, 0xffff)
}

func (p *program) isARP() bpf.Cond {
	return all(eq(&p.eth.kind, unix.ETH_P_ARP), not(p.fromTunnel()), not(p.fromOutside()))
}

// answerARP tells a VM that asks in its own name where the gateway is. That takes no lease, since it lets nothing pass.
func (p *program) answerARP() *uint64 {
	const request, reply = 1, 2
	return p.function("answer_arp", func() {
		arp := bpf.As[arpPacket](&p.ip)
		p.ReturnIf(either(ne(p.enter(or(layout.DeviceKey, &p.skb.device)), 0), lt(&p.skb.len, EthLen+unsafe.Sizeof(*arp))), bpf.Drop)
		p.If(either(not(p.isOwnMAC(&p.eth.from)), not(p.isOwnMAC(&arp.sender)), all(ne(&arp.senderAddr, &p.port.Addr), ne(&arp.senderAddr, 0))), func() {
			p.count(packet.Spoofed)
			p.Return(bpf.Drop)
		})
		p.ReturnIf(either(ne(&arp.op, request), ne(&arp.targetAddr, gateway)), bpf.Drop)
		p.Set(&arp.op, reply)
		p.Set(&arp.targetAddr, &arp.senderAddr)
		p.Set(&arp.senderAddr, gateway)
		p.setMACsToVM(&arp.target, &arp.sender, &p.port.VM)
		p.setMACsToVM(&p.eth.to, &p.eth.from, &p.port.VM)
		p.write(0, &p.frame, EthLen+unsafe.Sizeof(*arp))
		p.Return(p.send(&p.port.Device))
	})
}

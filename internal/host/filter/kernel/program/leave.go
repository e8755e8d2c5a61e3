package program

import (
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

var gateway = policy.AddrFrom(driver.Gateway)

const initialTTL = 64

// address readies the packet for its next hop, and gives the device that leads there, or zero.
func (p *program) address() *uint64 {
	return p.function("address", func() {
		done := func(device any) {
			p.write(0, &p.eth, EthLen)
			p.Return(device)
		}
		p.If(ne(&p.to.device, 0), func() {
			p.setMACsToVM(&p.eth.to, &p.eth.from, &p.to.vm)
			done(&p.to.device)
		})
		p.If(eq(&p.to.vm, 0), func() {
			p.addressToOutside()
			done(&p.host.OutsideDevice)
		})
		p.findRoutes()
		p.ReturnIf(eq(&p.routes[0].addr, 0), 0)
		secret, via := p.Var(&p.secrets().Send), &p.sentVia
		p.Set(&via.id, xor(&p.tenant, shr(secret, id.VMBits)))
		p.Set(&via.local, &p.host.TunnelAddr)
		p.Set(&via.ttl, initialTTL)
		p.setMAC(&p.eth.to, vmMark, &p.to.vm)
		p.setMAC(&p.eth.from, packet.MarkInitiator, xor(&p.from.vm, secret))
		p.SetIf(ne(&p.reply, 0), &p.eth.from.mark, packet.MarkReply)
		p.SetIf(eq(&p.from.vm, 0), &p.eth.from.mark, packet.MarkRelayed)
		p.write(0, &p.eth, EthLen)
		p.aimAtHosts()
		p.Return(&p.host.TunnelDevice)
	})
}

// addressToOutside is the one place at which a packet leaves for the outside. Its MAC addresses tell the gate whether to masquerade it, and as which flow.
func (p *program) addressToOutside() {
	p.setMAC(&p.eth.to, vmMark, &p.from.vm)
	p.translateOut()
	p.setMAC(&p.eth.from, layout.MarkMasquerade, or(shl(&p.room, layout.PlaceBits), and(&p.flow.place, 1<<layout.PlaceBits-1)))
	p.SetIf(ne(or(&p.reply, &p.floating), 0), &p.eth.from.mark, layout.MarkDirect)
}

func (p *program) setMACsToVM(to, from *mac, vm any) {
	p.setMAC(to, vmMark, vm)
	p.setMAC(from, driver.GatewayMAC[0], id.VMFromMAC([6]byte(driver.GatewayMAC)))
}

// write copies from the frame to the kernel's packet, whose running checksum starts after the Ethernet header.
func (p *program) write(offset int, from, size any) {
	flags := 0
	if offset >= EthLen {
		flags = unix.BPF_F_RECOMPUTE_CSUM
	}
	p.do(asm.FnSkbStoreBytes, bpf.Packet, offset, bpf.Address(from), size, flags)
}

func (p *program) resize(size any) { p.do(asm.FnSkbChangeTail, bpf.Packet, size, 0) }

// send gives the program's verdict.
func (p *program) send(device any) *uint64 {
	verdict := p.Var(bpf.Drop)
	p.If(ne(device, 0), func() { p.Set(verdict, p.Helper(asm.FnRedirect, device, 0)) })
	return verdict
}

func (p *program) count(reason any) {
	p.Call("count", func(params []*uint64) {
		p.ReturnIf(eq(&p.room, 0), 0)
		p.countAt(p.dropAt(params[0]))
		p.noteRefusal(params[0])
	}, reason)
}

// dropAt is the place of the packet's counter among its room's drops.
func (p *program) dropAt(reason any) bpf.Expr {
	return add(reason, mul(&p.inbound, layout.DropReasons))
}

func (p *program) countAt(at any) {
	drops := pageOf[layout.RoomHeader](p, &p.room, 0).Drops[:]
	p.Atomic(asm.AddAtomic, bpf.Element(p.Builder, drops, at), 1)
}

// drop gives the verdict for a packet that may not pass, which sends a reset in its place if one is due.
func (p *program) drop(reason any) *uint64 {
	const dhcpPorts = 68<<16 | 67
	return p.Call("drop", func(params []*uint64) {
		reason := params[0]
		// The VM's driver has heard its request for an address before the program.
		p.ReturnIf(all(eq(&p.inbound, 0), eq(&p.eth.kind, unix.ETH_P_IP), eq(&p.ip.dst, ^uint32(0)), eq(bpf.As[bpf.BE32](&p.srcPort), dhcpPorts)), bpf.Drop)
		p.count(reason)
		p.If(ne(&p.ring, 0), func() {
			p.release(0)
			p.ReturnIf(ne(&p.more, 0), bpf.Drop)
			p.readTCP()
		})
		p.ReturnIf(either(ne(reason, packet.NoFlow), not(p.is(packet.TCP)), ne(and(&p.tcpFlags, packet.RST), 0), p.wasMasqueraded()), bpf.Drop)
		p.becomeReset()
		p.Return(p.send(p.address()))
	}, reason)
}

// becomeReset is flow.Reset.
func (p *program) becomeReset() {
	sender := bpf.New[end](p.Builder)
	bpf.Copy(p.Builder, sender, &p.from)
	bpf.Copy(p.Builder, &p.from, &p.to)
	bpf.Copy(p.Builder, &p.to, sender)
	p.Set(&p.reply, 1)
	p.Set(&p.offset, 0)
	p.Set(&p.size, tcpLen)

	p.If(ne(and(&p.tcpFlags, packet.ACK), 0), func() {
		p.Set(&p.seq, &p.ack)
		p.Set(&p.ack, 0)
		p.Set(&p.flags, packet.RST)
	}, func() {
		p.Set(&p.ack, add(&p.seq, &p.tcpPayload, and(&p.tcpFlags, packet.FIN)))
		p.Set(&p.seq, 0)
		p.Set(&p.flags, packet.RST|packet.ACK)
	})
	for _, f := range [][2]any{
		{&p.srcPort, p.Var(&p.dstPort)}, {&p.dstPort, p.Var(&p.srcPort)}, {&p.words, tcpLen / 4 << 4}, {&p.window, 0xffff}, {&p.sum, 0}, {&p.urgent, 0},
		{&p.ip.src, &p.from.addr}, {&p.ip.dst, &p.to.addr}, {&p.ip.length, IPLen + tcpLen}, {&p.ip.ttl, initialTTL},
		{&p.ip.tos, 0}, {&p.ip.id, 0}, {&p.ip.fragment, 0}, {&p.ip.sum, 0},
	} {
		p.Set(f[0], f[1])
	}
	p.Set(bpf.As[uint16](&p.ip.sum), p.checksumOf(&p.ip))
	p.resize(EthLen + IPLen + tcpLen)
	p.write(EthLen, &p.ip, IPLen+tcpLen)

	// The kernel adds the second sum only if no device is going to.
	const pseudoRest = (packet.TCP + tcpLen) << 8
	pseudo := p.Helper(asm.FnCsumDiff, 0, 0, bpf.Address(&p.ip.src), 8, pseudoRest)
	p.Helper(asm.FnL4CsumReplace, bpf.Packet, tcpSumAt, 0, pseudo, unix.BPF_F_PSEUDO_HDR)
	p.Helper(asm.FnL4CsumReplace, bpf.Packet, tcpSumAt, 0, p.Helper(asm.FnCsumDiff, 0, 0, bpf.Address(&p.transport), tcpLen, 0), 0)
}

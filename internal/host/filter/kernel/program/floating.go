package program

import (
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// floatingOf is policy.Table.Floating, for a VM that the window has on this host.
func (p *program) floatingOf(own any) *uint64 {
	addr, found := p.Var(0), p.find(&p.store, or(layout.FloatingKey, own))
	p.If(ne(found, 0), func() {
		f := cellOf[layout.Fact](p, &p.store, found)
		p.SetIf(le(&f.Values[1], &p.floor), addr, &f.Values[0])
	})
	return addr
}

// sharesAddress is the rest of flow.Room.find, after findRecord.
func (p *program) sharesAddress(found, opens any) bpf.Cond {
	p.If(eq(&p.to.vm, 0), func() {
		p.If(all(ne(found, 0), eq(opens, 0), eq(&p.flow.floating, 0)), func() { p.Set(&p.floating, 0) }, func() {
			p.Set(&p.floating, p.floatingOf(&p.from.addr))
		})
	})
	return all(ne(found, 0), eq(&p.flow.floating, &p.floating))
}

// translateIn is packet.WithDst, for the kernel's packet and for the frame.
func (p *program) translateIn() {
	quoted := &bpf.As[icmpError](&p.transport).ip
	p.translate(&p.ip.dst, &quoted.src, &p.to.addr)
	p.SetIf(all(p.isICMPError(), eq(&quoted.src, &p.floating)), &quoted.src, &p.to.addr)
	p.Set(&p.ip.dst, &p.to.addr)
}

// translateOut is packet.WithSrc, for the kernel's packet alone, if it is due.
func (p *program) translateOut() {
	p.If(all(ne(&p.floating, 0), eq(&p.to.vm, 0)), func() {
		p.function("translate_out", func() { p.translate(&p.ip.src, &bpf.As[icmpError](&p.transport).ip.dst, &p.floating) })
	})
}

// translate changes, in the kernel's packet, the address that the frame has in one place, and that an ICMP error may have in another.
func (p *program) translate(outer, quoted *bpf.BE32, to any) {
	const portsLen = 8
	now := p.setAddr(outer, &p.ip, to)
	change := func(sumAt, flags int) {
		p.do(asm.FnL4CsumReplace, bpf.Packet, sumAt, bpf.As[uint32](outer), now, flags|unix.BPF_F_PSEUDO_HDR|addrLen)
	}
	p.If(all(eq(&p.offset, 0), ge(&p.size, portsLen)), func() {
		p.If(p.is(packet.TCP), func() { change(tcpSumAt, 0) })
		p.If(p.is(packet.DCCP), func() { change(UdpSumAt, 0) })
		p.If(either(p.is(packet.UDP), p.is(packet.UDPLite)), func() { change(UdpSumAt, unix.BPF_F_MARK_MANGLED_0) })
		p.If(all(p.isICMPError(), ge(&p.size, 8+IPLen+8), eq(quoted, outer)), func() { p.setAddr(quoted, &bpf.As[icmpError](&p.transport).ip, to) })
	})
}

const addrLen = 4

// setAddr changes one of a header's addresses in the kernel's packet, and gives the new bytes.
// The header's checksum changes by the opposite amount, so no sum that covers both does.
func (p *program) setAddr(addr *bpf.BE32, ip *ipHeader, to any) *uint32 {
	now := bpf.New[bpf.BE32](p.Builder)
	p.Set(now, to)
	p.do(asm.FnL3CsumReplace, bpf.Packet, offsetIn(&p.frame, &ip.sum), bpf.As[uint32](addr), bpf.As[uint32](now), addrLen)
	p.do(asm.FnSkbStoreBytes, bpf.Packet, offsetIn(&p.frame, addr), bpf.Address(now), addrLen, 0)
	return bpf.As[uint32](now)
}

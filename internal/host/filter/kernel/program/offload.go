package program

import (
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// A VM may leave a packet unfinished: it says where a device is to write a checksum, and how to cut the packet up.
// That work could change what was judged. So unless it is known to be harmless, the packet takes the plain way, and what comes out is judged.

// mostSegments keeps one packet from filling the CPU's queue, which all VMs share.
const mostSegments = 256

// finishFirst ends the program for a packet that is not yet as it will be on the wire. For any other from a VM, it sets sentBy.
func (p *program) finishFirst() {
	p.If(not(either(p.fromTunnel(), p.fromOutside())), func() {
		finished := eq(&p.skb.device, layout.PlainOutDevice)
		p.Set(&p.sentBy, &p.skb.device)
		p.SetIf(finished, &p.sentBy, &p.skb.mark)
		p.Set(&p.skb.mark, 0)
		ready := p.Var(0)
		p.If(ne(p.lacksChecksum(), 0), func() { p.Set(ready, p.hasUsualOffload()) }, func() { p.SetIf(eq(&p.skb.gsoSize, 0), ready, 1) })
		p.If(eq(ready, 0), func() {
			p.If(either(finished, p.hasTooManySegments()), func() {
				p.enter(or(layout.DeviceKey, &p.sentBy))
				p.count(packet.Malformed)
				p.Return(bpf.Drop)
			})
			p.returnByPlainWay()
		})
	})
}

func (p *program) returnByPlainWay() {
	p.Set(&p.skb.mark, &p.sentBy)
	p.Return(p.send(layout.PlainInDevice))
}

func (p *program) hasTooManySegments() bpf.Cond {
	return all(ne(&p.skb.gsoSize, 0), gt(&p.skb.len, mul(&p.skb.gsoSize, mostSegments)))
}

// lacksChecksum gives one if a device is to write a checksum. Just then does the kernel ignore a change to one.
// It tries that on the receiver's MAC address, which nothing reads, and which address replaces.
func (p *program) lacksChecksum() *uint64 {
	return p.function("lacks_checksum", func() {
		after := bpf.New[uint16](p.Builder)
		p.do(asm.FnL4CsumReplace, bpf.Packet, 0, 0, 1, 0)
		p.do(asm.FnSkbLoadBytes, bpf.Packet, 0, bpf.Address(after), unsafe.Sizeof(*after))
		p.ReturnIf(eq(after, bpf.As[uint16](&p.eth.to)), 1)
	})
}

// hasUsualOffload gives one if the checksum is to go in TCP's or UDP's own field, and any segments are TCP's and fit the MTU.
// Those have the packet's addresses and ports, and no flag that it lacks.
func (p *program) hasUsualOffload() *uint64 {
	const gsoTCPv4, gsoDodgy, gsoECN = 1, 2, 4
	return p.function("has_usual_offload", func() {
		at := KernelLayout()
		if at == nil {
			return
		}
		p.readPlace()
		p.ReturnIf(either(ne(&p.eth.kind, unix.ETH_P_IP), ne(&p.ip.version, plainIPv4), p.isFragment(), not(either(p.is(packet.TCP), p.is(packet.UDP)))), 0)
		skb, sumAt := p.Var(bpf.Packet), p.Var(UdpSumAt)
		p.SetIf(p.is(packet.TCP), sumAt, tcpSumAt)
		buffer, sum := peek[skbBuffer](p, skb, at.buffer), peek[skbSum](p, skb, at.sum)
		start := p.Var(sub(add(&buffer.head, &sum.start), &buffer.data))
		p.ReturnIf(either(ne(start, EthLen+IPLen), ne(add(start, &sum.offset), sumAt)), 0)
		p.ReturnIf(eq(&p.skb.gsoSize, 0), 1)
		p.ReturnIf(either(not(p.is(packet.TCP)), ne(add(&p.ip.length, EthLen), &p.skb.len), gt(add(&p.skb.gsoSize, IPLen, p.tcpHeaderLen()), &p.host.MTU)), 0)
		p.ReturnIf(p.hasTooManySegments(), 0)
		kind := peek[uint32](p, add(&buffer.head, peek[uint32](p, skb, at.end)), at.gsoType)
		p.ReturnIf(eq(or(kind, gsoDodgy|gsoECN), gsoTCPv4|gsoDodgy|gsoECN), 1)
	})
}

// peek reads a field of one of the kernel's structures.
func peek[T any](p *program, base any, offset uint32) *T {
	field := bpf.New[T](p.Builder)
	p.do(asm.FnProbeReadKernel, bpf.Address(field), unsafe.Sizeof(*field), add(base, offset))
	return field
}

package program

import (
	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// These are the places of a room's allowances.
const sent, received = 0, 1

// laterPiecesBurst lets a datagram that has begun to pass do so whole, even at the lowest bandwidth.
const laterPiecesBurst = 4 * flow.Burst

// holdToBandwidth is flow.Allowance.Spend, for an allowed packet's ends on this host. It ends the program if one is over its limit.
func (p *program) holdToBandwidth() {
	// The length is the frame's, since a VM could hide any amount behind a short packet.
	length, packets, burst, over := p.Var(sub(&p.skb.len, EthLen)), p.Var(1), p.Var(flow.Burst), p.Var(0)
	p.If(ne(&p.skb.gsoSize, 0), func() { // It counts as the segments that the wire carries.
		headers := p.Var(IPLen + 8)
		p.SetIf(p.is(packet.TCP), headers, add(IPLen, p.tcpHeaderLen()))
		p.SetIf(gt(length, headers), packets, bpf.Div(sub(add(length, &p.skb.gsoSize), headers, 1), &p.skb.gsoSize))
		p.Set(length, add(mul(sub(packets, 1), headers), length))
	})
	p.If(ne(&p.offset, 0), func() {
		p.Set(length, &p.size)
		p.Set(burst, laterPiecesBurst)
	})
	p.eachAllowance(length, packets, func(a *layout.Allowance, price *uint64, room *uint64, direction int) {
		p.If(eq(over, 0), func() {
			p.If(p.overspends(&a.PaidUntil, burst, price), func() {
				p.Set(over, 1)
				p.Set(&p.room, room)
				p.Set(&p.inbound, direction)
			}, func() { p.countBytes(a, length) })
		})
	})
	p.If(ne(over, 0), func() {
		p.count(packet.BandwidthLimit)
		p.If(ne(&p.ring, 0), p.abandonDatagram)
		p.Return(bpf.Drop)
	})
}

// chargePiece is for a piece that has waited, and now follows one that has passed.
func (p *program) chargePiece(size any) {
	p.Call("charge_piece", func(params []*uint64) {
		p.eachAllowance(params[0], 1, func(a *layout.Allowance, price, _ *uint64, _ int) {
			p.Atomic(asm.AddAtomic, &a.PaidUntil, price)
			p.countBytes(a, params[0])
		})
	}, size)
}

func (p *program) countBytes(a *layout.Allowance, length *uint64) {
	p.If(all(ne(&p.from.vm, 0), ne(&p.to.vm, 0)), func() { p.Atomic(asm.AddAtomic, &a.Bytes[0], length) },
		func() { p.Atomic(asm.AddAtomic, &a.Bytes[1], length) })
}

// eachAllowance visits the sender's and then the receiver's, if they are on this host, with what some packets cost there.
func (p *program) eachAllowance(length, packets any, visit func(a *layout.Allowance, price, room *uint64, direction int)) {
	charge := p.Var(mul(packets, flow.LeastCharge))
	p.SetIf(gt(length, charge), charge, length)
	at := func(room *uint64, direction int) {
		a := &pageOf[layout.RoomHeader](p, room, 0).Allowances[direction]
		visit(a, p.Var(shr(mul(charge, &a.Price), flow.PriceShift)), room, direction)
	}
	p.If(ne(&p.sendersRoom, 0), func() { at(&p.sendersRoom, sent) })
	p.If(ne(&p.inbound, 0), func() { at(&p.room, received) })
}

// abandonDatagram frees the places of the packet's datagram. If pieces are still to come, the first stays and has them taken for copies.
func (p *program) abandonDatagram() {
	p.function("abandon_datagram", func() {
		p.eachPiece(&p.ring, func(q *layout.Piece, _ *uint64) {
			p.If(all(eq(&q.From, 0), ne(&p.to.vm, 0)), func() {
				p.Set(&q.To, pastTheEnd)
				p.Set(&q.Sent, 1)
				p.Set(&q.LossAt, 0)
			}, func() { p.forget(q) })
		})
	})
}

package program

import (
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// flowVars is the flow that the packet may belong to.
type flowVars struct {
	from, to               end
	proto, caller, service uint64
	// recordable is zero for ICMP that is no part of an echo.
	recordable uint64
	// masqueraded is policy.Flow.Masqueraded.
	masqueraded uint64
	key         layout.FlowKey
	buckets     [2]uint64
	// These are of its record. control is zero if it has none.
	place, control, ack, floating uint64
}

// role says whose a packet would be in its flow.
type role bool

const (
	initiator role = false
	responder role = true
)

// describe is flow's keyOfCall and keyOfAnswer. The flow's ends have been set.
func (p *program) describe(ip *ipHeader, t *transport, sender role) {
	f := &p.flow
	caller, service, echo := &t.srcPort, &t.dstPort, packet.EchoRequest
	if sender == responder {
		caller, service, echo = service, caller, packet.EchoReply
	}
	p.Set(&f.proto, &ip.proto)
	p.Set(&f.recordable, 1)
	p.Set(&f.control, 0)
	p.If(either(eq(&f.proto, packet.TCP), eq(&f.proto, packet.UDP)), func() {
		p.Set(&f.caller, caller)
		p.Set(&f.service, service)
	}, func() {
		p.Set(&f.caller, 0)
		p.Set(&f.service, 0)
	})
	p.If(eq(&f.proto, packet.ICMP), func() {
		icmp := bpf.As[icmpHeader](t)
		p.Set(&f.caller, &icmp.id)
		p.If(eq(&icmp.kind, echo), func() { p.Set(&f.service, or(packet.EchoRequest<<8, &icmp.code)) }, func() {
			p.Set(&f.service, bpf.As[bpf.BE16](icmp))
			p.Set(&f.recordable, 0)
		})
	})
}

// setEnds makes the packet's sender the flow's initiator, or its responder.
func (p *program) setEnds(sender role) (senderEnd *end) {
	senderEnd, receiverEnd := &p.flow.from, &p.flow.to
	if sender == responder {
		senderEnd, receiverEnd = receiverEnd, senderEnd
	}
	bpf.Copy(p.Builder, senderEnd, &p.from)
	bpf.Copy(p.Builder, receiverEnd, &p.to)
	return senderEnd
}

// denial judges the flow, unless its record says that the tenant's present window allows it.
func (p *program) denial() *uint64 {
	f, reason := &p.flow, p.Var(0)
	p.Set(&f.masqueraded, 0)
	p.If(eq(&f.from.vm, 0), func() {
		p.Set(reason, p.barsToTenant(&f.from.addr, 0, 0))
		p.If(all(eq(reason, packet.Reserved), ne(&p.floating, 0)), func() { p.Set(reason, p.barsUnlessMasqueraded()) })
	})
	p.If(eq(&f.to.vm, 0), func() { p.Set(reason, p.barsToTenant(&f.to.addr, &f.proto, &f.service)) })
	p.If(all(eq(reason, 0), ne(shr(&f.control, layout.StampShift), &p.stamp)), func() { p.Set(reason, p.judgeWithinShare()) })
	return reason
}

// judgeReply returns unless the flow is allowed. Only a verdict makes the packet an initiator's: without one it is dropped.
// So is a masqueraded one, which can be nothing but a reply.
func (p *program) judgeReply() {
	reason := p.denial()
	p.ReturnIf(eq(reason, packet.FlowLimit), reason)
	p.If(ne(reason, 0), func() {
		p.ReturnIf(p.wasMasqueraded(), reason)
		p.Return(0)
	})
	p.Set(&p.reply, 1)
}

// answers plays the sender's host: it sets reply if the packet is one.
func (p *program) answers() *uint64 {
	return p.function("answers", func() {
		p.If(p.isICMPError(), func() {
			p.findQuoted(responder, 0)
			p.judgeReply()
			p.Return(p.checkReporter(responder))
		})
		p.setEnds(responder)
		p.describe(&p.ip, &p.transport, responder)
		p.ReturnIf(eq(p.findRecord(), 0), 0)
		p.If(p.isSYN(), func() {
			p.updateRecord(layout.Vacant)
			p.Return(0)
		})
		p.ReturnIf(not(p.sharesAddress(1, 0)), 0)
		p.ReturnIf(all(not(p.carries()), not(p.isSYNACK())), 0)
		p.judgeReply()

		state := p.Var(p.state())
		p.If(all(p.isSYNACK(), either(eq(state, layout.Opening), eq(state, layout.Answered))), func() {
			p.Set(state, layout.Answered)
			p.If(ne(&p.flow.to.vm, 0), func() { p.Set(&p.record(&p.flow.place).Ack, add(&p.seq, 1, &p.tcpPayload)) })
		}, func() { p.noteEnd(state, layout.ResponderDone) })
		p.updateRecord(state)
	})
}

// admit plays the receiver's host, for a packet that is no reply.
func (p *program) admit() *uint64 {
	return p.function("admit", func() {
		p.If(p.isICMPError(), func() {
			p.findQuoted(initiator, packet.NoFlow)
			reason := p.denial()
			p.ReturnIf(all(ne(reason, 0), ne(reason, packet.FlowLimit)), packet.NoFlow)
			p.must(reason)
			p.Return(p.checkReporter(initiator))
		})
		p.setEnds(initiator)
		p.describe(&p.ip, &p.transport, initiator)
		placed, opens, found := p.findRecord(), p.Var(1), p.Var(0)
		// A SYN to the outside begins its flow again, so it is judged as one that has no record.
		control, anew := p.Var(&p.flow.control), all(p.isSYN(), eq(&p.flow.to.vm, 0))
		p.SetIf(anew, &p.flow.control, 0)
		p.must(p.denial())
		p.If(eq(&p.flow.to.vm, 0), func() { p.Set(&p.flow.ack, p.opened()) })
		p.Set(&p.flow.control, control)
		p.SetIf(all(p.is(packet.TCP), not(p.isSYN())), opens, 0)
		p.SetIf(p.sharesAddress(placed, opens), found, 1)
		p.ReturnIf(eq(&p.flow.recordable, 0), 0)
		p.ReturnIf(all(eq(opens, 0), either(eq(found, 0), not(p.carries()))), packet.NoFlow)
		p.If(eq(found, 0), func() {
			p.If(ne(placed, 0), func() { p.updateRecord(layout.Vacant) }) // It is of another address.
			state := p.Var(layout.Datagram)
			p.SetIf(p.isSYN(), state, layout.Opening)
			p.Return(p.addRecord(state))
		})

		p.If(anew, func() { p.Set(&p.record(&p.flow.place).Ack, &p.flow.ack) })
		state := p.Var(p.state())
		p.If(p.isSYN(), func() { p.SetIf(ge(state, layout.Closing), state, layout.Answered) }, func() {
			acknowledges := all(eq(and(&p.tcpFlags, handshakeFlags|packet.FIN), packet.ACK), either(eq(&p.ack, &p.flow.ack), eq(&p.flow.to.vm, 0)))
			p.SetIf(all(eq(state, layout.Answered), acknowledges), state, layout.Established)
			p.noteEnd(state, layout.InitiatorDone)
		})
		p.updateRecord(state)
	})
}

// findQuoted finds the record of the flow that an ICMP error is about, in which its sender would have this role, or else returns none.
func (p *program) findQuoted(sender role, none packet.Reason) {
	quoted := bpf.As[icmpError](&p.transport)
	p.ReturnIf(either(lt(&p.size, 8+IPLen+8), ne(&quoted.ip.version, plainIPv4), ne(and(&quoted.ip.fragment, offsetMask), 0), ne(&quoted.ip.src, &p.to.addr)), none)
	// Any router on the way may report on a flow with the outside.
	p.ReturnIf(all(ne(&p.from.vm, 0), ne(&quoted.ip.dst, &p.from.addr)), none)
	p.Set(&p.setEnds(sender).addr, &quoted.ip.dst)
	p.describe(&quoted.ip, bpf.As[transport](&quoted.start), !sender)
	p.ReturnIf(not(p.sharesAddress(p.findRecord(), 0)), none)
}

const handshakeFlags = packet.SYN | packet.ACK | packet.RST

func (p *program) isSYN() bpf.Cond { return eq(and(&p.tcpFlags, handshakeFlags), packet.SYN) }
func (p *program) isSYNACK() bpf.Cond {
	return eq(and(&p.tcpFlags, handshakeFlags), packet.SYN|packet.ACK)
}
func (p *program) state() bpf.Expr { return and(&p.flow.control, layout.StateMask) }
func (p *program) carries() bpf.Cond {
	return either(ne(p.state(), layout.Opening), eq(&p.tcpPayload, 0))
}

func (p *program) noteEnd(state *uint64, senderDone int) {
	p.If(all(ge(state, layout.Answered), ne(and(&p.tcpFlags, packet.FIN|packet.RST), 0)), func() {
		half := all(eq(and(&p.tcpFlags, packet.RST), 0), either(lt(state, layout.Closing), eq(state, senderDone)))
		p.If(half, func() { p.Set(state, senderDone) }, func() { p.Set(state, layout.Closing) })
	})
}

package program

import (
	"math"

	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

const (
	Ways = len(layout.Bucket{})
	// attempts is how often a packet tries again when another CPU has changed a record first.
	attempts = 8
	// Lag is added to every age, since another CPU may have read the clock later and stored it sooner.
	Lag = 1 << 10
)

func (p *program) record(place any) *layout.FlowRecord {
	records := pageOf[[layout.BucketsPerPage * Ways]layout.FlowRecord](p, &p.room, add(layout.FirstBucketPage, shr(place, 6)))
	return bpf.Element(p.Builder, records[:], place)
}

func (p *program) age(r *layout.FlowRecord) bpf.Expr {
	return and(sub(add(shr(&p.now, layout.TickShift), Lag), &r.Seen), math.MaxUint32)
}

func (p *program) lives(r *layout.FlowRecord, control any) bpf.Cond {
	state := and(control, layout.StateMask)
	attached := either(eq(and(&r.Who, layout.OutsideFlag), 0), eq(shr(&r.Who, layout.FloatingShift), 0), eq(and(&r.Who, uint64(layout.DetachMask)), &p.detachments))
	return all(attached, either(
		all(ge(state, layout.Answered), lt(p.age(r), Lag+flow.ConnectionIdle>>layout.TickShift)),
		all(ge(state, layout.Datagram), lt(p.age(r), Lag+flow.DatagramIdle>>layout.TickShift))))
}

// hashFlow sets the flow's key and buckets. The seeds keep a sender from aiming at one bucket.
func (p *program) hashFlow() {
	f := &p.flow
	p.If(eq(&f.to.vm, 0), func() {
		p.Set(&f.key.Who, layout.OutsideFlag|layout.OutboundFlag)
		p.Set(&f.key.Where, &f.to.addr)
	}, func() {
		p.Set(&f.key.Who, shl(&f.from.vm, layout.PeerShift))
		p.SetIf(eq(&f.from.vm, 0), &f.key.Who, layout.OutsideFlag)
		p.Set(&f.key.Where, &f.from.addr)
	})
	p.Set(&f.key.Who, or(&f.key.Who, &f.proto))
	p.Set(&f.key.Where, or(shl(&f.key.Where, 32), shl(&f.caller, 16), &f.service))
	hash := p.Var(&f.key.Where)
	for _, word := range []any{&p.seeds[0], &f.key.Who, &p.seeds[1]} {
		p.Set(hash, mul(xor(hash, shr(hash, 32), word), uint64(layout.HashFactor)))
	}
	mask := sub(shr(&p.port.Records, 2), 1)
	p.Set(&f.buckets[0], and(mask, shr(hash, 48)))
	p.Set(&f.buckets[1], and(mask, shr(hash, 32)))
}

// findRecord gives one if the flow has a record that lives.
func (p *program) findRecord() *uint64 {
	return p.function("find_record", func() {
		f := &p.flow
		p.ReturnIf(eq(&f.recordable, 0), 0)
		p.hashFlow()
		control, own := bpf.New[uint64](p.Builder), p.Var(uint64(math.MaxUint64))
		p.SetIf(ne(and(&f.key.Who, layout.OutsideFlag), 0), own, 1<<layout.DetachShift-1)
		for i := range f.buckets {
			buckets := pageOf[[layout.BucketsPerPage]layout.Bucket](p, &p.room, add(layout.FirstBucketPage, shr(&f.buckets[i], 3)))
			b := bpf.Element(p.Builder, buckets[:], &f.buckets[i])
			for way := range b {
				r := &b[way]
				p.If(eq(&r.Where, &f.key.Where), func() {
					p.Set(control, &r.Control)
					p.Set(&f.ack, &r.Ack)
					p.Set(&f.floating, shr(xor(&r.Who, &f.key.Who), layout.FloatingShift))
					// If the place still has the same flow after the key is read, control is of that key.
					sameFlow := eq(and(xor(control, &r.Control), 1<<layout.StampShift-1-layout.StateMask), 0)
					p.If(all(eq(&r.Where, &f.key.Where), eq(and(&r.Who, own), &f.key.Who), p.lives(r, control), sameFlow), func() {
						p.Set(&f.control, control)
						p.Set(&f.place, add(mul(&f.buckets[i], Ways), way))
						p.Return(1)
					})
				})
			}
		}
	})
}

// controlFor is a record's control word for a flow that the present window allows.
func (p *program) controlFor(old, state any) bpf.Expr {
	return or(shl(&p.stamp, layout.StampShift), and(old, 1<<layout.StampShift-1-layout.StateMask), state)
}

// updateRecord refreshes the flow's record, and gives it a state, unless another packet has just given it another.
func (p *program) updateRecord(state any) {
	p.Call("update_record", func(params []*uint64) {
		f := &p.flow
		r, next := p.record(&f.place), p.Var(p.controlFor(&f.control, params[0]))
		// Most packets write nothing, so CPUs can share the record in their caches.
		p.SetIf(ne(p.age(r), Lag), &r.Seen, shr(&p.now, layout.TickShift))
		p.ReturnIf(eq(next, &f.control), 0)
		p.Repeat(attempts, func(*uint64) {
			old := p.Atomic(asm.CmpXchg, &p.record(&f.place).Control, next, &f.control)
			p.If(either(eq(old, &f.control), ne(and(xor(old, &f.control), 1<<layout.StampShift-1), 0)), p.Break)
			p.Set(&f.control, old)
		})
	}, state)
}

// addRecord records the flow, for which findRecord has found none.
func (p *program) addRecord(state any) *uint64 {
	f := &p.flow
	p.Loop(attempts, func(*uint64) {
		p.choosePlace()
		r, taken := p.record(&f.place), p.Var(add(&f.control, layout.StateMask+1))
		p.If(ne(p.Atomic(asm.CmpXchg, &r.Control, p.controlFor(taken, layout.BeingWritten), &f.control), &f.control), p.Continue)
		who := p.Var(&f.key.Who)
		p.SetIf(ne(&p.floating, 0), who, or(who, shl(&p.floating, layout.FloatingShift), &p.detachments))
		p.Set(&r.Who, who)
		p.Set(&r.Where, &f.key.Where)
		p.SetIf(eq(&f.to.vm, 0), &r.Ack, &f.ack)
		p.Set(&r.Seen, shr(&p.now, layout.TickShift))
		p.Atomic(asm.Xchg, &r.Control, p.controlFor(taken, state))
		p.Return(0)
	})
	return p.Var(packet.FlowLimit)
}

// choosePlace takes a vacant place in the emptier bucket, or else that of the longest idle
// record that is not established, or else of one whose peer is gone. It returns if there is none.
func (p *program) choosePlace() {
	f, oldest := &p.flow, p.Var(0)
	each := func(consider func(r *layout.FlowRecord, control *uint64, take func(age any))) {
		p.Loop(2*Ways, func(i *uint64) {
			place := p.Var(add(mul(bpf.Element(p.Builder, f.buckets[:], i), Ways), shr(i, 1)))
			r := p.record(place)
			control := p.Var(&r.Control)
			p.If(eq(and(control, layout.StateMask), layout.BeingWritten), p.Continue)
			consider(r, control, func(age any) {
				p.Set(oldest, age)
				p.Set(&f.place, place)
				p.Set(&f.control, control)
			})
		})
	}
	each(func(r *layout.FlowRecord, control *uint64, take func(any)) {
		p.If(not(p.lives(r, control)), func() {
			take(1)
			p.Break()
		})
		p.If(all(ne(and(control, layout.StateMask), layout.Established), gt(p.age(r), oldest)), func() { take(p.age(r)) })
	})
	p.If(eq(oldest, 0), func() {
		peer := bpf.New[end](p.Builder)
		each(func(r *layout.FlowRecord, _ *uint64, take func(any)) {
			p.If(ne(and(&r.Who, layout.OutsideFlag), 0), p.Continue)
			p.bind(peer, shr(&r.Where, 32))
			p.If(ne(&peer.vm, shr(&r.Who, layout.PeerShift)), func() { take(1) })
		})
	})
	p.ReturnIf(eq(oldest, 0), packet.FlowLimit)
}

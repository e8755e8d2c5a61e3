package kernel

import (
	"math"

	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

const (
	ways = len(bucket{})
	// attempts is how often a packet tries again when another CPU has changed a record first.
	attempts = 8
	// lag is added to every age, since another CPU may have read the clock later and stored it sooner.
	lag = 1 << 10
)

func (p *program) record(place any) *flowRecord {
	records := pageOf[[bucketsPerPage * ways]flowRecord](p, &p.room, add(firstBucketPage, shr(place, 6)))
	return bpf.Element(p.Builder, records[:], place)
}

func (p *program) age(r *flowRecord) bpf.Expr {
	return and(sub(add(shr(&p.now, tickShift), lag), &r.seen), math.MaxUint32)
}

func (p *program) lives(r *flowRecord, control any) bpf.Cond {
	state := and(control, stateMask)
	attached := either(eq(and(&r.who, outsideFlag), 0), eq(shr(&r.who, floatingShift), 0), eq(and(&r.who, uint64(detachMask)), &p.detachments))
	return all(attached, either(
		all(ge(state, answered), lt(p.age(r), lag+flow.ConnectionIdle>>tickShift)),
		all(ge(state, datagram), lt(p.age(r), lag+flow.DatagramIdle>>tickShift))))
}

// hashFlow sets the flow's key and buckets. The seeds keep a sender from aiming at one bucket.
func (p *program) hashFlow() {
	f := &p.flow
	p.If(eq(&f.to.vm, 0), func() {
		p.Set(&f.key.who, outsideFlag|outboundFlag)
		p.Set(&f.key.where, &f.to.addr)
	}, func() {
		p.Set(&f.key.who, shl(&f.from.vm, peerShift))
		p.SetIf(eq(&f.from.vm, 0), &f.key.who, outsideFlag)
		p.Set(&f.key.where, &f.from.addr)
	})
	p.Set(&f.key.who, or(&f.key.who, &f.proto))
	p.Set(&f.key.where, or(shl(&f.key.where, 32), shl(&f.caller, 16), &f.service))
	hash := p.Var(&f.key.where)
	for _, word := range []any{&p.seeds[0], &f.key.who, &p.seeds[1]} {
		p.Set(hash, mul(xor(hash, shr(hash, 32), word), uint64(hashFactor)))
	}
	mask := sub(shr(&p.port.records, 2), 1)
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
		p.SetIf(ne(and(&f.key.who, outsideFlag), 0), own, 1<<detachShift-1)
		for i := range f.buckets {
			buckets := pageOf[[bucketsPerPage]bucket](p, &p.room, add(firstBucketPage, shr(&f.buckets[i], 3)))
			b := bpf.Element(p.Builder, buckets[:], &f.buckets[i])
			for way := range b {
				r := &b[way]
				p.If(eq(&r.where, &f.key.where), func() {
					p.Set(control, &r.control)
					p.Set(&f.ack, &r.ack)
					p.Set(&f.floating, shr(xor(&r.who, &f.key.who), floatingShift))
					// If the place still has the same flow after the key is read, control is of that key.
					sameFlow := eq(and(xor(control, &r.control), 1<<stampShift-1-stateMask), 0)
					p.If(all(eq(&r.where, &f.key.where), eq(and(&r.who, own), &f.key.who), p.lives(r, control), sameFlow), func() {
						p.Set(&f.control, control)
						p.Set(&f.place, add(mul(&f.buckets[i], ways), way))
						p.Return(1)
					})
				})
			}
		}
	})
}

// controlFor is a record's control word for a flow that the present window allows.
func (p *program) controlFor(old, state any) bpf.Expr {
	return or(shl(&p.stamp, stampShift), and(old, 1<<stampShift-1-stateMask), state)
}

// updateRecord refreshes the flow's record, and gives it a state, unless another packet has just given it another.
func (p *program) updateRecord(state any) {
	p.Call("update_record", func(params []*uint64) {
		f := &p.flow
		r, next := p.record(&f.place), p.Var(p.controlFor(&f.control, params[0]))
		// Most packets write nothing, so CPUs can share the record in their caches.
		p.SetIf(ne(p.age(r), lag), &r.seen, shr(&p.now, tickShift))
		p.ReturnIf(eq(next, &f.control), 0)
		p.Repeat(attempts, func(*uint64) {
			old := p.Atomic(asm.CmpXchg, &p.record(&f.place).control, next, &f.control)
			p.If(either(eq(old, &f.control), ne(and(xor(old, &f.control), 1<<stampShift-1), 0)), p.Break)
			p.Set(&f.control, old)
		})
	}, state)
}

// addRecord records the flow, for which findRecord has found none.
func (p *program) addRecord(state any) *uint64 {
	f := &p.flow
	p.Loop(attempts, func(*uint64) {
		p.choosePlace()
		r, taken := p.record(&f.place), p.Var(add(&f.control, stateMask+1))
		p.If(ne(p.Atomic(asm.CmpXchg, &r.control, p.controlFor(taken, beingWritten), &f.control), &f.control), p.Continue)
		who := p.Var(&f.key.who)
		p.SetIf(ne(&p.floating, 0), who, or(who, shl(&p.floating, floatingShift), &p.detachments))
		p.Set(&r.who, who)
		p.Set(&r.where, &f.key.where)
		p.Set(&r.seen, shr(&p.now, tickShift))
		p.Atomic(asm.Xchg, &r.control, p.controlFor(taken, state))
		p.Return(0)
	})
	return p.Var(packet.FlowLimit)
}

// choosePlace takes a vacant place in the emptier bucket, or else that of the longest idle
// record that is not established, or else of one whose peer is gone. It returns if there is none.
func (p *program) choosePlace() {
	f, oldest := &p.flow, p.Var(0)
	each := func(consider func(r *flowRecord, control *uint64, take func(age any))) {
		p.Loop(2*ways, func(i *uint64) {
			place := p.Var(add(mul(bpf.Element(p.Builder, f.buckets[:], i), ways), shr(i, 1)))
			r := p.record(place)
			control := p.Var(&r.control)
			p.If(eq(and(control, stateMask), beingWritten), p.Continue)
			consider(r, control, func(age any) {
				p.Set(oldest, age)
				p.Set(&f.place, place)
				p.Set(&f.control, control)
			})
		})
	}
	each(func(r *flowRecord, control *uint64, take func(any)) {
		p.If(not(p.lives(r, control)), func() {
			take(1)
			p.Break()
		})
		p.If(all(ne(and(control, stateMask), established), gt(p.age(r), oldest)), func() { take(p.age(r)) })
	})
	p.If(eq(oldest, 0), func() {
		peer := bpf.New[end](p.Builder)
		each(func(r *flowRecord, _ *uint64, take func(any)) {
			p.If(ne(and(&r.who, outsideFlag), 0), p.Continue)
			p.bind(peer, shr(&r.where, 32))
			p.If(ne(&peer.vm, shr(&r.who, peerShift)), func() { take(1) })
		})
	})
	p.ReturnIf(eq(oldest, 0), packet.FlowLimit)
}

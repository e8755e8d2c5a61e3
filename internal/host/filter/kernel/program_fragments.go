package kernel

import (
	"time"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// A program cannot build a datagram of 64 KiB, so it sends the pieces on in their order, each judged
// under the first one's header. A piece that comes early waits in the ring of its VM's room.
// So does each piece for the outside, until all have come: a part of a datagram would lie in a queue that its receiver keeps for everyone.
// And so does each piece of a masqueraded answer, which may be another VM's until the datagram's checksum shows otherwise.

const (
	pieceLife = 30 * time.Second
	// pastTheEnd is beyond the end of any datagram.
	pastTheEnd = 1 << 17
	// holdLife frees the pieces of a program that has aborted.
	holdLife = time.Second
)

// datagramKey names the peer by identity too, so that an address's next owner completes nothing.
// Nor can a piece that was sent to the VM's own address release those of a masqueraded answer.
func (p *program) datagramKey() [2]bpf.Expr {
	return [2]bpf.Expr{
		or(shl(xor(&p.from.vm, &p.to.vm), 24), shl(&p.ip.id, 8), &p.ip.proto),
		or(shl(&p.from.addr, 32), &p.sentTo),
	}
}

func (p *program) isOfDatagram(q *piece) bpf.Cond {
	k := p.datagramKey()
	return all(eq(&q.datagram[0], k[0]), eq(&q.datagram[1], k[1]))
}

func (p *program) ringPage(n any) bpf.Expr {
	return add(and(n, ringSize-1), 1)
}

func (p *program) piece(room, n any) *piece { return pageOf[piece](p, room, p.ringPage(n)) }

// eachPiece visits the pieces of the packet's datagram, newest first.
func (p *program) eachPiece(room any, visit func(q *piece, n *uint64)) {
	n := p.Var(&pageOf[roomHeader](p, room, 0).pieces)
	p.Loop(ringSize, func(*uint64) {
		p.If(eq(n, 0), p.Break)
		p.Set(n, sub(n, 1))
		q := p.piece(room, n)
		p.If(all(p.isOfDatagram(q), gt(add(&q.time, pieceLife), &p.now)), func() { visit(q, n) })
	})
}

// hold gives one if no other CPU has the piece, which then has it until letGo.
func (p *program) hold(q *piece) *uint64 {
	was, held := p.Var(&q.heldUntil), p.Var(0)
	p.If(le(was, &p.now), func() {
		p.SetIf(eq(p.Atomic(asm.CmpXchg, &q.heldUntil, add(&p.now, holdLife), was), was), held, 1)
	})
	return held
}

func (p *program) letGo(q *piece) { p.Atomic(asm.CmpXchg, &q.heldUntil, 0, add(&p.now, holdLife)) }

// forgetPieces frees those of the packet's datagram.
func (p *program) forgetPieces(room any) {
	p.eachPiece(room, func(q *piece, _ *uint64) {
		p.Set(&q.datagram[1], 0)
		p.letGo(q)
	})
}

// sequence puts a fragment in the ring. If its turn has come, it sets ring and gives it the first one's header.
func (p *program) sequence() *uint64 {
	return p.function("sequence", func() {
		// The way out would drop this piece, and carry the others.
		p.ReturnIf(all(eq(&p.to.vm, 0), gt(&p.ip.length, &p.host.mtu)), packet.Malformed)
		from, to, next, overlaps := p.Var(&p.offset), p.Var(add(&p.offset, &p.size)), p.Var(0), p.Var(0)
		p.SetIf(eq(&p.more, 0), to, pastTheEnd)
		p.Set(&p.sentTo, &p.to.addr)
		p.SetIf(p.wasMasqueraded(), &p.sentTo, natAlias)
		p.eachPiece(&p.room, func(q *piece, _ *uint64) {
			p.ReturnIf(all(eq(&q.from, from), eq(&q.to, to), eq(&q.size, &p.size)), 0) // a copy
			p.SetIf(all(lt(&q.from, to), lt(from, &q.to)), overlaps, 1)
			p.If(eq(&q.from, 0), func() {
				p.Set(next, &q.next)
				bpf.Copy(p.Builder, &p.transport, &q.transport)
			})
		})
		p.If(ne(overlaps, 0), func() { // All that comes later overlaps this.
			p.Set(from, 0)
			p.Set(to, pastTheEnd)
		})
		n, held := p.Var(0), p.Var(0)
		p.Loop(ringSize, func(*uint64) {
			p.Set(n, p.Atomic(asm.FetchAdd, &pageOf[roomHeader](p, &p.room, 0).pieces, 1))
			p.Set(held, p.hold(p.piece(&p.room, n)))
			p.If(ne(held, 0), p.Break)
		})
		p.ReturnIf(eq(held, 0), packet.FlowLimit)
		p.countOverwritten(n)
		q, k, waits := p.piece(&p.room, n), p.datagramKey(), either(eq(&p.to.vm, 0), p.wasMasqueraded())
		p.Atomic(asm.Xchg, &q.datagram[1], 0)
		p.do(asm.FnSkbLoadBytes, bpf.Packet, ethLen, bpf.Address(&q.ip), bpf.Clamp(&p.ip.length, 1, maxPiece))
		p.Set(&q.time, &p.now)
		p.Set(&q.from, from)
		p.Set(&q.to, to)
		p.Set(&q.size, &p.size)
		p.Set(&q.next, 0)
		p.Set(&q.lossAt, 0)
		p.SetIf(all(waits, eq(overlaps, 0)), &q.lossAt, p.dropAt(packet.BadFragment))
		p.Set(&q.datagram[0], k[0])
		p.Atomic(asm.Xchg, &q.datagram[1], k[1])
		p.letGo(q)

		p.ReturnIf(ne(overlaps, 0), packet.BadFragment)
		p.If(waits, p.rewindIfWhole, func() { p.SetIf(eq(from, next), &p.ring, &p.room) })
		p.readTCP()
	})
}

// countOverwritten counts a held piece as dropped, if it still waits for the rest of its datagram.
func (p *program) countOverwritten(n any) {
	q := p.piece(&p.room, n)
	p.If(all(ne(&q.datagram[1], 0), ne(&q.lossAt, 0), gt(add(&q.time, pieceLife), &p.now)), func() { p.countAt(p.Var(&q.lossAt)) })
}

// rewindIfWhole makes the packet its datagram's first piece, whose turn has come, if the ring has all of them.
// It holds them, so that the ring cannot come round while some have left.
func (p *program) rewindIfWhole() {
	size, end, first := p.Var(0), p.Var(0), p.Var(0)
	p.eachPiece(&p.room, func(q *piece, n *uint64) {
		p.Set(size, add(size, &q.size))
		p.SetIf(eq(&q.to, pastTheEnd), end, add(&q.from, &q.size))
		p.SetIf(eq(&q.from, 0), first, add(n, ringSize))
	})
	p.ReturnIf(either(eq(first, 0), ne(size, end)), 0)
	q := p.piece(&p.room, first)
	p.ReturnIf(eq(p.holdOfDatagram(first), 0), 0) // Another CPU sends it, or has overwritten it.
	p.Set(size, &q.size)
	p.eachPiece(&p.room, func(q *piece, n *uint64) {
		p.If(ne(&q.from, 0), func() { p.SetIf(ne(p.holdOfDatagram(n), 0), size, add(size, &q.size)) })
	})
	giveUp := func(reason any) {
		p.forgetPieces(&p.room)
		p.Return(reason)
	}
	p.If(ne(size, end), func() { giveUp(0) })
	bpf.Copy(p.Builder, &p.transport, &q.transport)
	p.If(p.wasMasqueraded(), func() { p.If(ne(p.isMixed(size), 0), func() { giveUp(packet.BadFragment) }) })
	p.Set(&p.ip.length, &q.ip.length)
	p.Set(&p.ip.fragment, &q.ip.fragment)
	p.Set(&p.ip.ttl, &q.ip.ttl)
	p.Set(&p.ip.tos, &q.ip.tos)
	p.readPlace()
	p.become(q)
	p.Set(&p.ring, &p.room)
}

// holdOfDatagram gives one if it holds a piece, and that is still of the packet's datagram. Its writer may be about to let go.
func (p *program) holdOfDatagram(n any) *uint64 {
	const tries = 64
	return p.Call("hold_of_datagram", func(params []*uint64) {
		p.Loop(tries, func(*uint64) {
			q := p.piece(&p.room, params[0])
			p.If(ne(p.hold(q), 0), func() {
				p.ReturnIf(p.isOfDatagram(q), 1)
				p.letGo(q)
				p.Break()
			})
		})
	}, n)
}

// become makes the kernel's packet a piece, whose size has been set.
func (p *program) become(q *piece) {
	p.resize(add(&p.size, ethLen+ipLen))
	p.do(asm.FnSkbStoreBytes, bpf.Packet, ethLen, bpf.Address(&q.ip), bpf.Clamp(add(&p.size, ipLen), 1, maxPiece), unix.BPF_F_RECOMPUTE_CSUM)
	// On the way through the outside, nothing in their headers may give the pieces different fates.
	p.If(eq(&p.to.vm, 0), func() {
		const morePieces = 1 << 13
		ip := bpf.New[ipHeader](p.Builder)
		bpf.Copy(p.Builder, ip, &q.ip)
		p.Set(&ip.ttl, &p.ip.ttl)
		p.Set(&ip.tos, &p.ip.tos)
		p.Set(&ip.fragment, and(&ip.fragment, morePieces|offsetMask))
		p.Set(&ip.sum, 0)
		p.Set(as[uint16](&ip.sum), p.checksumOf(ip))
		p.write(ethLen, ip, ipLen)
	})
	p.If(not(p.isOfDatagram(q)), p.Abort) // The ring came round meanwhile.
}

// release sends the pieces that waited for the packet after it, or discards them if device is zero.
// The kernel's packet becomes each in turn, and the caller is left with the last.
func (p *program) release(device any) {
	p.Call("release", func(params []*uint64) {
		device := params[0]
		p.Loop(ringSize, func(*uint64) {
			p.If(eq(&p.more, 0), func() {
				p.forgetPieces(&p.ring)
				p.Break()
			})
			next, waiting := p.Var(add(&p.offset, &p.size)), p.Var(0)
			p.eachPiece(&p.ring, func(q *piece, n *uint64) {
				p.SetIf(eq(&q.from, 0), &q.next, next)
				p.SetIf(eq(&q.from, next), waiting, add(n, ringSize))
			})
			p.If(eq(waiting, 0), p.Break)
			q := p.piece(&p.ring, waiting)
			p.Set(&p.offset, next)
			p.Set(&p.size, &q.size)
			p.SetIf(eq(&q.to, pastTheEnd), &p.more, 0)
			p.If(ne(device, 0), func() {
				p.Helper(asm.FnCloneRedirect, bpf.Packet, device, 0)
				p.become(q)
				p.translateOut()
			})
		})
	}, device)
}

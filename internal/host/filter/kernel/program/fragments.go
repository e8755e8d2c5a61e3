package program

import (
	"time"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// A program cannot build a datagram of 64 KiB, so it sends the pieces on in their order, each judged under the first one's header.
// A piece that comes early waits in its VM's room, and frees its place when it is sent on. Only the first stays, to say how far the datagram has come.
// Each piece for the outside waits until all have come: a part of a datagram would lie in a queue that its receiver keeps for everyone.

const (
	pieceLife = 30 * time.Second
	// pastTheEnd is beyond the end of any datagram.
	pastTheEnd = 1 << 17
	// holdLife frees the pieces of a program that has aborted.
	holdLife = time.Second
	// strayPlaces is how many places a full room keeps for pieces that no verdict has allowed. Those push out no others beyond that.
	strayPlaces = layout.PiecePlaces / 4
	// maxJoined is the largest frame that an uplink is likely to carry.
	maxJoined  = 9216
	morePieces = 1 << 13
)

// datagramKey names the peer by identity too, so that an address's next owner completes nothing.
func (p *program) datagramKey() [2]bpf.Expr {
	return [2]bpf.Expr{
		or(shl(xor(&p.from.vm, &p.to.vm), 24), shl(&p.ip.id, 8), &p.ip.proto),
		or(shl(&p.from.addr, 32), &p.to.addr),
	}
}

func (p *program) isOfDatagram(q *layout.Piece) bpf.Cond {
	k := p.datagramKey()
	return all(eq(&q.Datagram[0], k[0]), eq(&q.Datagram[1], k[1]))
}

func (p *program) isWaiting(q *layout.Piece) bpf.Cond {
	return all(ne(&q.Datagram[1], 0), gt(add(&q.Time, pieceLife), &p.now))
}

// piece views a place of a room. They count from one.
func (p *program) piece(room, n any) *layout.Piece { return pageOf[layout.Piece](p, room, n) }

// eachPiece visits the pieces of the packet's datagram.
func (p *program) eachPiece(room any, visit func(q *layout.Piece, n *uint64)) {
	p.Loop(p.Var(&pageOf[layout.RoomHeader](p, room, 0).UsedPlaces), func(i *uint64) {
		n := p.Var(add(i, 1))
		q := p.piece(room, n)
		p.If(all(p.isOfDatagram(q), p.isWaiting(q)), func() { visit(q, n) })
	})
}

// hold gives one if no other CPU has the piece, which then has it until letGo.
func (p *program) hold(q *layout.Piece) *uint64 {
	was, held := p.Var(&q.HeldUntil), p.Var(0)
	p.If(le(was, &p.now), func() {
		p.SetIf(eq(p.Atomic(asm.CmpXchg, &q.HeldUntil, add(&p.now, holdLife), was), was), held, 1)
	})
	return held
}

func (p *program) letGo(q *layout.Piece) {
	p.Atomic(asm.CmpXchg, &q.HeldUntil, 0, add(&p.now, holdLife))
}

// forget clears both words of the key. A reader could otherwise take the first from this piece, and the second from the place's next.
func (p *program) forget(q *layout.Piece) {
	p.Set(&q.Datagram[1], 0)
	p.Set(&q.Datagram[0], 0)
	p.letGo(q)
}

// forgetPieces frees those of the packet's datagram.
func (p *program) forgetPieces(room any) {
	p.eachPiece(room, func(q *layout.Piece, _ *uint64) { p.forget(q) })
}

// sequence puts a fragment in the room. If its turn has come, it sets ring and gives it the first one's header.
func (p *program) sequence() *uint64 {
	return p.function("sequence", func() {
		// The way out would drop this piece, and carry the others.
		p.ReturnIf(all(eq(&p.to.vm, 0), gt(&p.ip.length, &p.host.MTU)), packet.Malformed)
		from, to, next, overlaps, allowed := p.Var(&p.offset), p.Var(add(&p.offset, &p.size)), p.Var(0), p.Var(0), p.Var(0)
		p.SetIf(eq(&p.more, 0), to, pastTheEnd)
		p.SetIf(eq(&p.inbound, 0), allowed, 1) // No stranger may push out what the VM itself sends.
		p.eachPiece(&p.room, func(q *layout.Piece, _ *uint64) {
			isCopy := either(all(eq(&q.From, from), eq(&q.CameTo, to)), all(ne(&q.Sent, 0), le(to, &q.To)))
			p.ReturnIf(isCopy, 0)
			p.SetIf(all(lt(&q.From, to), lt(from, &q.To)), overlaps, 1)
			p.If(ne(&q.Sent, 0), func() {
				p.Set(next, &q.To)
				p.Set(allowed, &q.Allowed)
				bpf.Copy(p.Builder, &p.transport, bpf.As[transport](&q.Data))
			})
		})
		p.If(ne(overlaps, 0), func() {
			p.storePiece(0, 0, 0, pastTheEnd, allowed) // All that comes later overlaps this.
			p.Return(packet.BadFragment)
		})

		// A piece of a jumbo frame takes several places, and goes on as several.
		first := p.Var(0)
		p.Loop(bpf.Div(add(&p.size, layout.MaxPiece-1), layout.MaxPiece), func(i *uint64) {
			start := p.Var(mul(i, layout.MaxPiece))
			size, end := p.Var(sub(&p.size, start)), p.Var(to)
			p.If(gt(size, layout.MaxPiece), func() {
				p.Set(size, layout.MaxPiece)
				p.Set(end, add(from, start, layout.MaxPiece))
			})
			n := p.storePiece(start, size, add(from, start), end, allowed)
			p.ReturnIf(eq(n, 0), packet.FlowLimit)
			p.SetIf(eq(i, 0), first, n)
		})
		p.If(eq(&p.to.vm, 0), func() { p.Set(first, p.holdIfWhole()) }, func() { p.SetIf(ne(from, next), first, 0) })
		p.ReturnIf(eq(first, 0), 0)
		q := p.piece(&p.room, first)
		p.If(eq(&q.From, 0), func() { bpf.Copy(p.Builder, &p.transport, bpf.As[transport](&q.Data)) })
		p.Set(&p.ip.ttl, &q.TTL)
		p.Set(&p.ip.tos, &q.TOS)
		p.Set(&p.ring, &p.room)
		p.become(first)
		p.readTCP()
	})
}

// storePiece keeps some of the packet's payload as the piece that has from..to of its datagram. It gives the place, or zero if it finds none.
func (p *program) storePiece(start, size, from, to, allowed any) *uint64 {
	return p.Call("store_piece", func(params []*uint64) {
		start, size, from, to, allowed := params[0], params[1], params[2], params[3], params[4]
		n := p.holdPlace()
		p.ReturnIf(eq(n, 0), 0)
		q, k := p.piece(&p.room, n), p.datagramKey()
		p.If(all(p.isWaiting(q), ne(&q.LossAt, 0)), func() { p.countAt(p.Var(&q.LossAt)) })
		p.Atomic(asm.Xchg, &q.Datagram[1], 0)
		p.Set(&q.LossAt, 0)
		p.Set(&q.CameTo, 0)
		p.If(ne(size, 0), func() {
			p.do(asm.FnSkbLoadBytes, bpf.Packet, add(start, EthLen+IPLen), bpf.Address(&q.Data), bpf.Clamp(size, 1, layout.MaxPiece))
			p.Set(&q.LossAt, p.dropAt(packet.BadFragment))
			p.Set(&q.CameTo, add(&p.offset, &p.size))
			p.SetIf(eq(&p.more, 0), &q.CameTo, pastTheEnd)
		})
		for _, f := range [][2]any{
			{&q.Time, &p.now}, {&q.From, from}, {&q.To, to}, {&q.Size, size}, {&q.Allowed, allowed}, {&q.Sent, 0}, {&q.TTL, &p.ip.ttl}, {&q.TOS, &p.ip.tos}, {&q.Datagram[0], k[0]},
		} {
			p.Set(f[0], f[1])
		}
		p.Atomic(asm.Xchg, &q.Datagram[1], k[1])
		p.letGo(q)
		p.Return(n)
	}, start, size, from, to, allowed)
}

// holdPlace gives the room's first free place. A full room gives up its oldest stray piece or, if it has few of those, its oldest allowed one.
func (p *program) holdPlace() *uint64 {
	type candidate struct{ place, time uint64 }
	chosen := p.Var(0)
	p.Loop(attempts, func(*uint64) {
		stray, allowed, strays := bpf.New[candidate](p.Builder), bpf.New[candidate](p.Builder), p.Var(0)
		p.Loop(layout.PiecePlaces, func(i *uint64) {
			q := p.piece(&p.room, add(i, 1))
			time := p.Var(&q.Time)
			choose := func(c *candidate) {
				p.Set(&c.place, add(i, 1))
				p.Set(&c.time, time)
			}
			older := func(c *candidate) { p.If(either(eq(&c.place, 0), lt(time, &c.time)), func() { choose(c) }) }
			p.If(gt(&q.HeldUntil, &p.now), p.Continue)
			p.If(not(p.isWaiting(q)), func() {
				choose(stray)
				p.Set(strays, layout.PiecePlaces)
				p.Break()
			})
			p.If(ne(&q.Allowed, 0), func() { older(allowed) }, func() {
				p.Set(strays, add(strays, 1))
				older(stray)
			})
		})
		p.If(all(lt(strays, strayPlaces), ne(&allowed.place, 0)), func() { bpf.Copy(p.Builder, stray, allowed) })
		p.If(eq(&stray.place, 0), p.Continue)
		q := p.piece(&p.room, &stray.place)
		p.If(eq(p.hold(q), 0), p.Continue)
		p.If(ne(&q.Time, &stray.time), func() { // Another CPU has just filled it.
			p.letGo(q)
			p.Continue()
		})
		p.Set(chosen, &stray.place)
		p.Break()
	})
	p.Loop(attempts, func(*uint64) {
		used := &pageOf[layout.RoomHeader](p, &p.room, 0).UsedPlaces
		was := p.Var(used)
		p.If(ge(was, chosen), p.Break)
		p.Atomic(asm.CmpXchg, used, chosen, was)
	})
	return chosen
}

// holdIfWhole gives the place of the datagram's first piece, if the room has all of them. It holds them, so that none is pushed out while some have left.
func (p *program) holdIfWhole() *uint64 {
	return p.function("hold_if_whole", func() {
		size, end, first := p.Var(0), p.Var(0), p.Var(0)
		p.eachPiece(&p.room, func(q *layout.Piece, n *uint64) {
			p.Set(size, add(size, &q.Size))
			p.SetIf(eq(&q.To, pastTheEnd), end, add(&q.From, &q.Size))
			p.SetIf(eq(&q.From, 0), first, n)
		})
		p.ReturnIf(either(eq(first, 0), ne(size, end)), 0)
		p.ReturnIf(eq(p.holdOfDatagram(first), 0), 0) // Another CPU sends it, or has pushed it out.
		p.Set(size, &p.piece(&p.room, first).Size)
		p.eachPiece(&p.room, func(q *layout.Piece, n *uint64) {
			p.If(ne(n, first), func() { p.SetIf(ne(p.holdOfDatagram(n), 0), size, add(size, &q.Size)) })
		})
		p.ReturnIf(eq(size, end), first)
		p.forgetPieces(&p.room)
	})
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

// become makes the packet one of its datagram's pieces.
func (p *program) become(n any) {
	p.Call("become", func(params []*uint64) {
		q := p.piece(&p.ring, params[0])
		p.Set(&p.offset, &q.From)
		p.Set(&p.size, &q.Size)
		p.Set(&p.more, 1)
		p.SetIf(eq(&q.To, pastTheEnd), &p.more, 0)
		p.rewriteHeader()
		p.writePiece(q, 0)
	}, n)
}

// rewriteHeader gives the kernel's packet the frame's size and IP header, so nothing in their headers gives a datagram's pieces different fates.
func (p *program) rewriteHeader() {
	p.Set(&p.ip.length, add(&p.size, IPLen))
	p.Set(&p.ip.fragment, or(mul(&p.more, morePieces), shr(&p.offset, 3)))
	p.Set(&p.ip.sum, 0)
	p.Set(bpf.As[uint16](&p.ip.sum), p.checksumOf(&p.ip))
	p.resize(add(&p.size, EthLen+IPLen))
	p.write(EthLen, &p.ip, IPLen)
}

func (p *program) writePiece(q *layout.Piece, at any) {
	p.do(asm.FnSkbStoreBytes, bpf.Packet, add(at, EthLen+IPLen), bpf.Address(&q.Data), bpf.Clamp(&q.Size, 1, layout.MaxPiece), unix.BPF_F_RECOMPUTE_CSUM)
	p.If(not(p.isOfDatagram(q)), p.Abort) // It was pushed out meanwhile.
}

// join makes one packet of a whole datagram that is to be masqueraded, or that answers a NAT address, if an uplink might carry that. The gate refuses pieces.
func (p *program) join() {
	p.function("join", func() {
		size := p.Var(0)
		p.eachPiece(&p.ring, func(q *layout.Piece, _ *uint64) { p.Set(size, add(size, &q.Size)) })
		p.ReturnIf(gt(size, maxJoined-IPLen), 0)
		p.If(ne(&p.eth.from.mark, layout.MarkMasquerade), func() {
			p.ReturnIf(gt(add(size, IPLen), add(&p.host.MTU, policy.TunnelOverhead)), 0)
			p.ReturnIf(eq(p.fact(layout.TunnelAddrKey, &p.to.addr)[1], 0), 0)
		})
		p.Set(&p.size, size)
		p.Set(&p.more, 0)
		p.rewriteHeader()
		p.eachPiece(&p.ring, func(q *layout.Piece, _ *uint64) {
			p.If(ne(&q.From, 0), func() { p.chargePiece(&q.Size) })
			p.writePiece(q, &q.From)
			p.forget(q)
		})
		p.Set(&p.ring, 0)
	})
	p.If(eq(&p.ring, 0), p.translateOut) // The pieces have the VM's own address.
}

// release sends the pieces that waited for the packet after it, or discards them if device is zero.
// The kernel's packet becomes each in turn, and the caller is left with the last.
func (p *program) release(device any) {
	p.Call("release", func(params []*uint64) {
		device := params[0]
		p.Loop(layout.PiecePlaces, func(*uint64) {
			p.If(eq(&p.more, 0), func() {
				p.forgetPieces(&p.ring)
				p.Break()
			})
			next, waiting := p.Var(add(&p.offset, &p.size)), p.Var(0)
			p.eachPiece(&p.ring, func(q *layout.Piece, n *uint64) {
				p.SetIf(ne(device, 0), &q.Allowed, 1)
				p.SetIf(eq(&q.From, next), waiting, n)
				p.If(eq(&q.From, 0), func() {
					p.Set(&q.To, next)
					p.Set(&q.Sent, 1)
					p.Set(&q.LossAt, 0)
				}, func() {
					p.If(lt(&q.From, next), func() { p.forget(q) })
				})
			})
			p.If(eq(waiting, 0), p.Break)
			p.If(ne(device, 0), func() { p.Helper(asm.FnCloneRedirect, bpf.Packet, device, 0) })
			p.become(waiting)
			p.If(ne(device, 0), func() { p.chargePiece(&p.size) })
			p.If(ne(device, 0), p.translateOut)
			p.If(all(ne(device, 0), ne(&p.routes[1].addr, 0)), p.aimAtHosts)
		})
	}, device)
}

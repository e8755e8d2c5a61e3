package kernel

import (
	"unsafe"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// Only an answer's first piece has a port. The others follow a note, which lasts until all have come.
// A sender may have two datagrams with one identifier under way. Nothing then tells whose a piece is, so it goes to nobody.
// If one of the two lacks its first piece, the rest follow the other's note. So a note leads only as far as a VM's ring.

// lockedDatagram gives body the key of the note of a packet that has an alias.
func (g *gateProgram) lockedDatagram(body func(datagram *uint64)) {
	datagram := g.Var(or(g.datagramWith(&g.ip.src), shl(and(&g.ip.dst, aliasCount-1), 24)))
	g.locked(or(lockClasses, and(&g.ip.id, lockClasses-1)), func() { body(datagram) })
}

func (g *gateProgram) ifNoted(datagram *uint64, then func(*pieceNote)) {
	bpf.IfFound(g.Builder, g.nat.Notes, datagram, func(n *pieceNote) {
		g.If(gt(add(&n.time, noteLife), &g.now), func() { then(n) })
	})
}

// noteFirstPiece leads the rest to a receiver, unless another still waits for some.
func (g *gateProgram) noteFirstPiece(to *receiver) {
	const neverWhole = 1 << 30
	note := bpf.New[pieceNote](g.Builder)
	bpf.Copy(g.Builder, &note.receiver, to)
	g.Set(&note.time, &g.now)
	g.Set(&note.got, &g.size)
	g.Set(&note.size, 0)
	g.lockedDatagram(func(datagram *uint64) {
		g.ifNoted(datagram, func(n *pieceNote) {
			g.If(ne(&n.vm, &to.vm), func() {
				g.Set(&note.vm, 0)
				g.Set(&note.got, neverWhole)
				// Any longer, and a busy sender would come round to the identifier, and renew the contest for ever.
				g.Set(&note.time, sub(&g.now, noteLife-stragglerWait))
			})
		})
		g.If(ne(g.Put(g.nat.Notes, datagram, note), 0), func() { g.Delete(g.nat.Notes, datagram) })
	})
}

// followFirstPiece sets a later piece's receiver, if it has one.
func (g *gateProgram) followFirstPiece(to *receiver) {
	g.lockedDatagram(func(datagram *uint64) {
		g.ifNoted(datagram, func(n *pieceNote) {
			bpf.Copy(g.Builder, to, &n.receiver)
			g.Set(&n.got, add(&n.got, &g.size))
			g.SetIf(eq(&g.more, 0), &n.size, add(&g.offset, &g.size))
			g.If(eq(&n.got, &n.size), func() { g.Delete(g.nat.Notes, datagram) })
		})
	})
}

// isMixed gives one if the held pieces of a whole answer fail its checksum. Linux's own masquerading has the same test.
// The host's rules leave UDP that has no checksum to the host's queue, and only one VM speaks any other protocol to a peer.
func (p *program) isMixed(size any) *uint64 {
	const wordLen = 4
	return p.Call("is_mixed", func(params []*uint64) {
		p.ReturnIf(not(either(p.is(packet.TCP), p.is(packet.ICMP), all(p.is(packet.UDP), ne(&as[udpHeader](&p.transport).sum, 0)))), 0)
		sum := p.Var(0) // in the machine's byte order
		p.If(not(p.is(packet.ICMP)), func() {
			p.Set(sum, shl(add(params[0], &p.ip.proto), 8))
			p.Set(sum, add(sum, as[uint32](&p.ip.src), as[uint32](&p.ip.dst)))
		})
		p.eachPiece(&p.room, func(q *piece, n *uint64) {
			left := p.Var(&q.size)
			p.Loop(bpf.Div(add(left, wordLen-1), wordLen), func(i *uint64) {
				words := pageOf[[pageSize / wordLen]uint32](p, &p.room, p.ringPage(n))
				word := p.Var(bpf.Element(p.Builder, words[:], add(i, unsafe.Offsetof(q.transport)/wordLen)))
				p.SetIf(lt(left, wordLen), word, and(word, sub(shl(1, mul(left, 8)), 1)))
				p.Set(sum, add(sum, word))
				p.Set(left, sub(left, wordLen))
			})
		})
		p.ReturnIf(ne(p.fold(sum), 0), 1)
	}, size)
}

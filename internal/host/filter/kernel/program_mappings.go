package kernel

import (
	"math"

	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// spins is how often a lock is tried, which is the most that the kernel lets a loop run. Its holder is on another CPU
// for some microseconds, but a hypervisor may stop that CPU for many milliseconds.
const spins = 1 << 23

// gateProgram is a program that reads and writes mappings.
type gateProgram struct {
	*program
	*gateState
	nat *natMaps
}

type gateState struct {
	at placeKey
	// key and own are of the packet's flow.
	key mappingKey
	own mapping
	// opening is of the packet, if that is a SYN.
	opening tcpPosition
	choice  portChoice
}

func newGateProgram(b *bpf.Builder, m *kernelMaps, nat *natMaps) *gateProgram {
	g := &gateProgram{newProgram(b, m), bpf.Persistent[gateState](b), nat}
	g.Set(&g.key.zero, 0)
	g.Set(&g.at.bits, placeKeyBits)
	g.Set(&g.key.bits, mappingKeyBits)
	return g
}

func (g *gateProgram) ifMapped(k *mappingKey, then func(*mapping)) {
	bpf.IfFound(g.Builder, g.nat.Mappings, k, then)
}

func (g *gateProgram) since(tick *uint32) bpf.Expr {
	return and(sub(add(shr(&g.now, tickShift), lag), tick), math.MaxUint32)
}

func (g *gateProgram) idle(m *mapping) bpf.Expr { return g.since(&m.seen) }

func isConnection(m *mapping) bpf.Cond {
	return all(ne(&m.answered, 0), eq(or(&m.reset, and(&m.sentFIN, &m.gotFIN)), 0))
}

// holdsPort says whether a mapping keeps others from its port. Until one takes that, it works for as long as its record lives.
func (g *gateProgram) holdsPort(m *mapping) bpf.Cond {
	return either(lt(g.idle(m), lag+restTicks), all(isConnection(m), lt(g.idle(m), lag+flow.ConnectionIdle>>tickShift)))
}

// locked runs body, which must neither return nor abort, unless the lock cannot be had.
func (g *gateProgram) locked(lock any, body func()) {
	word := g.Var(lock)
	with := func(use func(*uint64)) {
		bpf.IfFound(g.Builder, g.nat.Locks, g.Var(0), func(l *natLocks) { use(bpf.Element(g.Builder, l[:], word)) })
	}
	held := g.Var(0)
	g.Loop(spins, func(*uint64) {
		with(func(w *uint64) { g.If(ne(g.Atomic(asm.CmpXchg, w, 1, 0), 0), g.Continue) })
		g.Set(held, 1)
		g.Break()
	})
	g.If(ne(held, 0), func() {
		body()
		with(func(w *uint64) { g.Atomic(asm.Xchg, w, 0) })
	})
}

// A place's lock is taken before a port's.
func (g *gateProgram) placeLock() bpf.Expr {
	return and(xor(&g.at.place, shr(&g.at.place, placeBits)), lockClasses-1)
}
func portLock(k *mappingKey) bpf.Expr { return or(lockClasses, and(&k.port, lockClasses-1)) }

// vacate removes the place's mapping, and gives one if it has none left. The caller has the place's lock.
func (g *gateProgram) vacate() *uint64 {
	return g.function("vacate", func() {
		old, left := bpf.New[mappingKey](g.Builder), g.Var(0)
		bpf.IfFound(g.Builder, g.nat.Places, &g.at, func(k *mappingKey) {
			bpf.Copy(g.Builder, old, k)
			g.Set(left, 1)
		})
		g.ReturnIf(eq(left, 0), 1)
		g.locked(portLock(old), func() {
			g.Set(left, 0)
			g.ifMapped(old, func(m *mapping) {
				g.If(eq(&m.place, &g.at.place), func() {
					g.If(g.holdsPort(m), func() { g.Set(left, xor(g.rest(old, m), 1)) })
					g.If(eq(left, 0), func() { g.Delete(g.nat.Mappings, old) })
				})
			})
			g.If(eq(left, 0), func() { g.Delete(g.nat.Places, &g.at) })
		})
		g.Return(xor(left, 1))
	})
}

// recall gives one, and sets the key's port, if the flow has a mapping.
func (g *gateProgram) recall() *uint64 {
	return g.function("recall", func() {
		bpf.IfFound(g.Builder, g.nat.Places, &g.at, func(k *mappingKey) {
			g.ReturnIf(either(ne(&k.peer, &g.key.peer), ne(&k.proto, &g.key.proto), ne(&k.service, &g.key.service)), 0)
			g.Set(&g.key.port, &k.port)
			g.ifMapped(&g.key, func(m *mapping) {
				g.ReturnIf(either(ne(&m.place, &g.at.place), ne(&m.vm, &g.own.vm), ne(&m.caller, &g.own.caller)), 0)
				g.ReturnIf(not(g.isForVMs()), 0) // The host has taken the port, so the flow moves.
				g.note(m, &m.sentFIN)
				g.If(ne(and(&g.tcpFlags, packet.FIN), 0), func() { g.readPosition(&m.closedAt) })
				g.Return(1)
			})
		})
	})
}

// note keeps a mapping up to date with a packet. Most write nothing.
func (g *gateProgram) note(m *mapping, ownFIN *uint8) {
	g.SetIf(ne(g.idle(m), lag), &m.seen, shr(&g.now, tickShift))
	if ownFIN == &m.gotFIN {
		g.SetIf(eq(&m.heard, 0), &m.heard, 1)
	}
	g.If(g.is(packet.TCP), func() {
		if ownFIN == &m.gotFIN {
			g.SetIf(eq(&m.answered, 0), &m.answered, 1)
		}
		g.If(g.isSYN(), func() {
			// The ports are used again, and that is no connection until the peer answers. It also answers a late copy.
			g.SetIf(ne(or(&m.sentFIN, &m.gotFIN, &m.reset), 0), &m.answered, 0)
			g.Set(&m.sentFIN, 0)
			g.Set(&m.gotFIN, 0)
		})
		g.SetIf(ne(and(&g.tcpFlags, packet.FIN), 0), ownFIN, 1)
		// Only the last segment counts, since a reset may be forged.
		g.If(ne(and(&g.tcpFlags, packet.RST), 0), func() { g.Set(&m.reset, 1) }, func() { g.SetIf(ne(&m.reset, 0), &m.reset, 0) })
	})
}

// addMapping gives one, and sets the key's port, unless there is none to be had.
func (g *gateProgram) addMapping() *uint64 {
	return g.function("add_mapping", func() {
		room := pageOf[roomHeader](g.program, &g.room, 0)
		g.ReturnIf(ne(&room.vm, &g.own.vm), 0)
		g.Set(&g.own.addr, &room.addr)
		g.Set(&g.own.tenant, &room.tenant)
		g.Set(&g.own.place, &g.at.place)
		g.Set(&g.own.seen, shr(&g.now, tickShift))
		g.Set(&g.own.heard, 0)
		g.Set(as[uint32](&g.own.answered), 0)
		g.Set(&g.choice.thrifty, 0)
		g.SetIf(g.overspends(&room.mappedUntil, flow.DatagramIdle, bpf.Div(flow.DatagramIdle, &room.records)), &g.choice.thrifty, 1)
		g.If(g.is(packet.TCP), func() { g.readPosition(&g.opening) })
		done := g.Var(0)
		g.locked(g.placeLock(), func() {
			g.Set(done, g.recall()) // Another CPU may have had the flow's first packet.
			g.If(eq(done, 0), func() {
				g.If(ne(g.vacate(), 0), func() { g.Set(done, g.choosePort()) })
			})
		})
		g.Return(done)
	})
}

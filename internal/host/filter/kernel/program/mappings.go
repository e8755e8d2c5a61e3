package program

import (
	"math"

	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// spins is how often a lock is tried, which is the most that the kernel lets a loop run. Its holder is on another CPU
// for some microseconds, but a hypervisor may stop that CPU for many milliseconds.
const spins = 1 << 23

// gateProgram is a program that reads and writes mappings.
type gateProgram struct {
	*program
	*gateState
	nat *layout.NATMaps
}

type gateState struct {
	at layout.PlaceKey
	// key and own are of the packet's flow.
	key layout.MappingKey
	own layout.Mapping
	// opening is of the packet, if that is a SYN.
	opening layout.TCPPosition
	choice  portChoice
	// turnsBack says that the packet is for an address of this host's own VMs.
	turnsBack uint64
	// noteDue says that the flow needs a PortNote, which is to reach back to heldSince.
	noteDue, heldSince uint64
}

func newGateProgram(b *bpf.Builder, m *layout.Maps, nat *layout.NATMaps) *gateProgram {
	g := &gateProgram{newProgram(b, m), bpf.Persistent[gateState](b), nat}
	g.Set(&g.key.Zero, 0)
	g.Set(&g.at.Bits, layout.PlaceKeyBits)
	g.Set(&g.key.Bits, layout.MappingKeyBits)
	return g
}

func (g *gateProgram) ifMapped(k *layout.MappingKey, then func(*layout.Mapping)) {
	bpf.IfFound(g.Builder, g.nat.Mappings, k, then)
}

func (g *gateProgram) since(tick *uint32) bpf.Expr {
	return and(sub(add(shr(&g.now, layout.TickShift), Lag), tick), math.MaxUint32)
}

func (g *gateProgram) idle(m *layout.Mapping) bpf.Expr { return g.since(&m.Seen) }

func isConnection(m *layout.Mapping) bpf.Cond {
	return all(ne(&m.Answered, 0), eq(or(&m.Reset, and(&m.SentFIN, &m.GotFIN)), 0))
}

// holdsPort says whether a mapping keeps others from its port. Until one takes that, it works for as long as its record lives.
func (g *gateProgram) holdsPort(m *layout.Mapping) bpf.Cond {
	return either(lt(g.idle(m), Lag+layout.RestTicks), all(isConnection(m), lt(g.idle(m), Lag+flow.ConnectionIdle>>layout.TickShift)))
}

// locked runs body, which must neither return nor abort, unless the lock cannot be had.
func (g *gateProgram) locked(lock any, body func()) {
	word := g.Var(lock)
	with := func(use func(*uint64)) {
		bpf.IfFound(g.Builder, g.nat.Locks, g.Var(0), func(l *layout.NATLocks) { use(bpf.Element(g.Builder, l[:], word)) })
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
	return and(xor(&g.at.Place, shr(&g.at.Place, layout.PlaceBits)), layout.LockClasses-1)
}
func portLock(k *layout.MappingKey) bpf.Expr {
	return or(layout.LockClasses, and(&k.Port, layout.LockClasses-1))
}

// vacate removes the place's mapping, and gives one if it has none left. The caller has the place's lock.
func (g *gateProgram) vacate() *uint64 {
	return g.function("vacate", func() {
		old, left := bpf.New[layout.MappingKey](g.Builder), g.Var(0)
		bpf.IfFound(g.Builder, g.nat.Places, &g.at, func(k *layout.MappingKey) {
			bpf.Copy(g.Builder, old, k)
			g.Set(left, 1)
		})
		g.ReturnIf(eq(left, 0), 1)
		g.locked(portLock(old), func() {
			g.Set(left, 0)
			g.ifMapped(old, func(m *layout.Mapping) {
				g.If(eq(&m.Place, &g.at.Place), func() {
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
		bpf.IfFound(g.Builder, g.nat.Places, &g.at, func(k *layout.MappingKey) {
			g.ReturnIf(either(ne(&k.Peer, &g.key.Peer), ne(&k.Proto, &g.key.Proto), ne(&k.Service, &g.key.Service)), 0)
			g.Set(&g.key.Port, &k.Port)
			g.ifMapped(&g.key, func(m *layout.Mapping) {
				g.ReturnIf(either(ne(&m.Place, &g.at.Place), ne(&m.VM, &g.own.VM), ne(&m.Caller, &g.own.Caller)), 0)
				g.ReturnIf(not(g.isForVMs()), 0) // The host has taken the port, so the flow moves.
				g.checkNote(m)
				g.note(m, &m.SentFIN)
				g.If(ne(and(&g.tcpFlags, packet.FIN), 0), func() { g.readPosition(&m.ClosedAt) })
				g.Return(1)
			})
		})
	})
}

// note keeps a mapping up to date with a packet. Most write nothing.
func (g *gateProgram) note(m *layout.Mapping, ownFIN *uint8) {
	g.SetIf(ne(g.idle(m), Lag), &m.Seen, shr(&g.now, layout.TickShift))
	if ownFIN == &m.GotFIN {
		g.SetIf(eq(&m.Heard, 0), &m.Heard, 1)
	}
	g.If(g.is(packet.TCP), func() {
		if ownFIN == &m.GotFIN {
			g.SetIf(eq(&m.Answered, 0), &m.Answered, 1)
		}
		g.If(g.isSYN(), func() {
			// The ports are used again, and that is no connection until the peer answers. It also answers a late copy.
			g.SetIf(ne(or(&m.SentFIN, &m.GotFIN, &m.Reset), 0), &m.Answered, 0)
			g.Set(&m.SentFIN, 0)
			g.Set(&m.GotFIN, 0)
		})
		g.SetIf(ne(and(&g.tcpFlags, packet.FIN), 0), ownFIN, 1)
		// Only the last segment counts, since a reset may be forged.
		g.If(ne(and(&g.tcpFlags, packet.RST), 0), func() { g.Set(&m.Reset, 1) }, func() { g.SetIf(ne(&m.Reset, 0), &m.Reset, 0) })
	})
}

// addMapping gives one, and sets the key's port, unless there is none to be had.
func (g *gateProgram) addMapping() *uint64 {
	return g.function("add_mapping", func() {
		room := pageOf[layout.RoomHeader](g.program, &g.room, 0)
		g.ReturnIf(ne(&room.VM, &g.own.VM), 0)
		g.Set(&g.own.Addr, &room.Addr)
		g.Set(&g.own.Tenant, &room.Tenant)
		g.Set(&g.own.Place, &g.at.Place)
		g.Set(&g.own.Seen, shr(&g.now, layout.TickShift))
		g.Set(&g.own.Heard, 0)
		g.orderNote(&g.own, &g.own.Seen)
		g.Set(bpf.As[uint32](&g.own.Answered), 0)
		g.Set(&g.choice.thrifty, 0)
		g.SetIf(g.overspends(&room.MappedUntil, flow.DatagramIdle, bpf.Div(flow.DatagramIdle, &room.Records)), &g.choice.thrifty, 1)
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

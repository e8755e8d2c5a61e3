package kernel

import (
	"math"

	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// The ports to one service of one peer are shared in groups. A tenant takes a free port only while it has fewer of the
// group than are free, so it gets half of what the others leave. Beyond that it reuses what it has left idle longest.
const (
	groupSize = 32
	// A new flow draws the first number of groups before it does so, and the second before it is refused.
	groupsToReuse, groupsToRefuse = 3, 8
	// spins is how often a lock is tried. Its holder is running on another CPU, for some microseconds.
	spins = 1 << 16
)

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
}

func newGateProgram(b *bpf.Builder, m *kernelMaps, nat *natMaps) *gateProgram {
	g := &gateProgram{newProgram(b, m), bpf.New[gateState](b), nat}
	bpf.Copy(b, &g.key, bpf.New[mappingKey](b))
	g.Set(&g.at.bits, placeKeyBits)
	g.Set(&g.key.bits, mappingKeyBits)
	return g
}

func (g *gateProgram) ifMapped(k *mappingKey, then func(*mapping)) {
	bpf.IfFound(g.Builder, g.nat.Mappings, k, then)
}

func (g *gateProgram) idle(m *mapping) bpf.Expr {
	return and(sub(add(shr(&g.now, tickShift), lag), &m.seen), math.MaxUint32)
}

func isConnection(m *mapping) bpf.Cond {
	return all(ne(&m.answered, 0), eq(or(&m.reset, and(&m.sentFIN, &m.gotFIN)), 0))
}

// holdsPort says whether a mapping keeps others from its port. Until one takes that, it works for as long as its record lives.
func (g *gateProgram) holdsPort(m *mapping) bpf.Cond {
	return either(lt(g.idle(m), lag+flow.DatagramIdle>>tickShift), all(isConnection(m), lt(g.idle(m), lag+flow.ConnectionIdle>>tickShift)))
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
			g.ifMapped(old, func(m *mapping) {
				g.If(eq(&m.place, &g.at.place), func() { g.Delete(g.nat.Mappings, old) })
			})
			g.Delete(g.nat.Places, &g.at)
			g.Set(left, 0)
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
				g.note(m, &m.sentFIN)
				g.Return(1)
			})
		})
	})
}

// note keeps a mapping up to date with a packet. Most write nothing.
func (g *gateProgram) note(m *mapping, ownFIN *uint8) {
	g.SetIf(ne(g.idle(m), lag), &m.seen, shr(&g.now, tickShift))
	g.If(g.is(packet.TCP), func() {
		if ownFIN == &m.gotFIN {
			g.SetIf(eq(&m.answered, 0), &m.answered, 1)
		}
		g.If(g.isSYN(), func() {
			g.Set(&m.sentFIN, 0)
			g.Set(&m.gotFIN, 0)
		})
		g.SetIf(ne(and(&g.tcpFlags, packet.FIN), 0), ownFIN, 1)
		// Only the last segment counts, since a reset may be forged.
		g.If(ne(and(&g.tcpFlags, packet.RST), 0), func() { g.Set(&m.reset, 1) }, func() { g.SetIf(ne(&m.reset, 0), &m.reset, 0) })
	})
}

// addMapping gives one, and sets the key's port, unless there is none to be had.
func (g *gateProgram) addMapping(hasPort bpf.Cond) *uint64 {
	return g.function("add_mapping", func() {
		room := pageOf[roomHeader](g.program, &g.room, 0)
		g.ReturnIf(ne(&room.vm, &g.own.vm), 0)
		g.Set(&g.own.addr, &room.addr)
		g.Set(&g.own.tenant, &room.tenant)
		g.Set(&g.own.place, &g.at.place)
		g.Set(&g.own.seen, shr(&g.now, tickShift))
		g.Set(as[uint32](&g.own.answered), 0)
		// The host's rules keep a listed flow for DatagramIdle whatever becomes of its place, so in that time a VM may open as many as it has records.
		g.If(not(hasPort), func() {
			g.ReturnIf(g.overspends(&room.listedUntil, flow.DatagramIdle, bpf.Div(flow.DatagramIdle, &room.records)), 0)
		})
		done := g.Var(0)
		g.locked(g.placeLock(), func() {
			g.Set(done, g.recall()) // Another CPU may have had the flow's first packet.
			g.If(eq(done, 0), func() {
				g.If(ne(g.vacate(), 0), func() {
					g.If(hasPort, func() { g.Set(done, g.choosePort()) }, func() {
						g.Set(&g.key.port, 0)
						g.Set(done, g.take(math.MaxUint32))
					})
				})
			})
		})
		g.Return(done)
	})
}

// choosePort is addMapping, for a place that is locked and vacant.
func (g *gateProgram) choosePort() *uint64 {
	return g.function("choose_port", func() {
		longest, reusable := g.Var(0), g.Var(0)
		g.Loop(groupsToRefuse, func(drawn *uint64) {
			g.If(all(ge(drawn, groupsToReuse), ne(reusable, 0)), g.Break)
			random := g.Helper(asm.FnGetPrandomU32)
			first := g.Var(add(firstNATPort, and(random, lastNATPort-firstNATPort)))
			own, free, freePort := g.Var(0), g.Var(0), g.Var(0)
			othersLongest, othersPort, lastHolder := g.Var(0), g.Var(0), g.Var(0)
			g.Loop(groupSize, func(i *uint64) {
				g.Set(&g.key.port, xor(first, i))
				g.ifMapped(&g.key, func(m *mapping) {
					consider := func(longest, port *uint64) {
						g.If(all(not(isConnection(m)), gt(g.idle(m), longest)), func() {
							g.Set(longest, g.idle(m))
							g.Set(port, &g.key.port)
						})
					}
					g.If(g.holdsPort(m), func() {
						g.If(eq(&m.tenant, &g.own.tenant), func() {
							g.Set(own, add(own, 1))
							consider(longest, reusable)
						}, func() {
							// Only a tenant that has several of the group gives one up.
							g.If(eq(&m.tenant, lastHolder), func() { consider(othersLongest, othersPort) })
							g.Set(lastHolder, &m.tenant)
						})
						g.Continue()
					})
				})
				g.Set(free, add(free, 1))
				g.Set(freePort, &g.key.port)
			})
			g.If(lt(own, free), func() {
				g.Set(&g.key.port, freePort)
				g.ReturnIf(ne(g.take(math.MaxUint32), 0), 1)
			})
			// So many tenants have filled the group that one with no part of it must get theirs.
			g.If(all(eq(or(own, free), 0), gt(othersLongest, longest)), func() {
				g.Set(longest, othersLongest)
				g.Set(reusable, othersPort)
			})
		})
		g.ReturnIf(eq(reusable, 0), 0)
		g.Set(&g.key.port, reusable)
		g.Return(g.take(longest))
	})
}

// take maps the key's port, and gives one, unless the host uses it, or it is held by a connection or a flow that is idle for less than this.
func (g *gateProgram) take(idle any) *uint64 {
	return g.Call("take", func(params []*uint64) {
		g.ReturnIf(ne(g.hostUsesPort(), 0), 0)
		done := g.Var(0)
		g.locked(portLock(&g.key), func() {
			g.Set(done, 1)
			g.ifMapped(&g.key, func(m *mapping) {
				// With no port there is only one flow to a peer, so a VM that has it has only moved its record.
				moved := all(eq(&g.key.port, 0), eq(&m.vm, &g.own.vm))
				g.SetIf(all(g.holdsPort(m), not(moved), either(isConnection(m), lt(g.idle(m), params[0]))), done, 0)
			})
			// The place comes first, so that every mapping can be found from one.
			g.If(ne(done, 0), func() {
				g.SetIf(ne(g.Put(g.nat.Places, &g.at, &g.key), 0), done, 0)
			})
			g.If(ne(done, 0), func() {
				g.SetIf(ne(g.Put(g.nat.Mappings, &g.key, &g.own), 0), done, 0)
			})
		})
		g.Return(done)
	}, idle)
}

// hostUsesPort gives one if a socket of the host's would get the answers.
func (g *gateProgram) hostUsesPort() *uint64 {
	const ownNamespace = uint64(math.MaxUint64) // BPF_F_CURRENT_NETNS
	answer, found := bpf.New[socketQuery](g.Builder), g.Var(0)
	g.Set(&answer.src, &g.key.peer)
	g.Set(&answer.srcPort, &g.key.service)
	g.Set(&answer.dstPort, &g.key.port)
	g.Loop(len(natSettings{}.addrs), func(i *uint64) {
		g.Set(&answer.dst, 0)
		bpf.IfFound(g.Builder, g.nat.Settings, g.Var(0), func(s *natSettings) { g.Set(&answer.dst, bpf.Element(g.Builder, s.addrs[:], i)) })
		g.If(eq(&answer.dst, 0), g.Break)
		ask := func(proto uint8, lookup asm.BuiltinFunc) {
			g.If(eq(&g.key.proto, proto), func() {
				g.IfSocket(func() { g.Set(found, 1) }, lookup, bpf.Packet, bpf.Address(answer), sizeOf[socketQuery](), ownNamespace, 0)
			})
		}
		ask(packet.TCP, asm.FnSkcLookupTcp)
		ask(packet.UDP, asm.FnSkLookupUdp)
	})
	return found
}

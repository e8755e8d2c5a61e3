package program

import (
	"math"
	"time"

	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// A new flow takes a free shared port by nat.MayTake. Failing that it takes one of its tenant's private ports, and then reuses what that has left idle longest.
const (
	// A new flow draws this many groups before it looks further.
	groupsToReuse = 3
	// A flow is taken to wait for its first answer for this long, unless its tenant has so many ports in the group that it must be flooding.
	AnswerWait, flooding = 2 * time.Second, 2
	// A thrifty VM reuses a port of its own that is idle for this long, before it takes a shared one.
	settled = 10 * time.Second
)

// portChoice is how far choosePort has come.
type portChoice struct {
	// thrifty is one if the VM opens more flows than it has records for. It starts with the private ports, which cost its allowance nothing.
	thrifty uint64
	// reusable, unless it is zero, is the best port so far of those that the tenant holds, with how long it is idle and its VM.
	reusable, idle, vm uint64
}

// choosePort is addMapping, for a place that is locked and vacant.
func (g *gateProgram) choosePort() *uint64 {
	return g.function("choose_port", func() {
		s, allOwn, noPrivate := &g.choice, g.Var(0), g.Var(0)
		forget := func() {
			g.Set(&s.reusable, 0)
			g.Set(&s.idle, 0)
			g.Set(noPrivate, 0)
		}
		reuseIf := func(c bpf.Cond) {
			g.If(all(ne(noPrivate, 0), ne(&s.reusable, 0), c), func() {
				g.Set(&g.key.Port, &s.reusable)
				g.ReturnIf(ne(g.take(&s.idle), 0), 1)
				forget() // Another CPU was first.
			})
		}
		forget()
		g.Loop(nat.GroupsToRefuse, func(drawn *uint64) {
			g.If(all(eq(noPrivate, 0), either(ne(&s.thrifty, 0), ge(drawn, groupsToReuse))), func() {
				g.If(ne(g.findPrivate(), 0), func() {
					g.ReturnIf(ne(g.take(math.MaxUint32), 0), 1)
					g.Continue()
				})
				g.Set(noPrivate, 1)
			})
			first := g.Var(add(nat.Shared.First, and(g.Helper(asm.FnGetPrandomU32), nat.SharedCount-1)))
			own, ofVM, free, freePort := g.Var(0), g.Var(0), g.Var(0), g.Var(0)
			g.Loop(nat.GroupSize, func(i *uint64) {
				g.Set(&g.key.Port, xor(first, i))
				g.If(not(g.isForVMs()), g.Continue)
				g.ifHeld(func(m *layout.Mapping) {
					g.If(ne(&m.Tenant, &g.own.Tenant), g.Continue)
					g.Set(own, add(own, 1))
					g.SetIf(eq(&m.Addr, &g.own.Addr), ofVM, 1)
					g.consider(m, own)
					g.Continue()
				})
				g.Set(free, add(free, 1))
				g.Set(freePort, &g.key.Port)
			})
			reuseIf(all(ne(&s.thrifty, 0), ge(&s.idle, Lag+settled>>layout.TickShift), either(eq(&s.vm, 0), eq(&s.vm, &g.own.VM))))
			g.If(either(lt(own, free), all(eq(ofVM, 0), lt(own, mul(free, nat.SiblingFactor)))), func() {
				g.Set(&g.key.Port, freePort)
				g.ReturnIf(ne(g.take(math.MaxUint32), 0), 1)
			})
			// A tenant with few ports looks on for a free one.
			g.Set(allOwn, add(allOwn, own))
			reuseIf(all(ge(drawn, groupsToReuse), either(gt(allOwn, drawn), ge(drawn, nat.GroupsToRefuse-groupsToReuse))))
		})
	})
}

// findPrivate gives one, and sets the key's port, if one of the tenant's private ports is free. It considers the others.
func (g *gateProgram) findPrivate() *uint64 {
	return g.function("find_private", func() {
		share := bpf.New[layout.PortShare](g.Builder)
		g.Set(&share.Count, 0)
		g.ifShare(&g.own.Tenant, func(s *layout.PortShare) { bpf.Copy(g.Builder, share, s) })
		count, n := g.Var(mul(&share.Count, layout.BlockSize)), g.Var(0)
		g.Set(n, shr(mul(and(g.Helper(asm.FnGetPrandomU32), math.MaxUint16), count), 16))
		g.Loop(count, func(*uint64) {
			g.Set(n, add(n, 1))
			g.SetIf(ge(n, count), n, 0)
			g.Set(&g.key.Port, add(bpf.Element(g.Builder, share.Blocks[:], bpf.Div(n, layout.BlockSize)), and(n, layout.BlockSize-1)))
			g.If(not(g.isForVMs()), g.Continue)
			g.ifHeld(func(m *layout.Mapping) {
				g.If(eq(&m.Tenant, &g.own.Tenant), func() { g.consider(m, 0) })
				g.Continue()
			})
			g.ifPrivate(&g.key, func(r *layout.PortRest) { g.If(g.restsForAnother(r, &g.own.Tenant), g.Continue) })
			g.Return(1)
		})
	})
}

// consider notes the key's port, which the tenant holds with this many of its group, if it is the best to reuse.
func (g *gateProgram) consider(m *layout.Mapping, ofGroup any) {
	s := &g.choice
	waits := all(eq(&m.Heard, 0), lt(g.idle(m), Lag+AnswerWait>>layout.TickShift), lt(ofGroup, flooding))
	g.If(all(gt(g.idle(m), &s.idle), not(waits), g.mayFollow(m)), func() {
		g.Set(&s.idle, g.idle(m))
		g.Set(&s.reusable, &g.key.Port)
		g.Set(&s.vm, &m.VM)
	})
}

// ifHeld runs then if a flow, or one that has ended, holds the key's port.
func (g *gateProgram) ifHeld(then func(*layout.Mapping)) {
	holder, found := bpf.New[layout.Mapping](g.Builder), g.Var(0)
	keep := func(m *layout.Mapping) {
		bpf.Copy(g.Builder, holder, m)
		g.Set(found, 1)
	}
	g.ifMapped(&g.key, keep)
	g.If(eq(found, 0), func() { bpf.IfFound(g.Builder, g.nat.Resting, &g.key, keep) })
	g.If(all(ne(found, 0), g.holdsPort(holder)), func() { then(holder) })
}

// mayFollow says whether the packet's flow can have the port of another of its tenant's. One end may never close, so a half-closed connection that is long idle counts as ended.
// A peer that is in TIME_WAIT takes a SYN only if it is ahead of the old connection in both of its numbers, as about one in four is.
func (g *gateProgram) mayFollow(m *layout.Mapping) bpf.Cond {
	ahead := func(now, was *uint32) bpf.Cond { return lt(and(sub(now, was, 1), math.MaxUint32), 1<<31-1<<24) }
	now, was := &g.opening, &m.ClosedAt
	abandoned := all(ne(or(&m.SentFIN, &m.GotFIN), 0), ge(g.idle(m), Lag+layout.RestTicks))
	return either(abandoned, all(not(isConnection(m)), either(eq(&m.SentFIN, 0),
		all(ahead(&now.Seq, &was.Seq), either(eq(&now.Stamp, 0), eq(&was.Stamp, 0), ahead(&now.Stamp, &was.Stamp))))))
}

// readPosition is for a TCP segment.
func (g *gateProgram) readPosition(to *layout.TCPPosition) {
	const end, padding, timestamps, mostOptions = 0, 1, 8, 40
	stamp := g.function("read_stamp", func() {
		at, option := g.Var(tcpLen), bpf.New[tcpOption](g.Builder)
		g.Loop(mostOptions, func(*uint64) {
			g.If(gt(add(at, bpf.SizeOf[tcpOption]()), g.tcpHeaderLen()), g.Break)
			failed := g.Helper(asm.FnSkbLoadBytes, bpf.Packet, add(at, EthLen+IPLen), bpf.Address(option), bpf.SizeOf[tcpOption]())
			g.If(either(ne(failed, 0), eq(&option.kind, end)), g.Break)
			g.ReturnIf(eq(&option.kind, timestamps), &option.value)
			g.SetIf(eq(&option.kind, padding), &option.length, 1)
			g.Set(at, add(at, &option.length))
		})
	})
	g.Set(&to.Stamp, stamp)
	g.Set(&to.Seq, add(&g.seq, &g.tcpPayload, and(&g.tcpFlags, packet.FIN)))
}

// take maps the key's port, and gives one, unless it is held by another tenant, a connection or a flow that is idle for less than this.
// A port that is free and not private needs an allowance.
func (g *gateProgram) take(idle any) *uint64 {
	return g.Call("take", func(params []*uint64) {
		done := g.Var(0)
		g.locked(portLock(&g.key), func() {
			g.SetIf(either(g.hasAllowance(), within(nat.Private, &g.key.Port)), done, 1)
			g.ifHeld(func(m *layout.Mapping) {
				g.Set(done, 1)
				g.SetIf(either(ne(&m.Tenant, &g.own.Tenant), not(g.mayFollow(m)), lt(g.idle(m), params[0])), done, 0)
			})
			g.ifPrivate(&g.key, func(r *layout.PortRest) { g.SetIf(g.restsForAnother(r, &g.own.Tenant), done, 0) })
			// The place comes first, so that every mapping can be found from one.
			g.If(ne(done, 0), func() {
				g.SetIf(ne(g.Put(g.nat.Places, &g.at, &g.key), 0), done, 0)
			})
			g.If(ne(done, 0), func() {
				g.SetIf(ne(g.Put(g.nat.Mappings, &g.key, &g.own), 0), done, 0)
			})
			g.If(ne(done, 0), func() { g.endRest(&g.key) })
		})
		g.Return(done)
	}, idle)
}

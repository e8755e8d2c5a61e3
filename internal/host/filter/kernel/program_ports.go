package kernel

import (
	"math"

	"github.com/cilium/ebpf/asm"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
)

// The ports to one service of one peer are shared in groups. A tenant takes a free port only while it has fewer of the
// group than are free, so it gets half of what the others leave. Beyond that it reuses what it has left idle longest, and never another's.
const (
	groupSize = 32
	// Groups and tenants are of classes, and a group's last ports are for its own class. So a few tenants cannot fill all groups.
	portClasses, lastPorts = 16, 2
	// A new flow draws the first number of groups before it reuses a port, the second before it draws only from its class, and the third before it is refused.
	groupsToReuse, groupsToNarrow, groupsToRefuse = 3, 8, 16
)

// choosePort is addMapping, for a place that is locked and vacant.
func (g *gateProgram) choosePort() *uint64 {
	const classBits = (portClasses - 1) * groupSize
	return g.function("choose_port", func() {
		longest, reusable, allOwn := g.Var(0), g.Var(0), g.Var(0)
		class := g.Var(and(mul(&g.own.tenant, groupSize), classBits))
		g.Loop(groupsToRefuse, func(drawn *uint64) {
			random := g.Helper(asm.FnGetPrandomU32)
			first := g.Var(add(firstNATPort, and(random, lastNATPort-firstNATPort)))
			g.SetIf(ge(drawn, groupsToNarrow), first, or(and(first, math.MaxUint16&^classBits), class))
			own, free, freePort := g.Var(0), g.Var(0), g.Var(0)
			g.Loop(groupSize, func(i *uint64) {
				g.Set(&g.key.port, xor(first, i))
				g.ifHeld(func(m *mapping) {
					g.If(ne(&m.tenant, &g.own.tenant), g.Continue)
					g.Set(own, add(own, 1))
					g.If(all(g.mayFollow(m), gt(g.idle(m), longest)), func() {
						g.Set(longest, g.idle(m))
						g.Set(reusable, &g.key.port)
					})
					g.Continue()
				})
				g.Set(free, add(free, 1))
				g.Set(freePort, &g.key.port)
			})
			g.If(all(lt(own, free), either(gt(free, lastPorts), eq(and(first, classBits), class))), func() {
				g.Set(&g.key.port, freePort)
				g.ReturnIf(ne(g.take(math.MaxUint32), 0), 1)
			})
			g.Set(allOwn, add(allOwn, own))
			// A tenant with few ports looks on for a free one. If another CPU reuses the port first, the next group has others.
			g.If(all(ne(reusable, 0), ge(drawn, groupsToReuse-1), either(gt(allOwn, drawn), ge(drawn, groupsToRefuse-groupsToReuse))), func() {
				g.Set(&g.key.port, reusable)
				g.ReturnIf(ne(g.take(longest), 0), 1)
				g.Set(longest, 0)
				g.Set(reusable, 0)
			})
		})
	})
}

// ifHeld runs then if a flow, or one that has ended, holds the key's port.
func (g *gateProgram) ifHeld(then func(*mapping)) {
	holder, found := bpf.New[mapping](g.Builder), g.Var(0)
	keep := func(m *mapping) {
		bpf.Copy(g.Builder, holder, m)
		g.Set(found, 1)
	}
	g.ifMapped(&g.key, keep)
	g.If(eq(found, 0), func() { bpf.IfFound(g.Builder, g.nat.Resting, &g.key, keep) })
	g.If(all(ne(found, 0), g.holdsPort(holder)), func() { then(holder) })
}

// mayFollow says whether the packet's flow can have the port of another of its tenant's.
// A peer that is in TIME_WAIT takes a SYN only if it is ahead of the old connection in both of its numbers, as about one in four is.
func (g *gateProgram) mayFollow(m *mapping) bpf.Cond {
	ahead := func(now, was *uint32) bpf.Cond { return lt(and(sub(now, was, 1), math.MaxUint32), 1<<31-1<<24) }
	now, was := &g.opening, &m.closedAt
	return all(not(isConnection(m)), either(eq(&m.sentFIN, 0),
		all(ahead(&now.seq, &was.seq), either(eq(&now.stamp, 0), eq(&was.stamp, 0), ahead(&now.stamp, &was.stamp)))))
}

// readPosition is for a TCP segment.
func (g *gateProgram) readPosition(to *tcpPosition) {
	const end, padding, timestamps, mostOptions = 0, 1, 8, 40
	stamp := g.function("read_stamp", func() {
		at, option := g.Var(tcpLen), bpf.New[tcpOption](g.Builder)
		g.Loop(mostOptions, func(*uint64) {
			g.If(gt(add(at, sizeOf[tcpOption]()), g.tcpHeaderLen()), g.Break)
			failed := g.Helper(asm.FnSkbLoadBytes, bpf.Packet, add(at, ethLen+ipLen), bpf.Address(option), sizeOf[tcpOption]())
			g.If(either(ne(failed, 0), eq(&option.kind, end)), g.Break)
			g.ReturnIf(eq(&option.kind, timestamps), &option.value)
			g.SetIf(eq(&option.kind, padding), &option.length, 1)
			g.Set(at, add(at, &option.length))
		})
	})
	g.Set(&to.stamp, stamp)
	g.Set(&to.seq, add(&g.seq, &g.tcpPayload, and(&g.tcpFlags, packet.FIN)))
}

// take maps the key's port, and gives one, unless the host uses it, or it is held by another tenant, a connection or a flow that is idle for less than this.
func (g *gateProgram) take(idle any) *uint64 {
	return g.Call("take", func(params []*uint64) {
		g.ReturnIf(ne(g.hostUsesPort(), 0), 0)
		done := g.Var(0)
		g.locked(portLock(&g.key), func() {
			g.Set(done, 1)
			g.ifHeld(func(m *mapping) {
				// With no port there is only one flow to a peer, so a VM that has it has only moved its record.
				moved := all(eq(&g.key.port, 0), either(eq(&m.vm, &g.own.vm), eq(&m.vm, 0)))
				g.SetIf(either(ne(&m.tenant, &g.own.tenant), all(not(moved), either(not(g.mayFollow(m)), lt(g.idle(m), params[0])))), done, 0)
			})
			// The place comes first, so that every mapping can be found from one.
			g.If(ne(done, 0), func() {
				g.SetIf(ne(g.Put(g.nat.Places, &g.at, &g.key), 0), done, 0)
			})
			g.If(ne(done, 0), func() {
				g.SetIf(ne(g.Put(g.nat.Mappings, &g.key, &g.own), 0), done, 0)
			})
			g.If(ne(done, 0), func() { g.Delete(g.nat.Resting, &g.key) })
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
	g.eachUplink(func(u *gateUplink) {
		g.Set(&answer.dst, &u.addr)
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

func (g *gateProgram) eachUplink(visit func(*gateUplink)) {
	g.Loop(len(natSettings{}.uplinks), func(i *uint64) {
		bpf.IfFound(g.Builder, g.nat.Settings, g.Var(0), func(s *natSettings) {
			u := bpf.Element(g.Builder, s.uplinks[:], i)
			g.If(eq(&u.addr, 0), g.Break)
			visit(u)
		})
	})
}

// chooseSource chooses as sourceRules do, given the packet's route.
func (g *gateProgram) chooseSource() {
	g.eachUplink(func(u *gateUplink) {
		g.If(ne(&u.device, &g.route.device), g.Continue)
		g.SetIf(eq(&g.own.source, 0), &g.own.source, &u.addr)
		g.If(eq(and(&g.route.dst, &u.mask), &u.network), func() {
			g.Set(&g.own.source, &u.addr)
			g.Break()
		})
	})
}

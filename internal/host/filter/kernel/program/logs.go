package program

import (
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// senderShift is where a refusal's Caller has, above the port, the VM that sent an inbound packet.
const senderShift = 16

// noteRefusal is flow.RefusalLog.Note, for a packet that has a room.
func (p *program) noteRefusal(reason *uint64) {
	showsFlow := all(eq(&p.eth.kind, unix.ETH_P_IP), ne(reason, packet.NotIPv4), ne(reason, packet.Malformed), eq(and(&p.ip.fragment, offsetMask), 0))
	p.If(showsFlow, func() {
		lane, peer, caller, service := p.Var(flow.OwnLane), p.Var(&p.ip.dst), p.Var(0), p.Var(0)
		p.If(ne(&p.inbound, 0), func() {
			p.Set(peer, &p.ip.src)
			p.Set(lane, add(flow.FirstPeerLane, and(peer, flow.PeerLanes-1)))
			p.SetIf(p.fromOutside(), lane, add(flow.FirstOutsideLane, and(peer, flow.OutsideLanes-1)))
		})
		p.If(either(p.is(packet.TCP), p.is(packet.UDP)), func() {
			p.Set(caller, &p.srcPort)
			p.Set(service, &p.dstPort)
		})
		p.If(p.is(packet.ICMP), func() {
			icmp := bpf.As[icmpHeader](&p.transport)
			p.Set(caller, &icmp.id)
			p.Set(service, bpf.As[bpf.BE16](icmp))
		})
		p.SetIf(ne(&p.inbound, 0), caller, or(shl(&p.from.vm, senderShift), caller))
		p.addRefusal(lane, p.refusalKey(peer, service, &p.ip.proto, reason), caller)
	})
}

func (p *program) refusalKey(peer, service, proto, reason any) *uint64 {
	return p.Var(or(shl(peer, 32), shl(service, 16), shl(proto, 8), reason))
}

func (p *program) addRefusal(in any, key *uint64, caller any) {
	lane, at := pageOf[layout.RefusalLane](p, &p.room, add(layout.FirstLanePage, in)), p.Var(flow.LaneSize)
	for i := range lane.Entries {
		p.SetIf(all(eq(&lane.Entries[i].Key, key), eq(shr(xor(&lane.Entries[i].Caller, caller), senderShift), 0)), at, i)
	}
	p.If(eq(at, flow.LaneSize), func() {
		p.Set(at, p.Atomic(asm.FetchAdd, &lane.Added, 1))
		old := bpf.Element(p.Builder, lane.Entries[:], at)
		p.SetIf(gt(&old.At, &lane.LostAt), &lane.LostAt, &old.At)
		p.Set(&old.Packets, 0)
		p.Set(&old.Key, key)
	})
	e := bpf.Element(p.Builder, lane.Entries[:], at)
	p.Set(&e.At, &p.now)
	p.Set(&e.Caller, caller)
	p.Atomic(asm.AddAtomic, &e.Packets, 1)
}

// checkNote is the first half of nat.Table.noteUse, for a flow that has a mapping.
func (g *gateProgram) checkNote(m *layout.Mapping) {
	sameAddr := eq(&m.NotedAs, g.nat.Config.Addr)
	g.If(either(ge(g.since(&m.Noted), Lag+nat.NoteEvery>>layout.TickShift), not(sameAddr)), func() {
		last := g.Var(&m.Noted)
		g.SetIf(not(all(sameAddr, isConnection(m), eq(and(&g.tcpFlags, packet.SYN), 0))), last, shr(&g.now, layout.TickShift))
		g.orderNote(m, last)
	})
}

// orderNote has the packet's flow noted once no lock is held.
func (g *gateProgram) orderNote(m *layout.Mapping, since any) {
	g.Set(&g.noteDue, 1)
	g.Set(&g.heldSince, since)
	g.Set(&m.Noted, shr(&g.now, layout.TickShift))
	g.Set(&m.NotedAs, g.nat.Config.Addr)
}

func (g *gateProgram) writeNote() {
	n := g.Atomic(asm.FetchAdd, &pageOf[layout.RoomHeader](g.program, &g.room, 0).Notes, 1)
	page := add(layout.FirstNotePage, bpf.Div(and(n, nat.MaxNotes-1), layout.NotesPerPage))
	note := bpf.Element(g.Builder, pageOf[[layout.NotesPerPage]layout.PortNote](g.program, &g.room, page)[:], n)
	for _, f := range [][2]any{
		{&note.Since, &g.heldSince}, {&note.At, shr(&g.now, layout.TickShift)}, {&note.Addr, g.nat.Config.Addr}, {&note.Peer, &g.key.Peer},
		{&note.Port, &g.key.Port}, {&note.Service, &g.key.Service}, {&note.Caller, &g.own.Caller}, {&note.Proto, &g.key.Proto},
	} {
		g.Set(f[0], f[1])
	}
	g.Atomic(asm.Xchg, &note.Number, add(n, 1))
}

// Package program writes the filter's eBPF programs. They follow packages flow and nat step by step,
// and the kernel package's TestSameVerdictsAsTheGoFilter holds them together.
//
// Zero means "no reason to drop", "not found" and "no reply", so a step that cannot finish must give no result at all.
// A missing page, a helper that fails and a loop that runs out all Abort. A spent budget is a reason, which drops the packet where it arises.
package program

import (
	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

var (
	add, sub, mul, shl, shr = bpf.Add, bpf.Sub, bpf.Mul, bpf.Shl, bpf.Shr
	and, or, xor            = bpf.And, bpf.Or, bpf.Xor
	eq, ne, lt, le, gt, ge  = bpf.Eq, bpf.Ne, bpf.Lt, bpf.Le, bpf.Gt, bpf.Ge
	all, either, not        = bpf.All, bpf.Any, bpf.Not
)

type program struct {
	*bpf.Builder
	*packetState
	maps *layout.Maps
	skb  *skBuff
	// asked is nil but in a referee.
	asked *covering
}

// packetState is what the program knows of the packet. Flags are zero or one.
type packetState struct {
	frame
	host layout.HostState
	now  uint64
	// sentBy is the device of the port, for a packet from a VM on this host.
	sentBy uint64
	// sendersRoom is that VM's, or zero for any other packet.
	sendersRoom uint64

	// Of the IP payload: the packet's place in its datagram's, and its size.
	offset, size, more uint64
	// Of TCP, and zero for the rest.
	tcpFlags, tcpPayload uint64

	// The update that the packet is judged under, the tenant's last, and its window.
	update, stamp uint64
	tenant        id.Tenant
	fleet, store  layout.StoreRef
	floor         id.Version

	from, to end
	reply    uint64
	// relayed says that the packet is from the outside, and has come through the tunnel.
	relayed uint64
	// routes lead to the receiver's host, and to its second.
	routes [2]route
	// floating stands for the VM on the outside, unless it is zero. The frame has the VM's own address.
	floating uint64
	// room is that of the VM on this host that the packet has reached, which is the receiver if inbound.
	room, inbound uint64
	port          layout.Identity
	seeds         [2]uint64
	// detachments is the room's, in its place in a record.
	detachments uint64
	// ring is the room that has the packet as a piece, once its turn has come.
	ring uint64

	flow  flowVars
	query query
	// Only some fields of these are ever written.
	sentVia, cameVia tunnelKey
	// These outlast the packet, and serve all the programs that share a scratch area.
	foundCells, foundBars findings
}

// end is one end of the packet. All but its address is zero for the outside.
type end struct {
	vm   id.VM
	addr uint32
	// If this host is one of a moving VM's two, host is the one that may be running its guest.
	host, second id.Host
	binding      uint32
	device       uint32 // if it is on this host
}

func newProgram(b *bpf.Builder, m *layout.Maps) *program {
	return &program{Builder: b, packetState: bpf.Persistent[packetState](b), maps: m, skb: bpf.Context[skBuff](b)}
}

// Assemble writes the one program, which takes all that comes from ports, from the tunnel and from the outside.
func Assemble(m *layout.Maps) asm.Instructions {
	return bpf.Program(m.Scratch, func(b *bpf.Builder) {
		p := newProgram(b, m)
		try := func(reason any) { p.If(ne(reason, 0), func() { p.Return(p.drop(reason)) }) }

		p.begin()
		p.If(eq(&p.skb.device, layout.NamesDevice), func() { p.Return(p.fromResolver()) })
		p.SetIf(all(p.fromTunnel(), eq(&p.eth.from.mark, packet.MarkRelayed)), &p.relayed, 1)
		p.If(p.isARP(), func() { p.Return(p.answerARP()) })
		p.finishFirst()
		try(p.arrive())
		p.If(p.isQuery(), func() {
			p.If(p.isWholeCall(&p.dstPort), func() { try(p.judgeCall(&p.from)) })
			p.Return(p.toResolver())
		})
		p.finishBeforeWrapping()
		p.If(all(eq(&p.from.vm, 0), not(p.isLocal(&p.to))), func() { p.Return(p.send(p.address())) }) // The VM's other host judges it.
		p.If(p.isFragment(), func() {
			try(p.sequence())
			p.ReturnIf(eq(&p.ring, 0), bpf.Drop)
		})
		// The outside has no host, so this one plays the part of the sender's, and of the receiver's, for it.
		p.If(not(p.fromTunnel()), func() {
			p.If(eq(&p.to.vm, 0), func() { try(p.barsEvenAnswers()) })
			try(p.answers())
			p.If(all(eq(&p.reply, 0), p.wasMasqueraded()), func() { try(packet.NoFlow) })
			p.If(all(eq(&p.inbound, 0), p.isLocal(&p.to)), func() { try(p.reachNeighbour()) })
		})
		p.If(all(eq(&p.reply, 0), either(eq(&p.to.vm, 0), p.isLocal(&p.to))), func() { try(p.admit()) })
		p.holdToBandwidth()
		device := p.address()
		p.If(eq(device, 0), func() { try(packet.NoRoute) })
		p.If(all(ne(&p.ring, 0), eq(&p.to.vm, 0)), p.join)
		p.If(ne(&p.ring, 0), func() { p.release(device) })
		// This spares a namespace VM's packet one pass through the kernel's queue, in which any earlier pieces are.
		p.If(all(eq(device, &p.port.Device), ne(&p.port.Veth, 0), eq(&p.ring, 0)), func() {
			p.Helper(asm.FnSkbChangeType, bpf.Packet, unix.PACKET_HOST)
			p.Return(p.Helper(asm.FnRedirectPeer, device, 0))
		})
		p.Return(p.send(device))
	})
}

// begin reads the lease before the policy, since a lease is of use only with the update that came with it.
func (p *program) begin() {
	for _, v := range []*uint64{&p.reply, &p.floating, &p.room, &p.sendersRoom, &p.inbound, &p.ring, &p.relayed, &p.routes[1].addr} {
		p.Set(v, 0)
	}
	p.Set(&p.from.vm, 0)
	state := bpf.Lookup[layout.HostState](p.Builder, p.maps.State, p.Abort, 0)
	p.Set(&p.now, add(p.Helper(asm.FnKtimeGetBootNs), &state.Skew))
	p.Set(&p.host.Lease, &state.Lease)
	p.readCommit(state)
	p.Set(&p.host.Host, &state.Host)
	p.Set(&p.host.TunnelAddr, &state.TunnelAddr)
	p.Set(&p.host.TunnelDevice, &state.TunnelDevice)
	p.Set(&p.host.OutsideDevice, &state.OutsideDevice)
	p.Set(&p.host.MTU, &state.MTU)
	p.do(asm.FnSkbLoadBytes, bpf.Packet, 0, bpf.Address(&p.frame), bpf.Clamp(&p.skb.len, 1, EthLen+IPLen+8+IPLen+8))
}

func (p *program) readCommit(state *layout.HostState) {
	commit := p.Var(&state.Commit)
	p.Set(&p.update, shr(commit, layout.RefBits))
	p.Set(&p.fleet, and(commit, 1<<layout.RefBits-1))
}

func (p *program) fromTunnel() bpf.Cond {
	return all(eq(&p.skb.device, &p.host.TunnelDevice), eq(&p.relayed, 0))
}

func (p *program) fromOutside() bpf.Cond {
	return either(eq(&p.skb.device, &p.host.OutsideDevice), ne(&p.relayed, 0))
}

func (p *program) isLocal(e *end) bpf.Cond { return eq(&e.host, &p.host.Host) }

// function calls a function that has no parameters.
func (p *program) function(name string, body func()) *uint64 {
	return p.Call(name, func([]*uint64) { body() })
}

// must returns any reason that a function gave.
func (p *program) must(reason *uint64) { p.ReturnIf(ne(reason, 0), reason) }

// do calls a helper that gives zero unless it fails.
func (p *program) do(helper asm.BuiltinFunc, args ...any) {
	p.If(ne(p.Helper(helper, args...), 0), p.Abort)
}

func (p *program) sheetOf(store, n any) *layout.Sheet {
	return bpf.Lookup[layout.Sheet](p.Builder, p.maps.Stores, p.Abort, and(store, layout.SlotMask), shr(n, layout.SheetBits))
}

func cellOf[T any](p *program, store, n any) *T {
	return bpf.As[T](bpf.Element(p.Builder, p.sheetOf(store, n)[:], n))
}

func pageOf[T any](p *program, room, n any) *T {
	return bpf.Lookup[T](p.Builder, p.maps.Rooms, p.Abort, room, n)
}

func vmOf(m *mac) bpf.Expr { return or(shl(&m.high, 32), &m.low) }

func (p *program) setMAC(m *mac, mark, vm any) {
	p.Set(&m.mark, mark)
	p.Set(&m.high, shr(vm, 32))
	p.Set(&m.low, vm)
}

package program

import (
	"unsafe"

	"github.com/cilium/ebpf/asm"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// This file has the way to a VM's hosts, of which it has two while it moves.

// route is a host's tunnel. Its address is zero if there is none.
type route struct{ addr, port uint64 }

// orderHosts puts this host first if it runs the guest, and second if it does not.
func (p *program) orderHosts(e *end) {
	runsHere := p.Var(0)
	bpf.IfFound(p.Builder, p.maps.Ports, p.Var(&e.vm), func(*uint32) { p.Set(runsHere, 1) })
	bpf.IfFound(p.Builder, p.maps.Ports, p.Var(or(layout.StandbyKey, &e.vm)), func(*uint32) { p.Set(runsHere, 0) })
	p.If(either(all(ne(runsHere, 0), p.standsBy(e)), all(eq(runsHere, 0), p.isLocal(e))), func() {
		first := p.Var(&e.host)
		p.Set(&e.host, &e.second)
		p.Set(&e.second, first)
	})
}

func (p *program) standsBy(e *end) bpf.Cond { return eq(&e.second, &p.host.Host) }

// returnToRelay accepts a packet from the outside for a VM whose guest may be running on its other host. It needs no room here.
func (p *program) returnToRelay(own *uint64) {
	p.If(all(p.standsBy(&p.to), not(p.wasMasqueraded())), func() {
		p.ReturnIf(all(ne(&p.floating, 0), ne(p.floatingOf(own), &p.floating)), packet.Unbound)
		p.Return(0)
	})
}

// checkRelay refuses a relayed packet unless it comes from a host. That may be one which has yet to hear of the move's end.
func (p *program) checkRelay() {
	p.readTunnel()
	p.ReturnIf(either(eq(p.fact(layout.TunnelAddrKey, &p.cameVia.remote)[0], 0), ne(vmOf(&p.eth.to), &p.to.vm)), packet.Unbound)
	p.checkSecret()
}

// findRoutes leaves the first route empty only if the receiver has none.
func (p *program) findRoutes() {
	find := func(r *route, host *id.Host) {
		found := p.fact(layout.RouteKey, host)
		p.Set(&r.addr, found[0])
		p.Set(&r.port, found[1])
	}
	first, second := &p.routes[0], &p.routes[1]
	find(first, &p.to.host)
	p.If(all(ne(&p.to.second, 0), not(p.standsBy(&p.to))), func() {
		find(second, &p.to.second)
		p.If(eq(&first.addr, 0), func() {
			bpf.Copy(p.Builder, first, second)
			p.Set(&second.addr, 0)
		})
	})
}

// aimAtHosts sends a copy of the packet along the second route, if there is one, and readies the packet for the first.
func (p *program) aimAtHosts() {
	aim := func(r *route) {
		p.Set(&p.sentVia.remote, &r.addr)
		p.do(asm.FnSkbSetTunnelKey, bpf.Packet, bpf.Address(&p.sentVia), unsafe.Sizeof(p.sentVia), unix.BPF_F_ZERO_CSUM_TX)
		// No helper sets the port, so a rule of the host's takes it from here.
		p.Set(&p.skb.priority, or(layout.TunnelPriority, shr(&r.port, 8), shl(and(&r.port, 0xff), 8)))
	}
	p.If(ne(&p.routes[1].addr, 0), func() {
		aim(&p.routes[1])
		p.Helper(asm.FnCloneRedirect, bpf.Packet, &p.host.TunnelDevice, 0)
	})
	aim(&p.routes[0])
}

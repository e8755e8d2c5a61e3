package program

import (
	"math"

	"github.com/palisade-cloud/palisade/internal/core/nat"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// This file has what lets a VM call a floating address. It follows its namesake in package policy.

// barsEvenAnswers is the first step of flow.Room.Send.
func (p *program) barsEvenAnswers() *uint64 {
	reason := p.Var(packet.Unbound)
	p.If(not(p.inRange(&p.to.addr)), func() {
		p.Set(reason, p.bars(&p.to.addr, &p.ip.proto, &p.dstPort))
		p.If(ne(reason, 0), func() { p.SetIf(ne(p.fact(layout.TunnelAddrKey, &p.to.addr)[1], 0), reason, 0) })
	})
	return reason
}

// barsUnlessMasqueraded is policy.Fleet.Masquerades, for a flow from a reserved address to a floating one.
func (p *program) barsUnlessMasqueraded() *uint64 {
	return p.function("bars_unless_masqueraded", func() {
		f := &p.flow
		named := either(eq(&f.proto, packet.TCP), eq(&f.proto, packet.UDP), all(eq(&f.proto, packet.ICMP), eq(shr(&f.service, 8), packet.EchoRequest)))
		p.ReturnIf(not(all(named, either(within(nat.Shared, &f.caller), within(nat.Private, &f.caller)))), packet.Reserved)
		p.If(eq(&f.proto, packet.UDP), func() { p.ReturnIf(ne(p.fact(layout.TunnelPortKey, &f.caller)[0], 0), packet.Reserved) })
		hosts := p.fact(layout.TunnelAddrKey, &f.from.addr)
		p.ReturnIf(eq(hosts[1], 0), packet.Reserved)
		p.Set(&f.masqueraded, 1)
		// A record that was stamped while the address was a stranger's must not spare this caller its verdict.
		p.SetIf(gt(hosts[2], &p.stamp), &p.stamp, hosts[2])
	})
}

// askAbout gives the query its peer's address. A masqueraded caller may be anyone, so a rule must cover every address.
func (p *program) askAbout(peer *end) {
	q := &p.query
	p.If(eq(&p.flow.masqueraded, 0), func() {
		p.Set(&q.addr, &peer.addr)
		p.Set(&q.lastAddr, &peer.addr)
	}, func() {
		p.Set(&q.addr, 0)
		p.Set(&q.lastAddr, uint32(math.MaxUint32))
	})
}

// returnUnlessKnown is policy.Network.MayMasquerade.
func (g *gateProgram) returnUnlessKnown() {
	g.If(ne(g.fact(layout.KnownNATKey, 0)[0], g.nat.Config.Addr), func() {
		g.ReturnIf(g.inBlocks(layout.FloatingPoolsKey, &g.ip.dst), packet.NoRoute)
	})
}

// dropAnswersToHost guards the ports of the masquerading ranges that the host keeps, since other hosts take all of those for VMs'.
func (g *gateProgram) dropAnswersToHost() {
	if len(g.nat.Config.HostPorts) == 0 {
		return
	}
	g.If(either(within(nat.Shared, &g.key.Port), within(nat.Private, &g.key.Port)), func() {
		g.readCommit(bpf.Lookup[layout.HostState](g.Builder, g.maps.State, g.Abort, 0))
		g.ReturnIf(g.inBlocks(layout.FloatingPoolsKey, &g.ip.src), bpf.Drop)
	})
}

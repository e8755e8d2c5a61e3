package program

import (
	"math"

	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/bpf"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// inRange is policy.Table.InRange. Its answer is one tenant's, so it is no part of bars, whose findings all tenants share.
func (p *program) inRange(addr any) bpf.Cond {
	return ne(p.Call("in_range", func(params []*uint64) {
		q, root := &p.query, p.find(&p.store, layout.RangesKey)
		p.ReturnIf(eq(root, 0), 0)
		p.Set(&q.addr, params[0])
		p.Set(&q.lastAddr, params[0])
		for _, field := range []any{&q.peer.groups[0], &q.service, &q.joined, &q.effort} {
			p.Set(field, 0)
		}
		p.Set(&q.reached, add(&p.floor, 1))
		p.Set(&q.limit, uint64(math.MaxUint64))
		p.search(&p.store, root)
		p.ReturnIf(eq(&q.reached, 0), 1)
	}, addr), 0)
}

// barsToTenant is bars, for the packet's tenant.
func (p *program) barsToTenant(addr, proto, port any) *uint64 {
	reason := p.Var(packet.Unbound)
	p.If(not(p.inRange(addr)), func() { p.Set(reason, p.bars(addr, proto, port)) })
	return reason
}

// findAnswered gives the packet the tenant of the VM that the gate has named. VMs of several tenants may have its address.
func (p *program) findAnswered() {
	missing := p.enter(vmOf(&p.eth.to))
	p.Set(&p.room, 0) // Nothing counts for that VM until the window is seen to have it.
	p.ReturnIf(ne(missing, 0), packet.Unbound)
}

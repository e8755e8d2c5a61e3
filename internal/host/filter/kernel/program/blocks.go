package program

import (
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// checkBlocks ends the verdict if some version of the window blocks the flow at either of its VMs.
func (p *program) checkBlocks(kinds *uint64) {
	p.If(ne(kinds, 0), func() {
		p.must(p.Call("blocks", func(params []*uint64) {
			from, to := &p.flow.from, &p.flow.to
			p.If(ne(&from.vm, 0), func() { p.checkShelves(params[0], policy.Egress, &to.addr) })
			p.If(ne(&to.vm, 0), func() { p.checkShelves(params[0], policy.Ingress, &from.addr) })
		}, kinds))
	})
}

// checkReporter gives the reason to drop an ICMP error about an allowed flow, if a block would deny its sender this role in that flow.
func (p *program) checkReporter(sender role) *uint64 {
	p.setEnds(sender)
	return p.function("check_reporter", func() {
		p.ReturnIf(ne(&p.from.vm, 0), 0)
		q := &p.query
		p.Set(&q.service, or(shl(&p.flow.proto, 16), &p.flow.service))
		p.Set(&q.effort, 0)
		p.Set(&q.limit, policy.MaxEffort)
		p.checkBlocks(p.Var(&p.tenantFact().Values[layout.BlockKindsAt]))
	})
}

// checkShelves searches each shelf on which one VM's peer could have a block.
func (p *program) checkShelves(kinds *uint64, side policy.Direction, peer *uint32) {
	for _, d := range []policy.Direction{side, policy.Both} {
		for _, bits := range policy.ShelfBits {
			p.If(ne(and(kinds, layout.BlockKind(d, bits)), 0), func() {
				network := shl(shr(peer, 32-bits), 32-bits)
				root := p.find(&p.store, or(layout.BlockShelf(d, policy.Prefix{Bits: bits}), network))
				p.If(ne(root, 0), func() { p.searchShelf(root, peer) })
			})
		}
	}
}

// searchShelf looks just above the floor, since every block is stored as if it had always been there.
func (p *program) searchShelf(root *uint64, peer *uint32) {
	q := &p.query
	p.Set(&q.addr, peer)
	p.Set(&q.lastAddr, peer) // A masqueraded caller is blocked by the address that it shows.
	p.Set(&q.peer.groups[0], 0)
	p.Set(&q.joined, 0)
	p.Set(&q.reached, add(&p.floor, 1))
	p.search(&p.store, root)
	p.ReturnIf(eq(&q.reached, 0), packet.Blocked)
	p.spend(groupEffort) // A search that was cut short allows nothing.
}

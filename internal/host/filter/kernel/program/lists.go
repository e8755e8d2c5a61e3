package program

import (
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/host/filter/kernel/layout"
)

// joinLists gives the query's peer, which is outside and has no groups yet, the address lists that hold it just before the query's reached.
// That form starts with the latest of their entries. The next round reads them again, so it needs no tenures.
func (p *program) joinLists() {
	q := &p.query
	p.If(ne(&q.entryKinds, 0), func() {
		for _, bits := range policy.ShelfBits {
			p.If(ne(and(&q.entryKinds, layout.EntryKind(bits)), 0), func() {
				network := shl(shr(&q.addr, 32-bits), 32-bits)
				p.joinShelf(p.find(&p.store, or(layout.EntryShelf(policy.Prefix{Bits: bits}), network)))
			})
		}
		p.spend(groupEffort) // A search that was cut short denies nothing.
	})
}

func (p *program) joinShelf(root *uint64) {
	p.Call("join_shelf", func(params []*uint64) {
		at, q := params[0], &p.query
		p.ReturnIf(eq(at, 0), 0)
		last := p.Var(add(at, &cellOf[layout.Node](p, &p.store, at).Cells))
		p.Repeat(forever, func(*uint64) {
			n := cellOf[layout.Node](p, &p.store, at)
			p.If(all(le(&n.Addrs.First, &q.addr), le(&q.addr, &n.Addrs.Last), lt(&n.From, &q.reached), le(&q.reached, &n.To)), func() {
				p.If(eq(&n.Cells, 1), func() { p.joinGroup(&n.Groups.First, &n.From) })
				p.Set(at, add(at, 1))
			}, func() { p.Set(at, add(at, &n.Cells)) })
			p.Set(&q.effort, add(&q.effort, 1))
			p.If(either(ge(at, last), gt(&q.effort, &q.limit)), p.Break)
		})
	}, root)
}

// joinGroup puts a group among those of the query's peer, in order. The peer has been in it from a version on.
func (p *program) joinGroup(group, from any) {
	p.Call("join_group", func(params []*uint64) {
		peer, group, from, held := &p.query.peer, params[0], params[1], p.Var(0)
		p.SetIf(gt(from, &peer.from), &peer.from, from)
		for i := range layout.MostGroups {
			p.Set(held, &peer.groups[i])
			p.ReturnIf(eq(held, group), 0)
			p.If(either(eq(held, 0), gt(held, group)), func() {
				p.Set(&peer.groups[i], group)
				p.Set(group, held)
			})
		}
	}, group, from)
}

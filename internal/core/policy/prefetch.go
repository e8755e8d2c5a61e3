package policy

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// prefetcher reads the memory that an update will touch, ahead of it. Applying edits waits for one cache
// miss after another. These reads depend neither on each other nor on a branch, so the processor overlaps them.
type prefetcher struct {
	tables []*Table
	groups []place[id.Group]
	addrs  []place[Addr]
	rules  [][]packedRule
	sum    uint32 // keeps the compiler from dropping the reads
}

var prefetchers = sync.Pool{New: func() any { return new(prefetcher) }}

type place[K ~uint32] struct {
	table *Table
	key   K
}

// prefetchLimit is about as many places as the nearer caches hold.
const prefetchLimit = 2048

func (p *prefetcher) full() bool { return len(p.groups)+len(p.addrs) >= prefetchLimit }

// note lists the places of a table that a move of its floor, and well-formed ops, will touch.
func (p *prefetcher) note(t *Table, ops []byte, floor id.Version) {
	for ; len(ops) > 0 && !p.full(); ops = ops[opSize(ops):] {
		switch key := le.Uint32(ops[1:]); OpKind(ops[0]) {
		case AddRule, RemoveRule, ClearIngress:
			p.groups = append(p.groups, place[id.Group]{t, id.Group(key)})
		case PutVM, DeleteVM:
			p.addrs = append(p.addrs, place[Addr]{t, Addr(key)})
		}
	}
	for c := t.ruleChanges.items; len(c) > 0 && c[0].version <= floor && !p.full(); c = c[1:] {
		p.groups = append(p.groups, place[id.Group]{t, c[0].group})
	}
	for c := t.vmChanges.items; len(c) > 0 && c[0].version <= floor && !p.full(); c = c[1:] {
		p.addrs = append(p.addrs, place[Addr]{t, c[0].addr})
	}
}

// prefetch takes edits that Check has passed. Each loop follows one more pointer, in all their tables at once.
func (s *Set) prefetch(edits []Edit) {
	p := prefetchers.Get().(*prefetcher)
	defer prefetchers.Put(p)
	for _, e := range edits {
		p.tables = append(p.tables, s.tables.Get(e.Tenant))
	}
	for _, t := range p.tables {
		p.sum += uint32(t.floor) + t.vmChanges.first + t.ruleChanges.first + uint32(t.sweepAt)
	}
	for _, t := range p.tables {
		if c := t.ruleChanges.items; len(c) > 0 {
			p.sum += c[0].previous
		}
		if c := t.vmChanges.items; len(c) > 0 {
			p.sum += c[0].previous
		}
	}
	for i, t := range p.tables {
		p.note(t, edits[i].Ops, edits[i].Floor)
	}
	clear(p.tables)
	p.tables = p.tables[:0]
	p.read()
}

func (p *prefetcher) read() {
	var sum uint32
	for _, at := range p.groups {
		sum += at.table.groups.Peek(at.key)
	}
	for _, at := range p.addrs {
		sum += at.table.vms.Peek(at.key)
	}
	for _, at := range p.groups {
		if g := at.table.groups.Find(at.key); g != nil && len(g.rules) > 0 {
			p.rules = append(p.rules, g.rules)
		}
	}
	for _, rules := range p.rules {
		last := uint(len(rules) - 1)
		sum += rules[0].peer + rules[last/3].peer + rules[2*last/3].peer + rules[last].peer
	}
	clear(p.rules)
	p.rules = p.rules[:0]
	clear(p.groups)
	clear(p.addrs)
	p.groups, p.addrs, p.sum = p.groups[:0], p.addrs[:0], sum
}

package policy

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// warmer reads the memory that an update will touch, ahead of it. Applying edits waits for one cache
// miss after another. These reads depend neither on each other nor on a branch, so the processor overlaps them.
type warmer struct {
	groups []place[id.Group]
	addrs  []place[Addr]
	sum    uint32 // keeps the compiler from dropping the reads
}

var warmers = sync.Pool{New: func() any { return new(warmer) }}

type place[K ~uint32] struct {
	table *Table
	key   K
}

// warmLimit is about as many places as the nearer caches hold.
const warmLimit = 512

// note lists the places of a table that well-formed ops, and then a move of its floor, will touch.
func (w *warmer) note(t *Table, ops []byte, floor id.Version) {
	for ; len(ops) > 0 && len(w.groups)+len(w.addrs) < warmLimit; ops = ops[opSize(ops):] {
		switch key := le.Uint32(ops[1:]); OpKind(ops[0]) {
		case AddRule, RemoveRule:
			w.groups = append(w.groups, place[id.Group]{t, id.Group(key)})
		case PutVM, DeleteVM:
			w.addrs = append(w.addrs, place[Addr]{t, Addr(key)})
		}
	}
	for _, u := range t.untidy {
		switch {
		case u.version > floor || len(w.groups)+len(w.addrs) >= warmLimit:
			return
		case u.group != 0:
			w.groups = append(w.groups, place[id.Group]{t, u.group})
		default:
			w.addrs = append(w.addrs, place[Addr]{t, u.addr})
		}
	}
}

func (w *warmer) read() {
	var sum uint32
	for _, p := range w.groups {
		sum += p.table.rules.peek(p.key)
	}
	for _, p := range w.addrs {
		sum += p.table.steady.peek(p.key) + p.table.varied.peek(p.key)
	}
	for _, p := range w.groups {
		rules := p.table.rules.get(p.key)
		for i := 0; i < len(rules) && i < 32; i++ {
			sum += uint32(rules[i].Hi)
		}
	}
	clear(w.groups)
	clear(w.addrs)
	w.groups, w.addrs, w.sum = w.groups[:0], w.addrs[:0], sum
}

// peek reads where a key would be.
func (f *flat[K, V]) peek(k K) uint32 {
	if len(f.slots) == 0 {
		return 0
	}
	i := f.home(k)
	return uint32(f.slots[i].key + f.slots[min(i+2, len(f.slots)-1)].key)
}

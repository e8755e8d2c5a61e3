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

func (w *warmer) full() bool { return len(w.groups)+len(w.addrs) >= warmLimit }

// note lists the places of a table that a move of its floor, and well-formed ops, will touch.
func (w *warmer) note(t *Table, ops []byte, floor id.Version) {
	for ; len(ops) > 0 && !w.full(); ops = ops[opSize(ops):] {
		switch key := le.Uint32(ops[1:]); OpKind(ops[0]) {
		case AddRule, RemoveRule:
			w.groups = append(w.groups, place[id.Group]{t, id.Group(key)})
		case PutVM, DeleteVM:
			w.addrs = append(w.addrs, place[Addr]{t, Addr(key)})
		}
	}
	for c := t.ruleChanges.items; len(c) > 0 && c[0].version <= floor && !w.full(); c = c[1:] {
		w.groups = append(w.groups, place[id.Group]{t, c[0].group})
	}
	for c := t.vmChanges.items; len(c) > 0 && c[0].version <= floor && !w.full(); c = c[1:] {
		w.addrs = append(w.addrs, place[Addr]{t, c[0].addr})
	}
}

func (w *warmer) read() {
	var sum uint32
	for _, p := range w.groups {
		sum += p.table.groups.peek(p.key)
	}
	for _, p := range w.addrs {
		sum += p.table.vms.peek(p.key)
	}
	for _, p := range w.groups {
		const perLine = 5
		rules := p.table.groups.get(p.key).rules
		for i := 0; i < len(rules) && i < 8*perLine; i += perLine {
			sum += rules[i].peer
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
	i, last := f.home(uint32(k)*spread), len(f.slots)-1
	return f.slots[i].hash + f.slots[min(i+2, last)].hash + f.slots[min(i+4, last)].hash + f.slots[min(i+6, last)].hash
}

package state

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// retention bounds a history. Each tenant keeps its newest entries whatever
// the others do. Older entries are spare: they share one budget, of which no tenant can take
// more than its share. The oldest go first, unless the history is fair.
type retention struct {
	kept, keptForFleet int
	share, budget      int // in weight, which is part of the stored format
}

func (r retention) keptFor(t id.Tenant) int {
	if t == id.Fleet {
		return r.keptForFleet
	}
	return r.kept
}

// history keeps recent entries for each tenant. It reads no clock, since controllers' clocks need
// not agree. Entries are packed, so the collector has nothing to follow and a snapshot only copies.
type history struct {
	retention
	queues  map[id.Tenant]*queue
	dropped func(packedEntry)

	spare int
	// fair makes room at the cost of the tenant that has most.
	fair  bool
	turns *btree.BTreeG[turn] // of the queues that have spare entries
}

type queue struct {
	entries
	spare int
	cut   int // entries before the first that the arrays still hold
}

// entries are only appended to and cut from the front, so snapshots share them.
type entries struct {
	marks []mark
	bytes []byte
}

type mark struct {
	version id.Version
	start   uint32 // counts from any point, and wraps around
	weight  uint32
}

// turn is a queue's place in the order of losing an entry.
type turn struct {
	rank   uint64
	tenant id.Tenant
}

// offset is where in bytes an entry starts, or the last one ends.
func (es entries) offset(i int) int {
	if i == len(es.marks) {
		return len(es.bytes)
	}
	return int(es.marks[i].start - es.marks[0].start)
}

func (es entries) at(i int) packedEntry {
	return packedEntry{es.marks[i].version, es.marks[i].weight, es.bytes[es.offset(i):es.offset(i+1)]}
}

func (es entries) split(i int) (before, from entries) {
	n := es.offset(i)
	return entries{es.marks[:i], es.bytes[:n]}, entries{es.marks[i:], es.bytes[n:]}
}

// search returns how many entries are below a version. It starts from the newest, which are wanted most.
func (es entries) search(v id.Version) int {
	reach := 1
	for reach < len(es.marks) && es.marks[len(es.marks)-reach].version > v {
		reach *= 2
	}
	from := max(0, len(es.marks)-reach)
	i, _ := slices.BinarySearchFunc(es.marks[from:], v, func(m mark, v id.Version) int { return cmp.Compare(m.version, v) })
	return from + i
}

// find returns the bytes of the entry at a version, or nil.
func (es entries) find(v id.Version) []byte {
	if i := es.search(v); i < len(es.marks) && es.marks[i].version == v {
		return es.at(i).bytes
	}
	return nil
}

func (es *entries) push(e packedEntry) {
	m := mark{version: e.version, weight: e.weight}
	if len(es.marks) > 0 {
		m.start = es.marks[0].start + uint32(len(es.bytes))
	}
	es.marks, es.bytes = appendTight(es.marks, m), appendTight(es.bytes, e.bytes...)
}

func (es entries) clone() entries { return entries{slices.Clone(es.marks), slices.Clone(es.bytes)} }

// appendTight is append with a third to spare, where that would leave up to as much again.
func appendTight[T any](to []T, items ...T) []T {
	if n := len(to) + len(items); n > cap(to) {
		to = append(slices.Grow([]T(nil), n+n/3+len(items)), to...)
	}
	return append(to, items...)
}

func newHistory(r retention, dropped func(packedEntry)) *history {
	before := func(a, b turn) bool { return a.rank < b.rank || (a.rank == b.rank && a.tenant < b.tenant) }
	return &history{
		retention: r, queues: map[id.Tenant]*queue{}, dropped: dropped,
		turns: btree.NewBTreeGOptions(before, btree.Options{NoLocks: true}),
	}
}

func (h *history) turnOf(t id.Tenant, q *queue) turn {
	if h.fair {
		return turn{^uint64(q.spare), t}
	}
	return turn{uint64(q.marks[0].version), t}
}

func (h *history) beFair() {
	if h.fair {
		return
	}
	h.fair = true
	h.turns.Clear()
	for t, q := range h.queues {
		if q.spare > 0 {
			h.turns.Set(h.turnOf(t, q))
		}
	}
}

// alter runs an edit of a queue, which returns the change in its spare weight.
func (h *history) alter(t id.Tenant, q *queue, edit func() int) {
	if q.spare > 0 {
		h.turns.Delete(h.turnOf(t, q))
	}
	by := edit()
	q.spare += by
	h.spare += by
	if q.spare > 0 {
		h.turns.Set(h.turnOf(t, q))
	}
}

// push copies in an entry that is newer than the tenant's others, and drops what that leaves no room for.
func (h *history) push(t id.Tenant, e packedEntry) {
	q := h.queues[t]
	if q == nil {
		q = new(queue)
		h.queues[t] = q
	}
	h.alter(t, q, func() int {
		q.push(e)
		if i := len(q.marks) - 1 - h.keptFor(t); i >= 0 {
			return int(q.marks[i].weight)
		}
		return 0
	})
	for q.spare > h.share {
		h.dropped(h.pop(t))
	}
	for h.spare > h.budget {
		first, _ := h.turns.Min()
		h.dropped(h.pop(first.tenant))
	}
}

// pop takes out a tenant's oldest entry.
func (h *history) pop(t id.Tenant) packedEntry {
	q := h.queues[t]
	e := q.at(0)
	h.alter(t, q, func() int {
		_, q.entries = q.split(1)
		return -min(int(e.weight), q.spare)
	})
	q.cut++
	if len(q.marks) == 0 {
		delete(h.queues, t)
	} else if q.cut > len(q.marks) {
		q.entries, q.cut = q.clone(), 0
	}
	return e
}

// find returns the bytes of a tenant's entry at a version, or nil.
func (h *history) find(t id.Tenant, v id.Version) []byte {
	if q := h.queues[t]; q != nil {
		return q.find(v)
	}
	return nil
}

func (h *history) forget(t id.Tenant) {
	q := h.queues[t]
	if q == nil {
		return
	}
	for i := range q.marks {
		h.dropped(q.at(i))
	}
	h.alter(t, q, func() int { return -q.spare })
	delete(h.queues, t)
}

// holdsAllAfter reports whether it is sure that none of a tenant's entries above a version has been dropped.
func (h *history) holdsAllAfter(t id.Tenant, v id.Version) bool {
	q := h.queues[t]
	return q == nil || len(q.marks) < h.keptFor(t) || q.marks[0].version <= v
}

// run is some of a tenant's entries.
type run struct {
	tenant id.Tenant
	entries
}

// capture returns every entry, in a run for each tenant.
func (h *history) capture() []run {
	runs := make([]run, 0, len(h.queues))
	for t, q := range h.queues {
		runs = append(runs, run{t, q.entries})
	}
	return runs
}

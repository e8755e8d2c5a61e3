package state

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// retention bounds a history. Each tenant keeps its newest entries whatever
// the others do. Older entries are spare: they share one budget, from which the
// oldest go first, and of which no tenant can take more than its share.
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

	spare  int
	oldest *btree.BTreeG[queueHead] // the queues that have spare entries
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

type queueHead struct {
	version id.Version
	tenant  id.Tenant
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

func (es entries) clone() entries { return entries{slices.Clone(es.marks), slices.Clone(es.bytes)} }

// appendTight is append with a third to spare, where that would leave up to as much again.
func appendTight[T any](to []T, items ...T) []T {
	if n := len(to) + len(items); n > cap(to) {
		to = append(slices.Grow([]T(nil), n+n/3+len(items)), to...)
	}
	return append(to, items...)
}

func newHistory(r retention, dropped func(packedEntry)) *history {
	before := func(a, b queueHead) bool {
		return a.version < b.version || (a.version == b.version && a.tenant < b.tenant)
	}
	return &history{
		retention: r, queues: map[id.Tenant]*queue{}, dropped: dropped,
		oldest: btree.NewBTreeGOptions(before, btree.Options{NoLocks: true}),
	}
}

// push copies in an entry that is newer than the tenant's others, and drops what that leaves no room for.
func (h *history) push(t id.Tenant, e packedEntry) {
	q, m := h.queues[t], mark{version: e.version, weight: e.weight}
	if q == nil {
		q = new(queue)
		h.queues[t] = q
	} else {
		m.start = q.marks[0].start + uint32(len(q.bytes))
	}
	q.marks, q.bytes = appendTight(q.marks, m), appendTight(q.bytes, e.bytes...)
	if i := len(q.marks) - 1 - h.keptFor(t); i >= 0 {
		if i == 0 {
			h.oldest.Set(queueHead{q.marks[0].version, t})
		}
		q.spare += int(q.marks[i].weight)
		h.spare += int(q.marks[i].weight)
	}
	for q.spare > h.share {
		h.oldest.Delete(queueHead{q.marks[0].version, t})
		h.pop(t)
	}
	for h.spare > h.budget {
		head, _ := h.oldest.PopMin()
		h.pop(head.tenant)
	}
}

// pop drops the oldest entry, which is spare, of a queue that has been taken out of oldest.
func (h *history) pop(t id.Tenant) {
	q := h.queues[t]
	e := q.at(0)
	h.dropped(e)
	q.spare -= int(e.weight)
	h.spare -= int(e.weight)
	_, q.entries = q.split(1)
	if q.spare > 0 {
		h.oldest.Set(queueHead{q.marks[0].version, t})
	}
	if q.cut++; q.cut > len(q.marks) {
		q.entries, q.cut = q.clone(), 0
	}
}

func (h *history) forget(t id.Tenant) {
	q := h.queues[t]
	if q == nil {
		return
	}
	for i := range q.marks {
		h.dropped(q.at(i))
	}
	h.oldest.Delete(queueHead{q.marks[0].version, t})
	h.spare -= q.spare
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

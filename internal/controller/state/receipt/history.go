package receipt

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Retention bounds a history. Each tenant keeps its newest entries whatever
// the others do. Older entries are spare: they share one budget, of which no tenant can take
// more than its share. The oldest go first, unless the history is fair.
type Retention struct {
	Kept, keptForFleet int
	Share, Budget      int // in weight, which is part of the stored format
}

func (r Retention) keptFor(t id.Tenant) int {
	if t == id.Fleet {
		return r.keptForFleet
	}
	return r.Kept
}

// history keeps recent entries for each tenant. It reads no clock, since controllers' clocks need
// not agree. Entries are packed, so the collector has nothing to follow and a snapshot only copies.
type history struct {
	Retention
	Queues  map[id.Tenant]*queue
	Dropped func(PackedEntry)

	Spare int
	// fair makes room at the cost of the tenant that has most.
	fair  bool
	Turns cow.Set[turn] // of the queues that have spare entries
}

type queue struct {
	entries
	spare int
	cut   int // entries before the first that the arrays still hold
}

// entries are only appended to and cut from the front, so snapshots share them.
type entries struct {
	Marks []mark
	bytes []byte
}

type mark struct {
	version id.Version
	start   uint32 // counts from any point, and wraps around
	weight  uint32
}

// turn is a queue's place in the order of losing an entry.
type turn struct {
	Rank   uint64
	Tenant id.Tenant
}

func (a turn) Before(b turn) bool { return a.Rank < b.Rank || a.Rank == b.Rank && a.Tenant < b.Tenant }

// inPlace owns every history's turns, since no reader sees those.
var inPlace = cow.Next()

// offset is where in bytes an entry starts, or the last one ends.
func (es entries) offset(i int) int {
	if i == len(es.Marks) {
		return len(es.bytes)
	}
	return int(es.Marks[i].start - es.Marks[0].start)
}

func (es entries) At(i int) PackedEntry {
	return PackedEntry{es.Marks[i].version, es.Marks[i].weight, es.bytes[es.offset(i):es.offset(i+1)]}
}

func (es entries) split(i int) (before, from entries) {
	n := es.offset(i)
	return entries{es.Marks[:i], es.bytes[:n]}, entries{es.Marks[i:], es.bytes[n:]}
}

// search returns how many entries are below a version. It starts from the newest, which are wanted most.
func (es entries) search(v id.Version) int {
	reach := 1
	for reach < len(es.Marks) && es.Marks[len(es.Marks)-reach].version > v {
		reach *= 2
	}
	from := max(0, len(es.Marks)-reach)
	i, _ := slices.BinarySearchFunc(es.Marks[from:], v, func(m mark, v id.Version) int { return cmp.Compare(m.version, v) })
	return from + i
}

// find returns the bytes of the entry at a version, or nil.
func (es entries) find(v id.Version) []byte {
	if i := es.search(v); i < len(es.Marks) && es.Marks[i].version == v {
		return es.At(i).bytes
	}
	return nil
}

func (es *entries) push(e PackedEntry) {
	m := mark{version: e.version, weight: e.weight}
	if len(es.Marks) > 0 {
		m.start = es.Marks[0].start + uint32(len(es.bytes))
	}
	es.Marks, es.bytes = appendTight(es.Marks, m), appendTight(es.bytes, e.bytes...)
}

func (es entries) clone() entries { return entries{slices.Clone(es.Marks), slices.Clone(es.bytes)} }

// appendTight is append with a third to spare, where that would leave up to as much again.
func appendTight[T any](to []T, items ...T) []T {
	if n := len(to) + len(items); n > cap(to) {
		to = append(slices.Grow([]T(nil), n+n/3+len(items)), to...)
	}
	return append(to, items...)
}

func newHistory(r Retention, dropped func(PackedEntry)) *history {
	return &history{Retention: r, Queues: map[id.Tenant]*queue{}, Dropped: dropped}
}

func (h *history) turnOf(t id.Tenant, q *queue) turn {
	if h.fair {
		return turn{^uint64(q.spare), t}
	}
	return turn{uint64(q.Marks[0].version), t}
}

func (h *history) beFair() {
	if h.fair {
		return
	}
	h.fair, h.Turns = true, cow.Set[turn]{}
	for t, q := range h.Queues {
		if q.spare > 0 {
			h.Turns.Add(inPlace, h.turnOf(t, q))
		}
	}
}

// alter runs an edit of a queue, which returns the change in its spare weight.
func (h *history) alter(t id.Tenant, q *queue, edit func() int) {
	if q.spare > 0 {
		h.Turns.Delete(inPlace, h.turnOf(t, q))
	}
	by := edit()
	q.spare += by
	h.Spare += by
	if q.spare > 0 {
		h.Turns.Add(inPlace, h.turnOf(t, q))
	}
}

// Push copies in an entry that is newer than the tenant's others, and drops what that leaves no room for.
func (h *history) Push(t id.Tenant, e PackedEntry) {
	q := h.Queues[t]
	if q == nil {
		q = new(queue)
		h.Queues[t] = q
	}
	h.alter(t, q, func() int {
		q.push(e)
		if i := len(q.Marks) - 1 - h.keptFor(t); i >= 0 {
			return int(q.Marks[i].weight)
		}
		return 0
	})
	for q.spare > h.Share {
		h.Dropped(h.Pop(t))
	}
	for h.Spare > h.Budget {
		first, _ := h.Turns.Min()
		h.Dropped(h.Pop(first.Tenant))
	}
}

// Pop takes out a tenant's oldest entry.
func (h *history) Pop(t id.Tenant) PackedEntry {
	q := h.Queues[t]
	e := q.At(0)
	h.alter(t, q, func() int {
		_, q.entries = q.split(1)
		return -min(int(e.weight), q.spare)
	})
	q.cut++
	if len(q.Marks) == 0 {
		delete(h.Queues, t)
	} else if q.cut > len(q.Marks) {
		q.entries, q.cut = q.clone(), 0
	}
	return e
}

// find returns the bytes of a tenant's entry at a version, or nil.
func (h *history) find(t id.Tenant, v id.Version) []byte {
	if q := h.Queues[t]; q != nil {
		return q.find(v)
	}
	return nil
}

func (h *history) forget(t id.Tenant) {
	q := h.Queues[t]
	if q == nil {
		return
	}
	for i := range q.Marks {
		h.Dropped(q.At(i))
	}
	h.alter(t, q, func() int { return -q.spare })
	delete(h.Queues, t)
}

// HoldsAllAfter reports whether it is sure that none of a tenant's entries above a version has been dropped.
func (h *history) HoldsAllAfter(t id.Tenant, v id.Version) bool {
	q := h.Queues[t]
	return q == nil || len(q.Marks) < h.keptFor(t) || q.Marks[0].version <= v
}

// Run is some of a tenant's entries.
type Run struct {
	Tenant id.Tenant
	entries
}

// Capture returns every entry, in a run for each tenant.
func (h *history) Capture() []Run {
	runs := make([]Run, 0, len(h.Queues))
	for t, q := range h.Queues {
		runs = append(runs, Run{t, q.entries})
	}
	return runs
}

package state

import (
	"cmp"
	"slices"

	"github.com/tidwall/btree"

	"github.com/palisade-cloud/palisade/internal/id"
)

// entry is what a history holds.
type entry interface {
	version() id.Version
	weight() int // about the bytes that it takes
}

// retention bounds a history. Each tenant keeps its newest entries whatever
// the others do. Older entries are spare: they share one budget, from which the
// oldest go first, and of which no tenant can take more than its share.
type retention struct {
	kept, keptForFleet int
	share, budget      int // in weight
}

func (r retention) keptFor(t id.Tenant) int {
	if t == id.Fleet {
		return r.keptForFleet
	}
	return r.kept
}

// history keeps recent entries for each tenant. It reads no clock, since
// controllers' clocks need not agree.
type history[T entry] struct {
	retention
	queues  map[id.Tenant]*queue[T]
	dropped func(*T)

	spare  int
	oldest *btree.BTreeG[queueHead] // the queues that have spare entries
}

type queue[T entry] struct {
	// entries is only appended to and cut from the front, so snapshots share it.
	entries []T
	spare   int
	cut     int // entries before the slice that its array still holds
}

type queueHead struct {
	version id.Version
	tenant  id.Tenant
}

func newHistory[T entry](r retention, dropped func(*T)) *history[T] {
	before := func(a, b queueHead) bool {
		return cmp.Or(cmp.Compare(a.version, b.version), cmp.Compare(a.tenant, b.tenant)) < 0
	}
	return &history[T]{
		retention: r, queues: map[id.Tenant]*queue[T]{}, dropped: dropped,
		oldest: btree.NewBTreeGOptions(before, btree.Options{NoLocks: true}),
	}
}

// push adds an entry that is newer than the tenant's others, and drops what that leaves no room for.
func (h *history[T]) push(t id.Tenant, e T) {
	q := h.queues[t]
	if q == nil {
		q = new(queue[T])
		h.queues[t] = q
	}
	q.entries = append(q.entries, e)
	if i := len(q.entries) - 1 - h.keptFor(t); i >= 0 {
		if i == 0 {
			h.oldest.Set(queueHead{q.entries[0].version(), t})
		}
		q.spare += q.entries[i].weight()
		h.spare += q.entries[i].weight()
	}
	for q.spare > h.share {
		h.pop(t)
	}
	for h.spare > h.budget {
		head, _ := h.oldest.Min()
		h.pop(head.tenant)
	}
}

// pop drops a queue's oldest entry, which is spare.
func (h *history[T]) pop(t id.Tenant) {
	q := h.queues[t]
	e := &q.entries[0]
	h.dropped(e)
	h.oldest.Delete(queueHead{(*e).version(), t})
	q.spare -= (*e).weight()
	h.spare -= (*e).weight()
	q.entries, q.cut = q.entries[1:], q.cut+1
	if q.spare > 0 {
		h.oldest.Set(queueHead{q.entries[0].version(), t})
	}
	if q.cut > len(q.entries) {
		q.entries, q.cut = slices.Clone(q.entries), 0
	}
}

func (h *history[T]) forget(t id.Tenant) {
	q := h.queues[t]
	if q == nil {
		return
	}
	for i := range q.entries {
		h.dropped(&q.entries[i])
	}
	h.oldest.Delete(queueHead{q.entries[0].version(), t})
	h.spare -= q.spare
	delete(h.queues, t)
}

// split returns a tenant's entries below a version, and the rest.
func (h *history[T]) split(t id.Tenant, v id.Version) (below, from []T) {
	q := h.queues[t]
	if q == nil {
		return nil, nil
	}
	i, _ := slices.BinarySearchFunc(q.entries, v, func(e T, v id.Version) int { return cmp.Compare(e.version(), v) })
	return q.entries[:i], q.entries[i:]
}

func (h *history[T]) find(t id.Tenant, v id.Version) *T {
	if _, from := h.split(t, v); len(from) > 0 && from[0].version() == v {
		return &from[0]
	}
	return nil
}

// holdsAllAfter reports whether it is sure that none of a tenant's entries above a version has been dropped.
func (h *history[T]) holdsAllAfter(t id.Tenant, v id.Version) bool {
	q := h.queues[t]
	return q == nil || len(q.entries) < h.keptFor(t) || q.entries[0].version() <= v
}

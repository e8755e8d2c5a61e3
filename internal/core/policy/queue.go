package policy

import "slices"

// queue holds the changes that the floor has yet to reach, oldest first. Each keeps its number until it
// leaves, so the changes of one address or group form a chain that ends by itself. Numbers wrap round.
type queue[T any] struct {
	items []T
	first uint32
}

// keptChanges is the most memory, in changes, that an empty queue keeps. It keeps only what it has filled a few times over, since most tenants seldom change.
const keptChanges, timesFilled = 256, 4

// none is a number that no change has.
func (q *queue[T]) none() uint32 { return q.first - 1 }

// at returns nil once the change has left. The pointer is good until the queue is next altered.
func (q *queue[T]) at(n uint32) *T {
	if i := n - q.first; uint64(i) < uint64(len(q.items)) {
		return &q.items[i]
	}
	return nil
}

func (q *queue[T]) push(item T) uint32 {
	q.items = append(q.items, item)
	return q.first + uint32(len(q.items)-1)
}

func (q *queue[T]) grow(n int) { q.items = slices.Grow(q.items, n) }

// popWhile removes changes for as long as settle takes them.
func (q *queue[T]) popWhile(settle func(n uint32, item *T) bool) {
	done := 0
	for done < len(q.items) && settle(q.first+uint32(done), &q.items[done]) {
		done++
	}
	if done == 0 {
		return
	}
	q.items, q.first = q.items[:copy(q.items, q.items[done:])], q.first+uint32(done)
	if len(q.items) == 0 && uint32(cap(q.items)) > min(keptChanges, q.first/timesFilled) {
		q.items = nil
	} else if cap(q.items) > max(keptChanges, 4*len(q.items)) { // A busy tenant's is never empty, and must not keep the room of a burst.
		q.items = append(make([]T, 0, 2*len(q.items)), q.items...)
	}
}

package consensus

import (
	"context"
	"iter"
	"sync"
	"time"
)

// queue passes items to one consumer, in batches, without ever blocking a producer. The zero value is empty.
type queue[T any] struct {
	mu     sync.Mutex
	items  []T
	weight int
	wake   chan struct{} // set while the consumer waits
	// since is when the first of the items came, or else when the consumer began to wait.
	since time.Time
	// waited is how long the first of the last batch did, and idle how long the consumer has in all.
	waited, idle time.Duration
}

func (q *queue[T]) push(items ...T) { q.offer(0, 0, items...) }

// offer adds items unless their weight would take the queue's past limit.
func (q *queue[T]) offer(weight, limit int, items ...T) {
	if len(items) == 0 {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.weight+weight > limit {
		return
	}
	if len(q.items) == 0 {
		now := time.Now()
		if q.wake != nil {
			q.idle += now.Sub(q.since)
		}
		q.since = now
	}
	q.items, q.weight = append(q.items, items...), q.weight+weight
	if q.wake != nil {
		close(q.wake)
		q.wake = nil
	}
}

// batches yields everything queued, whenever there is anything, until ctx ends.
func (q *queue[T]) batches(ctx context.Context) iter.Seq[[]T] {
	return func(yield func([]T) bool) {
		for ctx.Err() == nil {
			items, wake := q.take()
			if len(items) > 0 {
				if !yield(items) {
					return
				}
				continue
			}
			select {
			case <-wake:
			case <-ctx.Done():
			}
		}
	}
}

func (q *queue[T]) take() ([]T, <-chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	items := q.items
	q.items, q.weight = nil, 0
	if len(items) == 0 {
		q.wake, q.since = make(chan struct{}), time.Now()
	} else {
		q.waited = time.Since(q.since)
	}
	return items, q.wake
}

// line returns how long the first item of the last batch waited, or that of the next has if that is longer. It also returns all the consumer's idle time.
func (q *queue[T]) line() (wait, idle time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	switch {
	case q.wake != nil:
		return 0, q.idle + time.Since(q.since)
	case len(q.items) == 0:
		return q.waited, q.idle
	}
	return max(q.waited, time.Since(q.since)), q.idle
}

package consensus

import (
	"context"
	"iter"
	"sync"
)

// queue passes items to one consumer, in batches, without ever blocking a producer. The zero value is empty.
type queue[T any] struct {
	mu     sync.Mutex
	items  []T
	weight int
	wake   chan struct{} // set while the consumer waits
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
		q.wake = make(chan struct{})
	}
	return items, q.wake
}

package share

import (
	"context"
	"fmt"
	"runtime/debug"
	"sync"
	"time"
)

// Batch runs one costly piece of work for all who ask for it at about the same time.
// Each caller gets the result of a run that began after it asked, so sharing never makes an answer stale.
type Batch[T any] struct {
	// Work makes the result, which its callers must not change.
	Work func() T
	// After a run, the next waits for Rest times as long as that one took. But it never waits for longer than MaxGap
	// from that one's start, so a run that is only waiting for others holds up few callers.
	Rest   int
	MaxGap time.Duration

	mu   sync.Mutex
	next *Run[T] // has callers, and has yet to begin
	last *Run[T]
}

// Run is one run of a Batch.
type Run[T any] struct {
	began    time.Time
	done     chan struct{}
	took     time.Duration // set, like the rest, before done is closed
	result   T
	panicked string
}

// Join returns a run that has yet to begin.
func (b *Batch[T]) Join() *Run[T] {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.next == nil {
		b.next = &Run[T]{done: make(chan struct{})}
		go b.run(b.last, b.next)
	}
	return b.next
}

func (b *Batch[T]) run(last, r *Run[T]) {
	if last != nil {
		select {
		case <-last.done:
			time.Sleep(time.Until(last.began.Add(min(time.Duration(1+b.Rest)*last.took, b.MaxGap))))
		case <-time.After(time.Until(last.began.Add(b.MaxGap))):
		}
	}
	b.mu.Lock()
	r.began, b.last, b.next = time.Now(), r, nil
	b.mu.Unlock()
	defer func() {
		if cause := recover(); cause != nil {
			r.panicked = fmt.Sprintf("%v\n%s", cause, debug.Stack())
		}
		r.took = time.Since(r.began)
		close(r.done)
	}()
	r.result = b.Work()
}

// Wait returns the run's result, unless ctx ends first.
func (r *Run[T]) Wait(ctx context.Context) (result T, _ error) {
	select {
	case <-r.done:
		if r.panicked != "" {
			panic(r.panicked) // as if the caller had done the work, so that it ends a request and not the process
		}
		return r.result, nil
	case <-ctx.Done():
		return result, ctx.Err()
	}
}

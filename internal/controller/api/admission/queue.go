// Package admission gives a controller's scheduler its clock and its events, and has each write wait for that one's decision.
package admission

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/slim"
)

// Reasons why a request does not get its turn.
var (
	ErrOverloaded = errors.New("overloaded")
	ErrStalled    = errors.New("the log is not moving")
	ErrOutpaced   = errors.New("another controller is much quicker")
)

// Held is ErrOverloaded, with the time for which the like would be refused too.
type Held struct{ scheduler.Hold }

func (Held) Error() string { return ErrOverloaded.Error() }
func (Held) Unwrap() error { return ErrOverloaded }

var reasons = map[scheduler.Outcome]error{scheduler.Overloaded: ErrOverloaded, scheduler.Stalled: ErrStalled, scheduler.Outpaced: ErrOutpaced}

// Queue is safe for concurrent use. Its methods are those of scheduler.Scheduler.
type Queue struct {
	send func(scheduler.Envelope)

	inbox inbox
	// These are for whoever attends to the inbox.
	scheduler *scheduler.Scheduler
	timer     *time.Timer
	timerAt   time.Time // zero unless it runs

	// applied has a lock of its own, so that the applier never waits for the scheduler.
	applied struct {
		sync.Mutex
		changes, spare []scheduler.Change
	}

	backlog atomic.Pointer[scheduler.Backlog]
	heard   chan struct{}

	busyUntil atomic.Int64 // as a time.Duration since began
	runQueue  atomic.Int64 // a time.Duration
	began     time.Time
}

// New returns an empty queue. outpaced is that of scheduler.Config. send must not wait.
func New(outpaced func() bool, send func(scheduler.Envelope)) *Queue {
	return newQueue(scheduler.Config{Salt: rand.Uint64(), Processors: runtime.GOMAXPROCS(0), Outpaced: outpaced}, send)
}

func newQueue(cfg scheduler.Config, send func(scheduler.Envelope)) *Queue {
	q := &Queue{scheduler: scheduler.New(cfg), send: send, heard: make(chan struct{}, 1), began: time.Now()}
	q.timer = time.AfterFunc(math.MaxInt64, func() { q.tell(func(time.Time) { q.timerAt = time.Time{} }) })
	return q
}

// Alone returns a queue that knows of no other controller.
func Alone() *Queue { return New(func() bool { return false }, func(scheduler.Envelope) {}) }

// Enter waits for the request's turn. Unless it fails, the caller must Leave.
func (q *Queue) Enter(ctx context.Context, r scheduler.Request) (*scheduler.Ticket, error) {
	var t *scheduler.Ticket
	var refusal error
	decided := make(chan struct{})
	q.tell(func(now time.Time) {
		var outcome scheduler.Outcome
		t, outcome = q.scheduler.Submit(now, r)
		switch outcome {
		case scheduler.Waiting:
			t.Waiter = decided
		case scheduler.Overloaded:
			refusal = Held{q.scheduler.Hold(now, &r)}
		default:
			refusal = reasons[outcome]
		}
		if t == nil {
			close(decided)
		}
	})
	select {
	case <-decided:
	case <-ctx.Done():
		q.ask(func(now time.Time) {
			if t != nil && t.Outcome == scheduler.Waiting {
				q.scheduler.Withdraw(now, t)
			}
		})
	}
	if t == nil {
		return nil, refusal
	}
	if t.Outcome == scheduler.Withdrawn {
		return nil, ctx.Err()
	}
	if t.Outcome == scheduler.Overloaded {
		return t, Held{t.Hold}
	}
	return t, reasons[t.Outcome]
}

// Leave reports that a request was applied at a version, or else timed out.
func (q *Queue) Leave(t *scheduler.Ticket, applied bool, version id.Version) {
	runQueue := q.RunQueue()
	q.tell(func(now time.Time) {
		q.scheduler.SetRunQueue(runQueue)
		q.scheduler.Finish(now, t, applied, version)
	})
}

// Shuts returns the error with which Enter would refuse any write of a token, or nil.
func (q *Queue) Shuts(tenant id.Tenant, token uint64) (refusal error) {
	if !q.Busy() {
		return nil
	}
	q.ask(func(now time.Time) {
		if hold, shut := q.scheduler.Shuts(now, tenant, token); shut {
			refusal = Held{hold}
		}
	})
	return refusal
}

// Applied notes a tenant's change that has just been applied.
func (q *Queue) Applied(c scheduler.Change) {
	c.At = time.Now()
	q.applied.Lock()
	defer q.applied.Unlock()
	q.applied.changes = append(q.applied.changes, c)
}

// takeApplied returns changes that are valid until its next call.
func (q *Queue) takeApplied() []scheduler.Change {
	a := &q.applied
	a.Lock()
	defer a.Unlock()
	a.changes, a.spare = slim.Slice(a.spare)[:0], a.changes
	return a.spare
}

// Hear hands Run what hosts and the leader have acknowledged. It never waits, and a later report replaces one that is unread.
func (q *Queue) Hear(b *scheduler.Backlog) {
	q.backlog.Store(b)
	select {
	case q.heard <- struct{}{}:
	default:
	}
}

// Lag is how far this replica is behind the leader.
func (q *Queue) Lag() time.Duration {
	if b := q.backlog.Load(); b != nil {
		return b.Lag
	}
	return 0
}

// SetLeader says who leads, or that nobody does.
func (q *Queue) SetLeader(leader scheduler.Peer) {
	q.tell(func(time.Time) { q.scheduler.SetLeader(leader) })
}

// Receive takes a message from a controller's scheduler.
func (q *Queue) Receive(from scheduler.Peer, payload []byte) {
	q.tell(func(now time.Time) { q.scheduler.Receive(now, from, payload) })
}

// Run passes reports on, and lets the scheduler notice when this process has stood still, until ctx ends.
func (q *Queue) Run(ctx context.Context) {
	ticker := time.NewTicker(scheduler.TickInterval)
	defer ticker.Stop()
	for {
		select {
		case <-q.heard:
			q.tell(func(now time.Time) { q.scheduler.Hear(now, q.backlog.Load()) })
		case <-ticker.C:
			q.tell(q.scheduler.Tick)
		case <-ctx.Done():
			return
		}
	}
}

// Busy reports whether a request has lately had to wait for the log.
func (q *Queue) Busy() bool { return time.Since(q.began) < time.Duration(q.busyUntil.Load()) }

// NoteRunQueue takes how long some input waited for a processor into a moving average.
func (q *Queue) NoteRunQueue(waited time.Duration) {
	q.runQueue.Add((int64(waited) - q.runQueue.Load()) / 32)
}

// RunQueue returns that average.
func (q *Queue) RunQueue() time.Duration { return time.Duration(q.runQueue.Load()) }

// Backlog reports whether writes that an outage held back may still be coming.
func (q *Queue) Backlog() (coming bool) {
	q.ask(func(now time.Time) { coming = q.scheduler.Backlog(now) })
	return coming
}

// Waiting returns the number of requests that wait for their turn.
func (q *Queue) Waiting() (n int) {
	q.ask(func(time.Time) { n = q.scheduler.Waiting() })
	return n
}

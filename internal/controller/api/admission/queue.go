// Package admission is the one queue in which clients' writes wait for the log. It is fair between tenants, and
// then between a tenant's tokens, by what their writes cost, and revocations go first. A window of work may be in
// flight, so the rate follows from how quick commits and hosts are. Who would wait too long is refused on arrival.
package admission

import (
	"context"
	"errors"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Reasons why a request does not get its turn.
var (
	ErrOverloaded = errors.New("overloaded")
	ErrStalled    = errors.New("the log is not moving")
	ErrOutpaced   = errors.New("another controller is much quicker")
)

// Queue is safe for concurrent use.
type Queue struct {
	mu       sync.Mutex
	schedule schedule
	outpaced func() bool
	timer    *time.Timer // for the next landing, while requests wait

	busyUntil atomic.Int64 // as a time.Duration since began
	scheduled atomic.Int64 // a time.Duration
	began     time.Time
}

// New returns an empty queue. outpaced reports whether this controller is slow by a fault that others do not have.
func New(outpaced func() bool) *Queue {
	q := &Queue{schedule: schedule{window: maxWindow, down: true}, outpaced: outpaced, began: time.Now()}
	q.timer = time.AfterFunc(math.MaxInt64, func() {
		q.mu.Lock()
		defer q.mu.Unlock()
		q.advance(time.Now())
	})
	return q
}

// WatchForPauses has a pause of this process count as an outage, until ctx ends. No write need time out in one.
func (q *Queue) WatchForPauses(ctx context.Context) {
	for pause.For(ctx, timing.Retry) == nil {
		q.mu.Lock()
		s, now := &q.schedule, time.Now()
		s.down, s.ranAt = s.down || s.paused(now), now
		q.mu.Unlock()
	}
}

// Enter waits for the request's turn. Unless it fails, the caller must Leave.
func (q *Queue) Enter(ctx context.Context, r Request) (*Ticket, error) {
	q.mu.Lock()
	now := time.Now()
	q.schedule.land(now)
	t := q.schedule.arrive(now, r)
	q.advance(now)
	elsewhere := t == nil && q.betterElsewhere(now)
	waits := t != nil && t.element != nil
	if waits {
		t.turn = make(chan struct{})
		q.busyUntil.Store(int64(now.Sub(q.began) + timing.Turn))
	}
	q.mu.Unlock()
	switch {
	case elsewhere:
		return nil, ErrOutpaced
	case t == nil:
		return nil, ErrOverloaded
	case waits:
		return t, q.wait(ctx, t)
	}
	return t, nil
}

// Shut reports whether Enter would refuse any request of a token, so that the caller need not decode one.
func (q *Queue) Shut(tenant id.Tenant, token uint64) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	return q.schedule.refuses(now, &Request{Tenant: tenant, Token: token, Revokes: true}) && q.schedule.refuses(now, &Request{Tenant: tenant, Token: token}) &&
		!q.betterElsewhere(now)
}

// betterElsewhere reports that the line is this controller's fault. A refusal for overload would keep its clients here.
func (q *Queue) betterElsewhere(now time.Time) bool { return q.schedule.slow(now) && q.outpaced() }

func (q *Queue) wait(ctx context.Context, t *Ticket) error {
	overdue := time.NewTimer(timing.Retry)
	defer overdue.Stop()
	for {
		select {
		case <-t.turn:
			return nil
		case <-overdue.C:
			overdue.Reset(timing.Turn)
		case <-ctx.Done():
		}
		if err := q.giveUp(t, ctx.Err()); err != nil {
			return err
		}
	}
}

// giveUp withdraws a request that still waits, if there is a reason to.
func (q *Queue) giveUp(t *Ticket, reason error) error {
	q.mu.Lock()
	defer q.mu.Unlock()
	if t.element == nil {
		return nil
	}
	if reason == nil && q.betterElsewhere(time.Now()) {
		reason = ErrOutpaced
	}
	if reason == nil {
		reason = q.schedule.overdue(time.Now(), t)
	}
	if reason != nil {
		q.schedule.withdraw(time.Now(), t)
	}
	return reason
}

// Leave reports that a request was applied, or else timed out. lag is how long the typical host takes over an update.
func (q *Queue) Leave(t *Ticket, applied bool, lag time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	var scheduled time.Duration
	if q.Busy() {
		scheduled = time.Duration(q.scheduled.Load())
	}
	q.schedule.finish(now, t, applied, lag, scheduled)
	q.advance(now)
}

// Elsewhere reports changes that other controllers took, as they are applied.
func (q *Queue) Elsewhere(changes []Request) {
	q.mu.Lock()
	defer q.mu.Unlock()
	now := time.Now()
	for i := range changes {
		q.schedule.usage.addElsewhere(now, &changes[i])
	}
}

// Busy reports whether a request has lately had to wait.
func (q *Queue) Busy() bool { return time.Since(q.began) < time.Duration(q.busyUntil.Load()) }

// Scheduled reports, while the queue is Busy, how long some input waited for a processor.
// Accepted writes must leave enough of those to refuse the rest, or that input would pile up unseen.
func (q *Queue) Scheduled(after time.Duration) { q.scheduled.Store(int64(after)) }

// Waiting returns the number of requests that wait for their turn.
func (q *Queue) Waiting() int {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.schedule.waiting
}

func (q *Queue) advance(now time.Time) {
	s := &q.schedule
	landing := s.land(now)
	for t := s.start(now); t != nil; t = s.start(now) {
		if t.turn != nil {
			close(t.turn)
		}
	}
	if s.waiting > 0 && !landing.IsZero() {
		q.timer.Reset(landing.Sub(now))
	}
}

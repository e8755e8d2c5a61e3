package admission

import (
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/scheduler"
	"github.com/palisade-cloud/palisade/internal/core/slim"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// An event is something that the scheduler is told, or asked.
type event func(now time.Time)

// inbox has the events that came while the scheduler was busy. One goroutine delivers them all, which is known as flat combining.
//
// If each waited for a lock, a backlog's thousands would pass it on one at a time, at the pace of Go's run queues. A write that had ended
// would keep its place in the window until its turn came, so the backlog would slow the log. See journal/decisions/backlog.md.
type inbox struct {
	sync.Mutex
	events, spare []event
	attended      bool
}

// tell has the scheduler get an event, after all that it was told before. It does not wait for a scheduler that is busy.
func (q *Queue) tell(e event) {
	q.inbox.Lock()
	q.inbox.events = append(q.inbox.events, e)
	attended := q.inbox.attended
	q.inbox.attended = true
	q.inbox.Unlock()
	if !attended {
		q.attend()
	}
}

// ask is tell, but returns only once the scheduler has had the event.
func (q *Queue) ask(e event) {
	done := make(chan struct{})
	q.tell(func(now time.Time) {
		e(now)
		close(done)
	})
	<-done
}

// attend delivers the events that have come. It leaves later ones to a new goroutine, since its caller has a request of its own to serve.
func (q *Queue) attend() {
	in := &q.inbox
	in.Lock()
	events := in.events
	in.events, in.spare = in.spare, nil
	in.Unlock()

	var send []scheduler.Envelope
	for _, e := range events {
		send = append(send, q.deliver(e)...)
	}
	clear(events)

	in.Lock()
	in.spare, in.attended = slim.Slice(events)[:0], len(in.events) > 0
	if in.attended {
		go q.attend()
	}
	in.Unlock()
	for _, e := range send {
		q.send(e)
	}
}

// deliver gives the scheduler one event, and carries out what follows, but for the messages that it returns.
func (q *Queue) deliver(e event) []scheduler.Envelope {
	q.scheduler.Applied(q.takeApplied())
	now := time.Now()
	e(now)
	out := q.scheduler.Step(now)
	if q.scheduler.Queueing() {
		q.busyUntil.Store(int64(now.Sub(q.began) + timing.Turn))
	}
	for _, t := range out.Decided {
		close(t.Waiter.(chan struct{}))
	}
	if !out.Again.IsZero() && (q.timerAt.IsZero() || out.Again.Before(q.timerAt)) {
		q.timerAt = out.Again
		q.timer.Reset(out.Again.Sub(now))
	}
	return out.Send
}

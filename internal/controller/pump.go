package controller

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/wire"
)

// inlineLimit is the most policy that a sender writes by itself. A link's previous update has been
// acknowledged, so its socket's buffer is empty, and a write of this size cannot block.
const inlineLimit = 8 << 10

// sender writes the updates of a share of the hosts. A goroutine and a timer for
// each host would cost a wake-up for each update; a sender does many in one.
type sender struct {
	mu      sync.Mutex
	waiting []*hostConn
	wakeAt  time.Time // when run will next look, unless it is raised
	raised  signal
}

func newSenders() []*sender {
	senders := make([]*sender, min(max(runtime.GOMAXPROCS(0)/2, 1), 4))
	for i := range senders {
		senders[i] = &sender{raised: newSignal()}
	}
	return senders
}

func (s *sender) schedule(h *hostConn, at time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if h.due = at; !h.listed {
		h.listed, s.waiting = true, append(s.waiting, h)
	}
	if at.Before(s.wakeAt) {
		s.wakeAt = time.Time{}
		s.raised.raise()
	}
}

// take appends the connections that are due to ready. If there is none, it says how long to sleep.
func (s *sender) take(now time.Time, ready []*hostConn) ([]*hostConn, time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	next := now.Add(time.Hour)
	s.waiting = slices.DeleteFunc(s.waiting, func(h *hostConn) bool {
		if h.listed = h.due.After(now); !h.listed {
			ready = append(ready, h)
		} else if h.due.Before(next) {
			next = h.due
		}
		return !h.listed
	})
	if s.wakeAt = (time.Time{}); len(ready) == 0 {
		s.wakeAt = next
	}
	return ready, next.Sub(now)
}

func (c *controller) runSender(ctx context.Context, s *sender) {
	timer := time.NewTimer(time.Hour)
	defer timer.Stop()
	var ready []*hostConn
	for ctx.Err() == nil {
		var sleep time.Duration
		clear(ready)
		if ready, sleep = s.take(c.Now(), ready[:0]); len(ready) > 0 {
			for _, h := range ready {
				c.sendUpdate(h)
			}
			continue
		}
		timer.Reset(max(sleep, time.Millisecond))
		select {
		case <-timer.C:
		case <-s.raised:
		case <-ctx.Done():
		}
	}
}

func (c *controller) sendUpdate(h *hostConn) {
	u, err := h.link.Next(c.Now())
	send := func() {
		if err := h.Send(&wire.Down{Update: u}); err != nil {
			c.end(h, err)
		}
	}
	switch {
	case err != nil:
		go c.end(h, err)
	case u == nil:
	case !u.Plain() || len(u.Edits) > inlineLimit:
		go send()
	default:
		send()
	}
}

package controller

import (
	"context"
	"net/http"
	"strconv"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const (
	// pullMemory bounds the large answers that are being written at once. A small one does not queue behind them.
	pullMemory, smallPull = 128 << 20, 64 << 10
	// pullWindow is how many bytes of updates, and as many of loads, leave in one round trip of a datagram.
	pullWindow = 4 << 20
)

// puller answers hosts' pulls.
type puller struct {
	*controller
	memory *semaphore.Weighted
	// An update may hold a revocation, and so waits for no load.
	updates, loads pacer
}

func newPuller(c *controller) *puller {
	return &puller{c, semaphore.NewWeighted(pullMemory), newPacer(), newPacer()}
}

func (s *puller) serve(w http.ResponseWriter, r hostRequest, p *wire.Pull) error {
	if err := s.log.Read(r); err != nil {
		return err
	}
	pace := s.updates
	if p.Tenants {
		pace = s.loads
	}
	sent, err := pace.wait(r)
	if err != nil {
		return err
	}
	answer, err := s.replica.Pull(r.host, r.key, p)
	size := answer.Size()
	if sent(size, s.replica.Lag()); err != nil {
		return err
	}
	if weight := min(int64(size), pullMemory); size > smallPull && p.Tenants {
		if err := s.memory.Acquire(r, weight); err != nil {
			return err
		}
		defer s.memory.Release(weight)
	}
	// Only a host that has stopped reading takes so long. It sees an answer that is cut short.
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timing.Transfer))
	body := wire.Marshal(answer)
	w.Header().Set("Content-Length", strconv.Itoa(len(body))) // the host then reads it into one buffer
	_, _ = w.Write(body)
	return nil
}

// pacer gives thousands of connections one window. Each by itself would take what it could, and together they would
// fill the controller's link until datagrams and the log's heartbeats were lost. Datagrams wait in the same queue,
// so their round trip grows with it, and slows the pace. It holds the time at which all that has been sent will have left.
type pacer chan time.Time

func newPacer() pacer {
	p := make(pacer, 1)
	p <- time.Time{}
	return p
}

// wait returns when it is the caller's turn, which calling sent ends.
func (p pacer) wait(ctx context.Context) (sent func(bytes int, trip time.Duration), err error) {
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case clear := <-p:
		if ahead := time.Until(clear); ahead > timing.Step {
			time.Sleep(ahead)
		}
		return func(bytes int, trip time.Duration) {
			if now := time.Now(); clear.Before(now) {
				clear = now
			}
			// A longer trip is slow hosts rather than a queue.
			p <- clear.Add(min(trip, timing.Retry) * time.Duration(bytes) / pullWindow)
		}, nil
	}
}

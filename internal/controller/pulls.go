package controller

import (
	"cmp"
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
	// An update may hold a revocation, so loads wait for updates, and never the reverse.
	updates, loads pacer
}

func newPuller(c *controller) *puller {
	return &puller{c, semaphore.NewWeighted(pullMemory), newPacer(), newPacer()}
}

func (s *puller) serve(w http.ResponseWriter, r hostRequest, p *wire.Pull) error {
	if err := s.log.Read(r); err != nil {
		return err
	}
	var answer *wire.Pulled
	var err error
	pull := func() int {
		answer, err = s.replica.Pull(s.Now(), r.host, r.key, p)
		return answer.Size()
	}
	// A long round trip may be slow hosts rather than a queue, and must not keep an update back until its host is fenced.
	if trip := s.replica.Trip(); !p.Tenants {
		s.updates.do(r, min(trip, timing.Beat), pull)
	} else {
		s.loads.do(r, min(trip, timing.Retry), func() int {
			s.updates.do(r, 0, func() int { return 0 })
			return pull()
		})
	}
	if answer == nil {
		return cmp.Or(err, r.Err())
	}
	size := answer.Size()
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

// do calls send in its turn, unless ctx ends first. That returns how many bytes are about to leave.
func (p pacer) do(ctx context.Context, trip time.Duration, send func() int) {
	select {
	case <-ctx.Done():
	case gone := <-p:
		if ahead := time.Until(gone); ahead > timing.Step {
			time.Sleep(ahead)
		} else if ahead < 0 {
			gone = time.Now()
		}
		p <- gone.Add(trip * time.Duration(send()) / pullWindow)
	}
}

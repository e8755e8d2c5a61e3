package controller

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// submissions are the commands that this controller's clients wait for.
type submissions struct {
	mu   sync.Mutex
	open map[model.RequestID]*submission
	// current says that the replica has caught up since it started.
	current atomic.Bool
	// version is the replica's.
	version atomic.Uint64
	// outdated says that the log has yet to be raised to this release's revision. One that has not begun is raised by its Genesis.
	outdated atomic.Bool
}

func (s *submissions) date(st *store.View) {
	s.version.Store(uint64(st.Ledger().Version()))
	s.outdated.Store(st.Ledger().Epoch() != 0 && !st.Ledger().Serves())
}

type submission struct {
	// wake is raised when result is set, or else to have the command proposed again.
	wake   signal
	result *model.Result
}

func (s *submissions) add(request model.RequestID) *submission {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.open == nil {
		s.open = map[model.RequestID]*submission{}
	}
	sub := &submission{wake: newSignal()}
	s.open[request] = sub
	return sub
}

func (s *submissions) remove(request model.RequestID) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.open, request)
}

func (s *submissions) result(sub *submission) *model.Result {
	s.mu.Lock()
	defer s.mu.Unlock()
	return sub.result
}

// resolve hands a submission the result of its first copy in the log. It reports whether a client here waits for the command.
func (s *submissions) resolve(applied *replica.Applied) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	sub := s.open[applied.Request]
	if sub != nil && sub.result == nil {
		sub.result = new(applied.Result)
		sub.wake.raise()
	}
	return sub != nil
}

func (s *submissions) retryAll() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, sub := range s.open {
		sub.wake.raise()
	}
}

// Submit logs a command and returns its result. It proposes the same bytes until they
// are applied, and the state machine runs only the first copy. After an error the command may yet apply.
func (c *controller) Submit(ctx context.Context, command *apply.Command) (model.Result, error) {
	// A request is dated by its replica's version, which at a start can be far behind.
	if !c.submissions.current.Load() {
		if err := c.log.Read(ctx); err != nil {
			return model.Result{}, err
		}
		c.submissions.current.Store(true)
	}
	if command.Genesis == nil {
		if err := c.awaitStart(ctx); err != nil {
			return model.Result{}, err
		}
	}
	command.At, command.Request.Nonce = c.Present().Time, rand.Uint64()|1
	command.Request.After = id.Version(c.submissions.version.Load())
	data := command.Encode()
	sub := c.submissions.add(command.Request)
	defer c.submissions.remove(command.Request)
	again := time.NewTimer(timing.Repropose)
	defer again.Stop()
	for {
		switch err := c.log.Propose(data); {
		case err == nil:
			again.Reset(timing.Repropose + timing.Carry(len(data))) // a copy would hold up every tenant for as long again
		case errors.Is(err, consensus.ErrNoLeader):
			again.Reset(timing.Repropose)
		default:
			return model.Result{}, err
		}
		select {
		case <-sub.wake:
		case <-again.C:
		case <-ctx.Done():
			return model.Result{}, ctx.Err()
		}
		if result := c.submissions.result(sub); result != nil {
			return *result, nil
		}
	}
}

// awaitStart returns once this controller's first command has been applied.
func (c *controller) awaitStart(ctx context.Context) error {
	select {
	case <-c.replica.Started():
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

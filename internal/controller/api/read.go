package api

import (
	"context"
	"net/http"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/share"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Work that takes a core, and memory that is not yet charged for, is done in turns. None waits for others while it has one.
const (
	readTurns, fileTurns, longTurns = 4, 2, 2
	// turnPatience is under the client's AttemptTimeout, so that a busy controller is not taken for dead.
	turnPatience = 1500 * time.Millisecond
)

// Turns returns the turns that plain reads take, and those of dearer work, so that a test can tell which a request needs.
func (s *Server) Turns() (common *share.Turns, others []*share.Turns) {
	return s.reads, []*share.Turns{s.files, s.lookBacks, s.longReads}
}

func (c *caller) endTurn() {
	if c.leave != nil {
		c.leave()
		c.leave = nil
	}
}

// inTurn does work in a turn. A GET keeps the turn until its answer is encoded and charged for.
func (c *caller) inTurn(ctx context.Context, turns *share.Turns, work func() error) error {
	c.endTurn()
	c.leave = turns.Take(ctx, c.payer, turnPatience)
	if c.leave == nil {
		return overloaded()
	}
	if c.request.Method != http.MethodGet {
		defer c.endTurn()
	}
	return work()
}

// readFresh is a linearizable read on nobody's behalf.
func (s *Server) readFresh(ctx context.Context, f func(*state.State)) error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if s.backend.Read(ctx, f) == nil {
		return nil
	}
	if why := s.backend.Consensus().Halted(); why != nil {
		return fail(client.CodeUnavailable, "", "this controller has halted, since %s; try another", why)
	}
	return noQuorum()
}

// read runs f, which must be cheap, on a linearizable view, if the caller's token holds in that view.
func (s *Server) read(ctx context.Context, f func(*state.State) error) (outcome error) {
	c := callerOf(ctx)
	c.endTurn()
	err := s.readFresh(ctx, func(st *state.State) {
		if outcome = c.authenticate(st); outcome == nil {
			c.fresh = true
			outcome = f(st)
		}
	})
	if err != nil {
		return err
	}
	return outcome
}

// readInTurn is read for an f that may be dear. The state only moves on, so its view is as fresh.
func (s *Server) readInTurn(ctx context.Context, f func(*state.State) error) error {
	return s.readWeighed(ctx, callerOf(ctx).sortsLongList, f)
}

// readWeighed asks isLong whether f may cost many times as much as other reads, and so must not take their turns.
func (s *Server) readWeighed(ctx context.Context, isLong func(*state.State) bool, f func(*state.State) error) error {
	c, turns := callerOf(ctx), s.reads
	err := s.read(ctx, func(st *state.State) error {
		if isLong(st) {
			turns = s.longReads
		}
		return nil
	})
	if err != nil {
		return err
	}
	return c.inTurn(ctx, turns, func() (err error) {
		s.backend.Peek(func(st *state.State) { err = f(st) })
		return err
	})
}

// view answers with what f finds in a linearizable read. The tenant in the path, if any, exists.
func view[T any](ctx context.Context, s *Server, f func(*state.State, *caller) (T, error)) (*reply[T], error) {
	return viewWeighed(ctx, s, callerOf(ctx).sortsLongList, f)
}

func viewWeighed[T any](ctx context.Context, s *Server, isLong func(*state.State) bool, f func(*state.State, *caller) (T, error)) (*reply[T], error) {
	c, out := callerOf(ctx), &reply[T]{}
	return out, s.readWeighed(ctx, isLong, func(st *state.State) (err error) {
		if _, ok := st.Tenant(c.tenant); c.tenant != 0 && !ok {
			return missing("tenant", c.tenant.String())
		}
		out.Body, err = f(st, c)
		return err
	})
}

// labour runs work on a whole policy file. That can take a core for a second.
func (s *Server) labour(ctx context.Context, work func() error) error {
	return callerOf(ctx).inTurn(ctx, s.files, work)
}

// progressOf asks the replica how far a change has got. That holds commands up for some nanoseconds for each of the
// tenant's hosts, so only two callers ask at a time, and tenants share those turns. It is nil if the caller got none.
func (s *Server) progressOf(c *caller, t id.Tenant, v id.Version) *client.Progress {
	end := s.asking.Take(c.request.Context(), c.payer, turnPatience)
	if end == nil {
		return nil
	}
	p := s.backend.Progress(t, v)
	end()
	return new(s.progress(p, c.isOperator()))
}

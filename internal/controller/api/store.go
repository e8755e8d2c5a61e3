package api

import (
	"context"
	"errors"
	"strconv"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/admission"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// submit commits a command as the caller's. The state machine's refusal is returned as a *state.Error.
func (s *Server) submit(ctx context.Context, cmd *state.Command) (state.Result, error) {
	c := callerOf(ctx)
	cmd.Actor = c.token.ID
	if c.attempt != nil {
		c.attempt.label(cmd)
	}
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()

	edits, revokes := weigh(cmd)
	if cmd.Change != nil {
		if err := s.rollouts.Pass(ctx, c.account(), admission.Cost(edits, c.hosts), revokes); err != nil {
			return state.Result{}, turnedAway(err)
		}
		if s.rollouts.Swamped() {
			s.writes.Hurry()
		}
	}
	ticket, err := s.writes.Enter(ctx, c.account(), min(1+edits/editsPerSlot, tenantWrites.Max), revokes)
	if err != nil {
		return state.Result{}, turnedAway(err)
	}
	result, err := s.backend.Submit(ctx, cmd)
	s.writes.Leave(ticket, err == nil)
	if err != nil {
		return result, noQuorum()
	}
	if c.attempt != nil {
		c.attempt.settled = result.Replayed || !cmd.LeavesKeyOpen(result.Err)
		c.header[client.VersionHeader] = []string{strconv.FormatUint(uint64(result.Version), 10)}
	}
	if result.Err != nil {
		return result, result.Err
	}
	return result, nil
}

// turnedAway words a gate's error. A gate that serves nobody for quorumTimeout has no quorum behind it.
func turnedAway(err error) error {
	if errors.Is(err, admission.ErrOverloaded) {
		return overloaded()
	}
	return noQuorum()
}

// read runs f on a linearizable view, if the caller's token holds in that view.
func (s *Server) read(ctx context.Context, f func(*state.State) error) error {
	return s.readThrough(ctx, s.reads, f)
}

func (s *Server) readThrough(ctx context.Context, gate *admission.Gate, f func(*state.State) error) error {
	c := callerOf(ctx)
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	ticket, err := gate.Enter(ctx, c.account(), 1, false)
	if err != nil {
		return turnedAway(err)
	}
	var outcome error
	defer func() { gate.Leave(ticket, err == nil) }()
	err = s.backend.Read(ctx, func(st *state.State) {
		if st.Authenticate(c.hash, state.TimeOf(c.began)) == nil {
			outcome = unknownToken()
		} else {
			outcome = f(st)
		}
	})
	if err != nil {
		return noQuorum()
	}
	return outcome
}

// readFresh is a linearizable read on nobody's behalf.
func (s *Server) readFresh(ctx context.Context, f func(*state.State)) error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	if s.backend.Read(ctx, f) != nil {
		return noQuorum()
	}
	return nil
}

// view answers with what f finds in a linearizable read. The tenant in the path, if any, exists.
func view[T any](ctx context.Context, s *Server, f func(*state.State, *caller) (T, error)) (*reply[T], error) {
	c, out := callerOf(ctx), &reply[T]{}
	return out, s.read(ctx, func(st *state.State) (err error) {
		if _, ok := st.Tenant(c.tenant); c.tenant != 0 && !ok {
			return missing("tenant", c.tenant.String())
		}
		out.Body, err = f(st, c)
		return err
	})
}

// labour runs work on a whole policy file. That can take a core for a second, so few may run at once.
func (s *Server) labour(ctx context.Context, work func() error) error {
	ctx, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	ticket, err := s.files.Enter(ctx, callerOf(ctx).account(), 1, false)
	if err != nil {
		return overloaded()
	}
	defer s.files.Leave(ticket, true)
	return work()
}

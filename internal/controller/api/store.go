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
	if err := cmd.Check(); err != nil {
		return state.Result{}, err
	}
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

package api

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// A new VM is cheap to log, but its host may have to pull the whole tenant. The log would take in a second
// what the network needs a minute for. So changes that create bulkVMs or more take turns, which last until hosts have them.
const bulkVMs, bulkTurns = 100, 2

// bulkTurn returns what ends the turn, if the command needs one. That is given the change's goal, or nil if it failed.
func (s *Server) bulkTurn(ctx context.Context, cmd *state.Command) (func(*goal), error) {
	if cmd.Impact(callerOf(ctx).holdings).NewVMs < bulkVMs {
		return func(*goal) {}, nil
	}
	end := s.bulk.Take(ctx, callerOf(ctx).payer, turnPatience)
	if end == nil {
		return nil, overloaded()
	}
	return func(g *goal) {
		if g == nil {
			end()
			return
		}
		go func(g goal) {
			defer end()
			s.awaitSpread(&g)
		}(*g)
	}, nil
}

// awaitSpread returns once a change no longer loads the network: all hosts have it, or no more are getting it
// though the typical host keeps up. Those that remain are then dead or slow, and may hold up no other tenant.
func (s *Server) awaitSpread(g *goal) {
	done := 0
	for began := time.Now(); time.Since(began) < timing.Lease; {
		ctx, cancel := context.WithTimeout(context.Background(), timing.Share+timing.Beat) // in which every replica hears of an acknowledgement
		enforced := s.awaitEnforced(ctx, g)
		if cancel(); enforced {
			return
		}
		before := done
		if done = s.backend.Progress(g.tenant, g.version).Done; done <= before && s.backend.Lag() < timing.SlowCommit {
			return
		}
	}
}

package api

import (
	"context"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// A new VM is cheap to log, but its host may have to pull the whole tenant. The log would take in a second
// what the network needs a minute for. So changes that create bulkVMs or more take turns, which last until hosts have them.
const bulkVMs, bulkTurns = 100, 2

// bulkTurn returns what ends the turn, if the command needs one. That is given the change's goal, or nil if it failed.
func (s *Server) bulkTurn(ctx context.Context, cmd *state.Command) (func(*goal), error) {
	vms := 0
	for i := 0; cmd.Change != nil && i < len(cmd.Change.Edits); i++ {
		if create := cmd.Change.Edits[i].CreateVM; create != nil {
			vms += max(create.Count, 1)
		}
	}
	if vms < bulkVMs {
		return func(*goal) {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, turnPatience)
	defer cancel()
	end := s.bulk.Take(ctx, callerOf(ctx).payer)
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
			ctx, cancel := context.WithTimeout(context.Background(), timing.Lease)
			defer cancel()
			if s.awaitEnforced(ctx, &g) {
				s.awaitVMs(ctx, &g)
			}
		}(*g)
	}, nil
}

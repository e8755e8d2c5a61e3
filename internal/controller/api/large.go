package api

import (
	"context"

	"github.com/palisade-cloud/palisade/internal/controller/spacing"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

const (
	// largeChange is about as many edits as the queue lets into the log at once. It cannot divide a change of more.
	largeChange = 4096
	// largePatience is as long as that queue ever holds a write.
	largePatience = 3 * timing.Turn
)

// largeTurn returns what to call once the command has been applied. One that only takes access away is never refused.
func (s *Server) largeTurn(ctx context.Context, cmd *state.Command) (end func(), _ error) {
	c := callerOf(ctx)
	if cmd.Change == nil || cmd.Change.Extent(c.rules, c.rulesPerGroup) < largeChange {
		return func() {}, nil
	}
	ctx, cancel := context.WithTimeout(ctx, largePatience)
	defer cancel()
	change := spacing.Change{Tenant: c.account(), Urgent: cmd.Change.OnlyRevokes()}
	switch end := s.backend.LargeTurn(ctx, change); {
	case end != nil:
		return end, nil
	case change.Urgent:
		return func() {}, nil
	}
	return nil, overloaded()
}

package api

import (
	"context"
	"math"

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

// largeTurn returns what to call once the command has been applied. One that only takes access away is never refused for its wait.
func (s *Server) largeTurn(ctx context.Context, cmd *state.Command, impact state.Impact, paid bool) (end func(), err error) {
	c := callerOf(ctx)
	if impact.Work < largeChange {
		return func() {}, nil
	}
	for {
		if end = s.standInLine(ctx, cmd.Change); end == nil {
			return nil, overloaded()
		}
		if paid {
			return end, nil
		}
		admitted, _, narrows := s.hostsAdmit(c, cmd)
		if admitted {
			return end, nil
		}
		// Those ahead of it in the line have swamped a host. Other tenants must not wait for that.
		if end(); !narrows {
			return nil, overloaded()
		}
		if paid, err = s.spareHosts(ctx, cmd); err != nil {
			return nil, err
		}
	}
}

// standInLine returns what ends a large change's turn, or nil if it got none and may be refused.
func (s *Server) standInLine(ctx context.Context, large *state.Change) (end func()) {
	c := callerOf(ctx)
	change, patience := spacing.Change{Tenant: c.account(), Urgent: !s.impactOf(c, large).Grants}, largePatience
	if change.Urgent {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, largePatience)
		defer cancel()
	} else if c.inDoubt() {
		patience = math.MaxInt64
	}
	if end = s.backend.LargeTurn(ctx, change, patience); end == nil && change.Urgent {
		return func() {}
	}
	return end
}

// impactOf goes by this replica's state, however old, since only time rests on it.
func (s *Server) impactOf(c *caller, change *state.Change) (impact state.Impact) {
	s.backend.Peek(func(st *state.State) { impact = st.Impact(change, c.holdings) })
	return impact
}

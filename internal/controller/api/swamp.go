package api

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// hostsAdmit is false while one of the tenant's hosts is swamped by its earlier changes, unless this one only takes access away.
func (s *Server) hostsAdmit(c *caller, cmd *state.Command) bool {
	if cmd.Change == nil {
		return true
	}
	most := max(cmd.Change.Extent(c.rules, c.rulesPerGroup), newVMs(cmd))
	if s.backend.Admits(c.tenant, most) || s.onlyRevokes(cmd.Change) {
		return true
	}
	var edits int // only now is it worth the count
	s.backend.Peek(func(st *state.State) { edits = max(st.Alters(cmd.Change, c.rules, c.rulesPerGroup), newVMs(cmd)) })
	return edits < most && s.backend.Admits(c.tenant, edits)
}

// spareHosts asks twice, since this replica may not yet have heard that a host has caught up.
// A retry that is in doubt asks for longer. It must not simply pass, since any client may say so.
func (s *Server) spareHosts(ctx context.Context, cmd *state.Command) error {
	c, patience := callerOf(ctx), timing.Behind
	if c.inDoubt() {
		patience = largePatience
	}
	for waited := time.Duration(0); !s.hostsAdmit(c, cmd); waited += timing.Behind {
		if waited >= patience {
			return overloaded()
		}
		select {
		case <-time.After(timing.Behind):
		case <-ctx.Done():
			return overloaded()
		}
	}
	return nil
}

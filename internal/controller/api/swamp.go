package api

import (
	"context"
	"math"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// hostsAdmit is false while one of the tenant's hosts is swamped by its earlier changes, unless this one only removes, or fits an allowance.
// paid says that it was taken from one, and so must not be asked about again. narrows, if it is not admitted, says that it grants nothing.
func (s *Server) hostsAdmit(c *caller, cmd *state.Command) (admitted, paid, narrows bool) {
	if cmd.Change == nil || s.backend.Admits(c.tenant, math.MaxInt) {
		return true, false, false
	}
	impact := s.impactOf(c, cmd.Change)
	if impact.OnlyRemoves() {
		return true, false, false
	}
	narrows, ops := !impact.Grants, max(impact.Ops, impact.NewVMs)
	paid = s.backend.Admits(c.tenant, ops) || narrows && s.backend.AdmitsNarrowing(c.tenant, ops)
	return paid, paid, narrows
}

// spareHosts asks twice, since this replica may not yet have heard that a host has caught up.
// A retry that is in doubt asks for longer. It must not simply pass, since any client may say so.
// A change that only narrows is never refused: it asks for as long as its client waits.
func (s *Server) spareHosts(ctx context.Context, cmd *state.Command) (paid bool, _ error) {
	c, patience := callerOf(ctx), timing.Behind
	if c.inDoubt() {
		patience = largePatience
	}
	for waited := time.Duration(0); ; waited += timing.Behind {
		admitted, paid, narrows := s.hostsAdmit(c, cmd)
		if admitted {
			return paid, nil
		}
		if waited >= patience && !narrows {
			return false, overloaded()
		}
		select {
		case <-time.After(timing.Behind):
		case <-ctx.Done():
			return false, overloaded()
		}
	}
}

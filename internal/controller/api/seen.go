package api

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// see returns how a VM is doing, and notes for viewVMs if that is unknown.
func (c *caller) see(st *state.State, v *state.VM) state.Seen {
	seen := st.Seen(v, c.server.backend.Sighting)
	c.sawUnknown = c.sawUnknown || seen.Status == state.StatusUnknown
	return seen
}

// viewVMs is view for an answer that has VMs' states. A controller that has just started, or was cut off, hears of
// every sound host within a renewal, so it waits for that before it answers that a state is unknown.
func viewVMs[T any](ctx context.Context, s *Server, f func(*state.State, *caller) (T, error)) (*reply[T], error) {
	c := callerOf(ctx)
	out, err := view(ctx, s, f)
	if err != nil || !c.sawUnknown {
		return out, err
	}
	c.endTurn()
	listen, cancel := context.WithTimeout(ctx, quorumTimeout)
	defer cancel()
	_ = s.backend.AwaitFleet(listen, timing.Renew) // unknown is a true answer too
	return view(ctx, s, f)
}

// markUnseen makes each start of a VM whose state is unknown wait for a new report.
func (s *Server) markUnseen(change *state.Change) {
	if !slices.ContainsFunc(change.Edits, func(e state.Edit) bool { return e.StartVM != nil }) {
		return
	}
	s.backend.Peek(func(st *state.State) {
		for i := range change.Edits {
			e := &change.Edits[i]
			if e.StartVM == nil {
				continue
			}
			if v := st.VM(change.Tenant, *e.StartVM); v != nil {
				e.Unseen = st.Seen(v, s.backend.Sighting).Status == state.StatusUnknown
			}
		}
	})
}

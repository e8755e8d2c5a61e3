package frame

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// See returns how a VM is doing, and notes for ShowVMs if that is unknown.
func (c *Caller) See(st *state.State, v *state.VM) state.Seen {
	seen := st.Seen(v, c.Server.Backend.Sighting)
	c.sawUnknown = c.sawUnknown || seen.Status == state.StatusUnknown
	return seen
}

// ShowVMs is view for an answer that has VMs' states. A controller that has just started, or was cut off, hears of
// every sound host within a renewal, so it waits for that before it answers that a state is unknown.
func ShowVMs[T any](ctx context.Context, s *Server, f func(*state.State, *Caller) (T, error)) (*Reply[T], error) {
	c := CallerOf(ctx)
	out, err := Show(ctx, s, f)
	if err != nil || !c.sawUnknown {
		return out, err
	}
	c.EndTurn()
	listen, cancel := context.WithTimeout(ctx, QuorumTimeout)
	defer cancel()
	_ = s.Backend.AwaitFleet(listen, timing.Renew) // unknown is a true answer too
	return Show(ctx, s, f)
}

// MarkUnseen makes each start of a VM whose state is unknown wait for a new report.
func (s *Server) MarkUnseen(change *state.Change) {
	if !slices.ContainsFunc(change.Edits, func(e state.Edit) bool { return e.StartVM != nil }) {
		return
	}
	s.Backend.Peek(func(st *state.State) {
		for i := range change.Edits {
			e := &change.Edits[i]
			if e.StartVM == nil {
				continue
			}
			if v := st.VM(change.Tenant, *e.StartVM); v != nil {
				e.Unseen = st.Seen(v, s.Backend.Sighting).Status == state.StatusUnknown
			}
		}
	})
}

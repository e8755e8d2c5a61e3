package frame

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// See returns how a VM is doing, and notes for ShowVMs if that is unknown.
func (c *Caller) See(st *store.View, v *model.VM) model.Seen {
	if c.sight == nil {
		c.sight = c.Server.Backend.Sightings()
	}
	seen := st.Seen(v, c.sight)
	c.sawUnknown = c.sawUnknown || seen.Status == model.StatusUnknown
	return seen
}

// ShowVMs is view for an answer that has VMs' states. A controller that has just started, or was cut off, hears of
// every sound host within a renewal, so it waits for that before it answers that a state is unknown.
func ShowVMs[T any](ctx context.Context, s *Server, f func(*store.View, *Caller) (T, error)) (*Reply[T], error) {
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
func (s *Server) MarkUnseen(c *change.Change) {
	if !slices.ContainsFunc(c.Edits, func(e change.Edit) bool { return e.StartVM != nil }) {
		return
	}
	s.Backend.Peek(func(st *store.View) {
		for i := range c.Edits {
			e := &c.Edits[i]
			if e.StartVM == nil {
				continue
			}
			if v := st.VM(c.Tenant, *e.StartVM); v != nil {
				e.Unseen = st.Seen(v, s.Backend.Sightings()).Status == model.StatusUnknown
			}
		}
	})
}

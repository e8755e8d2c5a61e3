package controller

import (
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// advanceWaiters are the clients that can be answered from the logged advance that confirms their change, without waiting until most voters
// have repeated its results. The advance is committed, so every later read shows the change as enforced.
type advanceWaiters struct {
	byChange sync.Map // from rollout.Mark to chan rollout.Advance
}

// add is for the one client that made the change.
func (ws *advanceWaiters) add(change rollout.Mark) (advanced <-chan rollout.Advance, remove func()) {
	c := make(chan rollout.Advance, 1)
	ws.byChange.Store(change, c)
	return c, func() { ws.byChange.Delete(change) }
}

// tell is the applier's.
func (ws *advanceWaiters) tell(a rollout.Advance, v id.Version) {
	if c, waits := ws.byChange.LoadAndDelete(rollout.Mark{Tenant: a.Tenant, Version: v}); waits {
		c.(chan rollout.Advance) <- a
	}
}

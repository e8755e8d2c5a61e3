package qemu

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

func (g *guest) findPlace(ctx context.Context) place {
	switch {
	case g.record.Load().Arriving:
		return placeArriving
	case g.offered:
		return placeUndecided
	case g.unsettled:
		return g.settle(ctx)
	}
	return placeHere
}

// settle follows a handover that has ended at any step, under this agent or the last. Unless the guest has been given up, it makes that
// ready to go on. Only the verdict in its folder decides that. Whatever fails here is tried again at the guest's next check.
func (g *guest) settle(ctx context.Context) place {
	switch left, err := store.IsGivenUp(g.folder()); {
	case err != nil:
		return placeUndecided
	case left:
		return placeLeft
	}
	err := g.converse(ctx, monitorTimeout, func(q *qmp) error {
		q.do("migrate_cancel", object{})
		for q.failed == nil && !q.undoHandover() {
			q.failed = cmp.Or(q.failed, pause.For(ctx, 5*time.Millisecond))
		}
		return nil
	})
	g.unsettled = errors.Join(err, g.driver.cfg.Network.StandBy(g.id, false)) != nil
	return placeHere
}

// undoHandover takes the next steps back to a guest that can run on its own disk alone, and reports whether none was left.
// QEMU refuses those that come too early, or that it has just taken by itself.
func (q *qmp) undoHandover() (undone bool) {
	try := func(command string, arguments object) { _ = q.run(command, arguments, new(any)) }
	var state struct{ Status runState }
	j, err := q.mirror()
	q.failed = cmp.Or(err, q.run("query-status", object{}, &state))
	switch j.Status {
	case "":
		try("blockdev-del", object{"node-name": targetNode})
	case "concluded":
		try("job-dismiss", object{"id": mirrorJob})
	default:
		try("job-cancel", object{"id": mirrorJob})
	}
	return j.Status == "" && state.Status != stateFinishMigrate
}

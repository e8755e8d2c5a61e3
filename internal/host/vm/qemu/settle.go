package qemu

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Keep implements driver.Disks.
func (d *Driver) Keep(disk, from id.Disk) error {
	found, err := d.store.Find(disk)
	if err != nil || found.Verdict.On == from {
		return err
	}
	err = d.store.Decide(found, vm.Verdict{On: from})
	if err != nil && !found.GivenUp() { // The guest could leave only by a verdict that is stored.
		d.unstored.Store(disk, vm.Verdict{On: from})
		return nil
	}
	d.unstored.Delete(disk)
	return err
}

// addUnstored gives a survey the verdicts that its store could not take.
func (d *Driver) addUnstored(found *vm.Inventory) {
	for i := range found.Folders {
		folder := &found.Folders[i]
		if verdict, ok := d.unstored.Load(folder.Disk); ok && !folder.GivenUp() {
			folder.Verdict = verdict.(vm.Verdict)
		}
	}
}

func (g *guest) findPlace(ctx context.Context) place {
	switch {
	case g.record.Load().Arriving:
		return placeArriving
	case g.offer != nil || g.record.Load().unread:
		return placeUndecided
	case g.unsettled:
		return g.settle(ctx)
	}
	return placeHere
}

// settle follows a handover that has ended at any step, under this agent or the last. Unless the guest has been given up, it makes that
// ready to go on. Only the verdict in its folder decides that. Whatever fails here is tried again at the guest's next check.
func (g *guest) settle(ctx context.Context) place {
	switch left, err := store.IsGivenUp(g.dir); {
	case err != nil:
		return placeUndecided
	case left:
		return placeLeft
	}
	err := g.converse(ctx, monitorTimeout, func(q *qmp) error {
		q.callOffMigration(ctx)
		return nil
	})
	g.unsettled = errors.Join(err, g.driver.cfg.Network.StandBy(g.id, false)) != nil
	return placeHere
}

func (q *qmp) callOffMigration(ctx context.Context) {
	q.do("migrate_cancel", object{})
	for q.failed == nil && !q.undoHandover() {
		q.failed = cmp.Or(q.failed, pause.For(ctx, 5*time.Millisecond))
	}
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
		q.cancelMirror()
	}
	return j.Status == "" && state.Status != stateFinishMigrate
}

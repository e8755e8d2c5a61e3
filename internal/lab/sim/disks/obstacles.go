package disks

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// LosesOneInterval is the promise of a schedule while its VM's host and the repository work.
const LosesOneInterval Promise = "A dead host would cost at most one interval and the time of a snapshot"

// snapshotTime is what a snapshot takes here, with its wait for those of two other VMs.
const snapshotTime = 6 * time.Minute

// An obstacle is something ordinary that goes on beside a schedule. begin may return what to do in each minute.
type obstacle struct {
	name  string
	begin func(*world, *model.VM) (goOn func())
}

var obstacles = []obstacle{
	{"a neighbour is busy", func(w *world, v *model.VM) func() {
		return func() {
			for _, other := range w.vms() {
				if other.Tenant != v.Tenant {
					w.takeSnapshot(other)
				}
			}
		}
	}},
	{"a move's target is cut off", func(w *world, v *model.VM) func() {
		w.hosts[1].cut = true
		w.edit(v, "move", change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{ID: v.ID}, Host: w.hosts[1].id, Live: true}})
		return nil
	}},
	{"a moving guest ignores its button", func(w *world, v *model.VM) func() {
		w.guestOf(v).life.deaf = true
		w.edit(v, "move", change.Edit{MoveVM: &change.MoveVM{VM: model.VMRef{ID: v.ID}, Host: w.hosts[1].id}})
		return nil
	}},
	{"the clock is stopped", func(w *world, _ *model.VM) func() {
		w.clockStopped = true
		return nil
	}},
	{"the operator holds the VM", func(w *world, v *model.VM) func() {
		w.edit(v, "quarantine", change.Edit{Cut: &change.Cut{VM: pick(w, []*model.VMRef{nil, {ID: v.ID}})}})
		return nil
	}},
	{"the owner tries its snapshots", func(w *world, v *model.VM) func() {
		w.edit(v, "stop", change.Edit{StopVM: &model.VMRef{ID: v.ID}})
		for _, s := range w.log.SnapshotsOfVM(v.ID) {
			w.edit(v, "restore", change.Edit{ImportDisk: &change.ImportDisk{VM: model.VMRef{ID: v.ID}, Snapshot: model.SnapshotRef{ID: s.ID}}})
			for i := 0; i < quietRounds && w.log.FindVM(v.ID).NextDisk != 0; i++ {
				w.tick(w.hosts)
			}
			w.hurry()
		}
		return nil
	}},
	{"the owner lengthens the interval", func(w *world, v *model.VM) func() {
		for extra := range 4 {
			w.safeguard(v, change.SafeguardsPatch{SnapshotEvery: new(int(snapshotInterval/time.Second) + extra)})
			w.hurry()
		}
		return nil
	}},
	{"the owner pauses the schedule", func(w *world, v *model.VM) func() {
		w.safeguard(v, change.SafeguardsPatch{SnapshotEvery: new(0)})
		w.safeguard(v, change.SafeguardsPatch{SnapshotEvery: new(int(snapshotInterval / time.Second)), Keep: new(2 + w.IntN(2))})
		return nil
	}},
}

// RunWithObstacles has a schedule meet one obstacle, on a host that it shares with another tenant. No step fails.
func RunWithObstacles(seed uint64, trace func(string)) Outcome {
	w := newWorld(seed, trace)
	w.aiming = true
	w.nameRepository()
	for _, t := range []int{0, 1, 1} {
		w.create(w.tenants[t], w.hosts[0].id)
	}
	w.settle()
	target := w.vms()[0].ID
	w.safeguard(w.log.FindVM(target), change.SafeguardsPatch{SnapshotEvery: new(int(snapshotInterval / time.Second)), Keep: new(4)})
	w.passIntervals(4 + w.IntN(2))
	o := obstacles[seed%uint64(len(obstacles))]
	w.saw(o.name)
	goOn := o.begin(w, w.log.FindVM(target))
	for began := w.now; w.now.Sub(began) < 6*snapshotInterval; w.rest(1) {
		if goOn != nil {
			goOn()
		}
		w.runSchedules(0)
		v, newest := w.log.FindVM(target), w.log.NewestSound(target)
		if age := model.TimeOf(w.now).Sub(newest.Created); age > snapshotInterval+snapshotTime {
			w.fail(LosesOneInterval, "%s was last saved %v ago, while %s: %+v", v.Name, age, o.name, w.log.Schedule(target))
		}
	}
	w.endTasks()
	return w.Outcome
}

// hurry lets a snapshot that is due be stored, in much less than an interval.
func (w *world) hurry() {
	w.runSchedules(10 * time.Second)
	for range 2 * quietRounds {
		if w.log.SnapshotsUnderWay() != nil {
			w.tick(w.hosts)
		}
	}
}

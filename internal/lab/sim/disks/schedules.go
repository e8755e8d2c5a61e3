package disks

import (
	"fmt"
	"math"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// The promises of schedules.
const (
	SavedOnTime Promise = "Once the faults end, every scheduled VM is saved in each interval"
	Protected   Promise = "No request takes a protected VM's data"
)

const snapshotInterval = 5 * time.Minute

// RunWithSchedules is RunWithSnapshots for VMs whose snapshots the log takes and prunes.
func RunWithSchedules(seed uint64, trace func(string)) Outcome {
	w := newWorld(seed, trace)
	w.nameRepository()
	for round := 0; round < 8 && w.Violation == ""; round++ {
		w.scheduleOne()
		w.passIntervals(1)
		if w.IntN(4) == 0 {
			w.holdASnapshot()
		}
		backup := w.snapshot()
		w.passIntervals(w.IntN(3))
		if w.IntN(16) == 0 {
			w.backups = [][]byte{backup}
			w.restore()
		}
		for n := w.IntN(100); n > 0 && w.Violation == ""; n-- {
			if w.step(); w.IntN(10) == 0 {
				w.runSchedules(snapshotInterval / 4)
			}
		}
	}
	if w.Violation == "" { // A state that has lost a snapshot in use cannot go on.
		w.checkSchedules()
		w.liftProtections()
		w.checkSnapshotsRecover()
	}
	w.endTasks()
	return w.Outcome
}

func (w *world) nameRepository() {
	w.objects = map[string]string{}
	w.apply(apply.Command{SetRepository: &apply.SetRepository{Location: vm.Location{Address: "/snapshots"}}})
	w.settle()
}

func (w *world) endTasks() {
	for _, t := range w.tasks {
		t.advance(math.MaxInt, errRepositoryDown)
	}
}

func (w *world) safeguard(v *model.VM, p change.SafeguardsPatch) (accepted bool) {
	return w.edit(v, "safeguard", change.Edit{UpdateVM: &change.UpdateVM{VM: model.VMRef{ID: v.ID}, Safeguards: &p}})
}

// scheduleOne keeps few snapshots, so that pruning meets the other requests.
func (w *world) scheduleOne() {
	if len(w.vms()) < 3 {
		w.create(pick(w, w.tenants), 0)
	}
	if v := pick(w, w.vms()); v != nil {
		w.safeguard(v, change.SafeguardsPatch{SnapshotEvery: new(int(snapshotInterval / time.Second)), Keep: new(1 + w.IntN(2)), Protected: new(w.IntN(2) == 0)})
	}
}

// holdASnapshot creates a VM of one, and stops it before its disk is made.
func (w *world) holdASnapshot() {
	if s := pick(w, w.snapshots()); s != nil {
		w.created++
		twin := &model.VM{Tenant: s.Tenant, Name: fmt.Sprint("twin-", w.created)}
		if w.edit(twin, "create from a snapshot", change.Edit{CreateVM: &change.CreateVM{Name: twin.Name, Snapshot: model.SnapshotRef{ID: s.ID}}}) {
			w.edit(w.log.VM(s.Tenant, model.VMRef{Name: twin.Name}), "stop", change.Edit{StopVM: &model.VMRef{Name: twin.Name}})
		}
	}
}

// runSchedules lets some time pass first, in which the cluster serves.
func (w *world) runSchedules(after time.Duration) {
	w.serve(after)
	if w.log.SchedulesToRun(model.TimeOf(w.now), 1) != nil {
		w.apply(apply.Command{RunSchedules: &apply.RunSchedules{}})
	}
}

// serve has the leader show that there is no outage.
func (w *world) serve(d time.Duration) {
	for end := w.now.Add(d); w.now.Before(end); {
		w.now = w.now.Add(min(end.Sub(w.now), longestFailover))
		if c := new(apply.ExpiryTurns).Next(w.log.View, model.TimeOf(w.now)); c != nil {
			w.apply(apply.Command{Expire: c})
		}
	}
}

// passIntervals has guests write, and hosts work with no new fault.
func (w *world) passIntervals(n int) {
	for i := 0; i < n*int(snapshotInterval/time.Minute) && w.Violation == ""; i++ {
		w.runSchedules(0)
		pick(w, w.hosts).guestsWrite()
		w.rest(1)
	}
}

// checkSchedules allows each VM the longest pause after a failure, and a turn behind each of the others.
func (w *world) checkSchedules() {
	w.settle()
	w.repositoryDown = true
	w.passIntervals(2)
	w.repositoryDown = false
	w.passIntervals(2 + len(w.vms()))
	mended := model.TimeOf(w.now)
	w.passIntervals(2 + len(w.vms()))
	for _, v := range w.vms() {
		if v.Safeguards.SnapshotEvery == 0 || v.Reported != vm.Running || w.log.Disk(v.Disk).Fault != "" {
			continue
		}
		w.saw("a schedule is checked", v.Name)
		if newest := w.log.NewestSound(v.ID); newest == nil || newest.Created < mended {
			w.fail(SavedOnTime, "%s has only %v, and the schedule %+v", v.Name, newest, w.log.Schedule(v.ID))
		}
	}
}

// checkProtected comes after each command. A move's copy is the same data.
func (w *world) checkProtected(before *store.View) {
	for _, s := range before.AllSchedules() {
		was, now := before.FindVM(s.VM), w.log.FindVM(s.VM)
		if !was.Safeguards.Protected || was.DiskLost || !before.Disk(was.Disk).IsMade() {
			continue
		}
		if now == nil || now.Disk != was.Disk && now.Recovering == 0 && (now.Disk != was.NextDisk || was.Transfer.To == 0) {
			w.fail(Protected, "%s has lost %s", was.Name, was.Disk)
		}
	}
}

// liftProtections also ends the schedules, so that all can be deleted.
func (w *world) liftProtections() {
	for _, v := range w.vms() {
		w.safeguard(v, change.SafeguardsPatch{SnapshotEvery: new(0), RecoverAfter: new(0), Protected: new(false)})
	}
}

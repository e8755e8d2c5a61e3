package disks

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/reconcile"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/repository"
)

// RunWithSnapshots is Run for a cluster that has a repository, and whose tenants are mostly busy with snapshots.
func RunWithSnapshots(seed uint64, trace func(string)) Outcome {
	w := newWorld(seed, trace)
	w.nameRepository()
	w.playSeries(false)
	w.checkSnapshotsRecover()
	w.play()
	w.playSeries(true)
	w.checkSnapshotsRecover()
	w.playCutOffWriter()
	w.checkSnapshotsRecover()
	w.endTasks()
	return w.Outcome
}

// playSeries lets a few series grow between requests that overlap, with only the faults that bear on them.
// Under the full load, few snapshots live to have children.
func (w *world) playSeries(restores bool) {
	for i := 0; i < 60 && w.Violation == ""; i++ {
		switch n := w.IntN(20); {
		case n == 0:
			pick(w, w.hosts).moveStore()
		case n == 1:
			pick(w, w.hosts).putOldFoldersBack()
		case n < 4:
			pick(w, w.hosts).mend()
		case n < 6 && restores:
			w.backups = [][]byte{w.snapshot()}
		case n < 8 && restores:
			w.restore()
		}
		if i%5 == 0 {
			w.beginChores(2 * time.Minute)
		}
		w.requestOfSnapshots()
		for range w.IntN(8) {
			w.tick(w.hosts)
		}
	}
}

// beginChores lets some time pass first.
func (w *world) beginChores(after time.Duration) (begun bool) {
	w.now = w.now.Add(after)
	if begun = w.log.ChoresDue(model.TimeOf(w.now)); begun {
		w.saw("a series is swept again")
		w.apply(apply.Command{BeginChores: &struct{}{}})
	}
	return begun
}

// playCutOffWriter deletes a snapshot whose host has stalled in the middle of it. Random faults seldom hold a host for that long.
func (w *world) playCutOffWriter() {
	w.create(pick(w, w.tenants), 0)
	w.settle()
	for _, v := range w.vms() {
		w.takeSnapshot(v)
	}
	var others []*host
	for _, h := range w.hosts {
		h.pull()
		h.reconcile()
		if slices.ContainsFunc(h.busy, func(j job) bool { return j.Task == reconcile.Capture }) {
			h.cut = true
			w.fence(h)
			w.saw("a snapshot's writer is cut off", h.name)
		} else {
			others = append(others, h)
		}
	}
	for _, s := range w.snapshots() {
		w.deleteSnapshot(s)
	}
	for range 10 {
		w.tick(others)
	}
}

// tick has some hosts take one step of each kind.
func (w *world) tick(hosts []*host) {
	w.now = w.now.Add(time.Second)
	w.enforce()
	for _, h := range hosts {
		for range len(w.inFlight) {
			w.deliver()
		}
		h.pull()
		h.reconcile()
		h.work()
		h.reconcile()
		h.report()
	}
	pick(w, w.hosts).guestsWrite()
}

// changed returns what a disk holds after one more write. That replaces a chunk, now and then with zeros.
func (c content) changed(disk id.Disk, writes int) content {
	random := rand.NewPCG(uint64(disk), uint64(writes)).Uint64()
	binary.BigEndian.PutUint64(c[random%8*8:], random*min(random>>8%4, 1))
	return c
}

func (w *world) snapshots() (all []*model.DiskSnapshot) {
	for _, t := range slices.Concat(w.tenants, w.deletedTenants) {
		all = append(all, w.log.DiskSnapshots(t, "", math.MaxInt, nil).Items...)
	}
	return all
}

// requestOfSnapshots favours one VM and its newest snapshots, since races need requests about one series.
func (w *world) requestOfSnapshots() {
	vms, snapshots := w.vms(), w.snapshots()
	if w.IntN(8) > 0 {
		snapshots = slices.DeleteFunc(snapshots, func(s *model.DiskSnapshot) bool { return s.State != model.SnapshotReady })
	}
	slices.SortFunc(snapshots, func(a, b *model.DiskSnapshot) int { return int(b.Version) - int(a.Version) })
	if w.IntN(3) > 0 {
		vms, snapshots = vms[:min(len(vms), 1)], snapshots[:min(len(snapshots), 3)]
	}
	v, s := pick(w, vms), pick(w, snapshots)
	switch n := w.IntN(100); {
	case v == nil:
		w.create(pick(w, w.tenants), 0)
	case n < 70 || s == nil:
		w.takeSnapshot(v)
	case n < 88:
		w.deleteSnapshot(s)
	case n < 90:
		w.edit(v, "stop", change.Edit{StopVM: &model.VMRef{ID: v.ID}})
	case n < 92:
		w.edit(v, "start", change.Edit{StartVM: &model.VMRef{ID: v.ID}})
	case n < 97:
		w.edit(v, "restore", change.Edit{ImportDisk: &change.ImportDisk{VM: model.VMRef{ID: v.ID}, Snapshot: model.SnapshotRef{ID: s.ID}}})
	case n < 99:
		w.created++
		create := &change.CreateVM{Name: fmt.Sprint("twin-", w.created), Snapshot: model.SnapshotRef{ID: s.ID}}
		w.edit(&model.VM{Tenant: pick(w, w.tenants), Name: create.Name}, "create from a snapshot", change.Edit{CreateVM: create})
	case len(w.backups) == 0 && w.log.TenantEntry(v.Tenant).FirstProtected() == nil: // The world's list of tenants must hold in every backup.
		w.replaceTenant(slices.Index(w.tenants, v.Tenant))
	}
}

func (w *world) takeSnapshot(v *model.VM) {
	if w.apply(apply.Command{CreateSnapshot: &apply.CreateSnapshot{Tenant: v.Tenant, VM: model.VMRef{ID: v.ID}}}).Err == nil {
		w.saw("asked: take a snapshot", v.Name)
	}
}

func (w *world) deleteSnapshot(s *model.DiskSnapshot) {
	if w.apply(apply.Command{DeleteSnapshot: &apply.DeleteSnapshot{Tenant: s.Tenant, Snapshot: model.SnapshotRef{ID: s.ID}}}).Err == nil {
		w.saw("asked: delete a snapshot that is "+s.State.String(), s.ID)
		w.truth.deleted[s.ID] = true
	}
}

func (w *world) replaceTenant(i int) {
	old := w.tenants[i]
	for _, v := range w.log.VMs(old, "", 1000, nil).Items {
		w.noteDeleted(v)
	}
	for _, s := range w.log.DiskSnapshots(old, "", math.MaxInt, nil).Items {
		w.saw("a tenant is deleted with a snapshot", s.ID)
		w.truth.deleted[s.ID] = true
	}
	w.apply(apply.Command{DeleteTenant: &apply.DeleteTenant{Tenant: old}})
	w.deletedTenants = append(w.deletedTenants, old)
	w.tenants[i] = w.apply(apply.Command{CreateTenant: &apply.CreateTenant{Name: fmt.Sprint("heir-", len(w.deletedTenants))}}).Tenant
}

// wakeStraggler lets any task go on, even one whose agent has ended. That stands for a paused host, and for requests that arrive late.
func (w *world) wakeStraggler() {
	w.tasks = slices.DeleteFunc(w.tasks, func(t *task) bool { return t.ended })
	t := pick(w, w.tasks)
	owns := func(h *host) bool { return slices.ContainsFunc(h.busy, func(j job) bool { return j.task == t }) }
	if t != nil && !slices.ContainsFunc(w.hosts, owns) {
		w.saw("a straggler goes on")
		w.truth.littered[t.writes] = true
		t.advance(1+w.IntN(20), nil)
	}
}

func (j *job) usesRepository() bool {
	return j.Snapshot.ID != 0 || (j.Task == reconcile.Make || j.Task == reconcile.Fill) && j.want.Disk(j.Disk).Snapshot != nil
}

// workOnRepository is perform for such a job.
func (h *host) workOnRepository(i int) {
	j, w := &h.busy[i], h.w
	if j.task == nil {
		h.beginTask(j)
	}
	switch {
	case w.repositoryDown:
		j.task.advance(math.MaxInt, errRepositoryDown)
	case w.settling:
		j.task.advance(math.MaxInt, nil)
	case w.IntN(30) == 0:
		j.task.advance(math.MaxInt, errRepositoryDown)
	default:
		j.task.advance(1+w.IntN(8), nil)
	}
	if ended := *j; ended.task.ended {
		h.busy = slices.Delete(h.busy, i, i+1)
		w.saw(ended.Task.String(), h.name, ended.Snapshot, ended.Disk, ended.task.err)
		ended.finish(ended.task.err)
	}
}

func (h *host) beginTask(j *job) {
	a, work := j.Action, &j.want.Snapshots
	retry := func(err error) {
		h.tracker.Finished(h.w.now, a, reconcile.FailureOf(err))
	}
	switch order := work.Order(a.Snapshot.ID); a.Task {
	case reconcile.Capture:
		h.beginCapture(j, *order)
	case reconcile.Sweep:
		j.task = h.begin(func(ctx context.Context, r *repository.Repository) error {
			return r.Sweep(ctx, *order, work.Kept[order.Series.First])
		})
		j.finish = either(retry, func() { h.tracker.Concluded(a, vm.Stored{}, nil) })
	default:
		var read content
		want, disk := j.want, j.want.Disk(a.Disk)
		h.volume().reserve(disk)
		j.task = h.begin(func(ctx context.Context, r *repository.Repository) error { return read.load(ctx, r, *disk.Snapshot) })
		j.finish = either(retry, func() {
			h.commitRestored(want, disk, read)
			h.tracker.Finished(h.w.now, a, nil)
		})
	}
}

func either(failed func(error), succeeded func()) func(error) {
	return func(err error) {
		if err != nil {
			failed(err)
		} else {
			succeeded()
		}
	}
}

func (h *host) beginCapture(j *job, order vm.SnapshotOrder) {
	a, w, f := j.Action, h.w, h.volume().folders[order.Disk]
	if f != nil && (f.last != w.truth.latest[f.Disk] || h.unmounted) {
		w.fail(NotOld, "%s takes a snapshot of a copy of %s", h.name, order.Disk)
	}
	var held instant
	var stored vm.Stored
	j.task = h.begin(func(ctx context.Context, r *repository.Repository) (err error) {
		if f == nil {
			return errors.New("the disk has been deleted since")
		}
		held = instant{f.content(), f.owner}
		stored, err = r.Take(ctx, order, held)
		return err
	})
	j.task.writes = order.Series.First
	j.finish = either(func(err error) { h.tracker.Concluded(a, vm.Stored{}, err) }, func() {
		w.truth.instants[stored.Sum] = held
		h.tracker.Concluded(a, stored, nil)
	})
}

// An instant is what a disk held when its snapshot began.
type instant struct {
	content
	owner id.Tenant
}

func (c content) Size() int64 { return int64(len(c)) }

func (c content) ReadData(p []byte, at int64) (bool, error) { return copy(p, c[at:]) > 0, nil }

func (c *content) load(ctx context.Context, r *repository.Repository, ref vm.SnapshotRef) error {
	snapshot, err := r.Snapshot(ctx, ref)
	if err != nil {
		return err
	}
	for chunk, err := range snapshot.Chunks(ctx) {
		if err != nil {
			return err
		}
		copy(c[chunk.At:], chunk.Data)
	}
	return nil
}

// commitRestored is the first moment at which the disk that a restore replaces may go.
func (h *host) commitRestored(want *assignment, disk *vm.DiskSpec, read content) {
	truth, f := &h.w.truth, h.volume().folders[disk.ID]
	taken := truth.instants[disk.Snapshot.Manifest.Sum]
	if read != taken.content {
		h.w.fail(SnapshotsWhole, "%s makes %s of other bytes than its snapshot's", h.name, disk.ID)
	}
	if taken.owner != disk.Tenant {
		h.w.fail(OwnDisk, "%s makes %s of another tenant's snapshot", h.name, disk.ID)
	}
	f.Blank, f.Generation, f.SizeMiB = false, 1, disk.SizeMiB
	f.owner, f.last = taken.owner, &write{epoch: want.epoch, content: read, restored: true}
	truth.latest[f.Disk] = f.last
	if disk.State == vm.DiskStaged {
		h.w.saw("a disk is restored", disk.ID)
		truth.erasable[want.Spec(disk.VM).Disk] = true
	} else {
		h.w.saw("a disk is made of a snapshot", disk.ID)
	}
}

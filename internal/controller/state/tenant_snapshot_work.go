package state

import (
	"cmp"
	"fmt"
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Hosts do all the work of snapshots. The log gives them orders that are safe to carry out at any later time, and follows their reports.

// snapshotWork is a host's part of its Assignment.
func (s *State) snapshotWork(h *host) (work vm.SnapshotWork) {
	r := &s.repository
	if h.Kind != vm.Guests || !r.Marked && r.Marker != h.ID {
		return work
	}
	work.Repository, work.Marks = r.Repository, !r.Marked
	work.Repository.Location = vm.Location{Address: r.Location.Address, Region: r.Location.Region}
	keep := func(v id.VM, series id.Snapshot) {
		if work.Kept == nil {
			work.Kept = map[id.Snapshot][]vm.Object{}
		}
		if work.Kept[series] == nil {
			work.Kept[series] = s.kept(v, series)
		}
	}
	if c := s.snapshots.chores.inHand.Get(h.ID); c != nil {
		work.Orders = append(work.Orders, vm.SnapshotOrder{SnapshotJob: c.Job, Series: c.Series, Writer: c.Writer})
		keep(c.VM, c.Series.First)
	}
	for _, snapshot := range s.snapshots.at(h.ID) {
		order := vm.SnapshotOrder{SnapshotJob: snapshot.job(), Series: snapshot.Ref().Series, Writer: snapshot.Version}
		switch {
		case snapshot.State == SnapshotCreating:
			order.Disk, order.Title = snapshot.Disk, s.titleOf(snapshot)
			if snapshot.Parent != 0 {
				order.Parent = s.snapshots.all.Get(snapshot.Parent).Ref().Manifest
			}
		case s.isParent(snapshot):
			continue
		default:
			keep(snapshot.VM, snapshot.Series)
		}
		work.Orders = append(work.Orders, order)
	}
	slices.SortFunc(work.Orders, func(a, b vm.SnapshotOrder) int { return cmp.Compare(a.ID, b.ID) })
	return work
}

// job is what its Host has to do.
func (s *DiskSnapshot) job() vm.SnapshotJob {
	tasks := [...]vm.SnapshotTask{SnapshotCreating: vm.TakeSnapshot, SnapshotFailed: vm.SweepFailed, SnapshotDeleting: vm.SweepDeleted}
	return vm.SnapshotJob{ID: s.ID, Task: tasks[s.State]}
}

func (s *State) titleOf(snapshot *DiskSnapshot) string {
	return fmt.Sprintf("%s/%s of VM %s at %s", s.tenants.Get(snapshot.Tenant).Name, snapshot.Name, snapshot.VMName, s.Calendar().Date(snapshot.Created))
}

// isParent reports whether a snapshot that is being taken may share this one's objects. If this one is deleted, its sweep waits.
func (s *tenancy) isParent(snapshot *DiskSnapshot) bool {
	return s.snapshots.children.Get(snapshot.ID) > 0
}

func (s *tenancy) isKept(snapshot *DiskSnapshot) bool {
	return snapshot.State == SnapshotReady || s.isParent(snapshot)
}

// kept lists the manifests of a VM's series that must stay whole. It is never nil.
func (s *tenancy) kept(v id.VM, series id.Snapshot) []vm.Object {
	kept := []vm.Object{}
	for _, other := range s.snapshots.inSeries(v, series) {
		if s.isKept(other) {
			kept = append(kept, other.Ref().Manifest)
		}
	}
	return kept
}

// putSnapshot tells the hosts whose orders it changes.
func (w *write) putSnapshot(now *DiskSnapshot) {
	w.changeSnapshot(Diff[DiskSnapshot]{w.snapshots.all.Get(now.ID), now})
}

func (w *write) changeSnapshot(diff Diff[DiskSnapshot]) {
	w.storeSnapshot(diff)
	w.touch(diff.either().Tenant)
	for _, s := range [...]*DiskSnapshot{diff.Before, diff.After} {
		if s != nil {
			w.tellHostOf(s)
		}
	}
}

// tellHostOf passes over a snapshot that has no host.
func (w *write) tellHostOf(s *DiskSnapshot) {
	if h := w.editHost(s.Host); h != nil {
		w.reassign(h)
	}
}

// followSeries tells those who sweep a snapshot's series that what they must keep has changed.
func (w *write) followSeries(of *DiskSnapshot) {
	for _, s := range w.snapshots.seriesOf(of) {
		w.tellHostOf(s)
	}
}

// retireSnapshot deletes one. A failed one that has been swept has nothing left to delete.
func (w *write) retireSnapshot(s *DiskSnapshot) {
	if s.State == SnapshotFailed && s.Host == 0 {
		w.changeSnapshot(Diff[DiskSnapshot]{Before: s})
		return
	}
	retired := *s
	retired.State, retired.Problem, retired.Signs = SnapshotDeleting, "", 0
	if !s.Writing {
		retired.Host = w.sweeperFor(s)
	} else if !w.sweeps(w.hosts.Get(s.Host)) {
		retired.Problem, retired.Signs = vm.WriterAway.String(), vm.WriterAway
	}
	w.putSnapshot(&retired)
}

// sweeperFor prefers the host of the snapshot's VM, which spreads the work, and the keys no further.
func (s *State) sweeperFor(snapshot *DiskSnapshot) id.Host {
	if h := s.sweeperOfVM(snapshot.VM); h != 0 {
		return h
	}
	return s.anyHostForSnapshots()
}

// sweeperOfVM returns zero if the VM is gone, or its host cannot sweep.
func (s *State) sweeperOfVM(v id.VM) id.Host {
	if h := s.hosts.Get(cmp.Or(s.FindVM(v), &noVM).Host); h != nil && s.sweeps(h) && !s.onlyReadsRepository(h.ID) {
		return h.ID
	}
	return 0
}

// failSnapshot leaves the sweep to the host that was taking it, however long that is away. No other can tell when it has stopped writing.
func (w *write) failSnapshot(s *DiskSnapshot, why string) {
	failed := *s
	failed.State, failed.Problem = SnapshotFailed, why
	w.endCapture(&failed, fmt.Sprintf("%s has failed: %s", s, why))
}

// completeSnapshot also tells the owner of any damage that the host has found in the parent. The new snapshot shares none of that.
func (w *write) completeSnapshot(s *DiskSnapshot, stored vm.Stored) {
	ready, what := *s, fmt.Sprintf("%s is stored", s)
	ready.State, ready.Stored, ready.Host, ready.Writing = SnapshotReady, stored, 0, false
	if parent := w.snapshots.all.Get(s.Parent); parent != nil && stored.ParentDamaged {
		w.markDamaged(parent, vm.SnapshotDamaged)
		ready.Suspect = true
		what += fmt.Sprintf(", and the earlier %s is damaged", parent)
	} else if parent != nil && stored.ParentUnread {
		w.markDamaged(parent, vm.SnapshotUnread)
		ready.Suspect = true
		what += fmt.Sprintf(", and a part of the earlier %s cannot be read", parent)
	}
	w.endCapture(&ready, what)
}

func (w *write) endCapture(s *DiskSnapshot, what string) {
	w.toAdvance = append(w.toAdvance, w.snapshots.all.Get(s.ID).Host) // The VM's move has waited for this.
	w.putSnapshot(s)
	w.followSeries(s)
	w.toTell = append(w.toTell, tiding{s.Tenant, s.VM, what})
}

// A tiding is an effect that a command's own handler does not know of. It joins the command's entry once that is made.
type tiding struct {
	tenant id.Tenant
	vm     id.VM
	what   string
}

func (s *tenancy) snapshotsUnderWay() (creating []*DiskSnapshot) {
	for key := range s.snapshots.byHost.All() {
		if found := s.snapshots.all.Get(key.snapshot); found.State == SnapshotCreating {
			creating = append(creating, found)
		}
	}
	return creating
}

// forgetSnapshotsUnderWay is for a restore. Each may have become ready since the backup, so none may be swept as a failed one is.
func (w *write) forgetSnapshotsUnderWay() {
	w.callOffChores()
	for _, s := range w.snapshotsUnderWay() {
		w.changeSnapshot(Diff[DiskSnapshot]{Before: s})
		w.toTell = append(w.toTell, tiding{s.Tenant, s.VM, fmt.Sprintf("forget %s, which was being taken then", s)})
	}
}

// readsSnapshot reports whether the disk is still to be made of one.
func (d *Disk) readsSnapshot() bool {
	return d != nil && d.Snapshot != 0 && (d.State == vm.DiskNew || d.State == vm.DiskClaimed || d.State == vm.DiskStaged)
}

// countReaders follows storeDisk.
func (s *fleet) countReaders(diff Diff[Disk]) {
	if by := set(diff.After.readsSnapshot()) - set(diff.Before.readsSnapshot()); by != 0 {
		cow.Count(&s.snapshotReaders, s.gen, diff.either().Snapshot, by)
	}
}

// failCaptureOf follows the end of the disk that a VM had.
func (w *write) failCaptureOf(v *VM) {
	if s := w.capturing(v.ID); s != nil {
		w.failSnapshot(s, "its VM was deleted, or lost its disk, before the snapshot was whole")
	}
}

// followSnapshotsOfHost follows any change in whether a host reaches its store or the repository.
func (w *write) followSnapshotsOfHost(h *host) {
	if w.repository.Version == 0 {
		return
	}
	w.followMarker(h)
	if w.sweeps(h) {
		for _, s := range slices.Concat(w.snapshots.at(0), w.snapshots.at(h.ID)) {
			if s.Host == 0 || s.Signs.Has(vm.WriterAway) {
				w.assignSweep(s, h.ID, 0)
			}
		}
		w.relieveReaders(h.ID)
		return
	}
	w.callOffChoreAt(h.ID)
	if w.ledger.Host(h.ID).Off {
		w.endWritesOf(h)
	}
	other := sync.OnceValue(w.anyHostForSnapshots)
	for _, s := range w.snapshots.at(h.ID) {
		switch {
		case s.State == SnapshotDeleting && s.Writing:
			w.assignSweep(s, h.ID, vm.WriterAway)
		case s.State == SnapshotDeleting:
			w.assignSweep(s, other(), 0)
		case s.State == SnapshotCreating && w.isDown(h.ID):
			w.failSnapshot(s, "its VM's host went down, or lost its store, before the snapshot was whole")
		}
	}
}

func (w *write) assignSweep(s *DiskSnapshot, to id.Host, signs vm.Signs) {
	if problem := signs.String(); s.Host != to || s.Problem != problem {
		assigned := *s
		assigned.Host, assigned.Problem, assigned.Signs = to, problem, signs
		w.putSnapshot(&assigned)
	}
}

// endWritesOf takes the operator's word that a host has stopped, so that any other may sweep what it wrote.
func (w *write) endWritesOf(h *host) {
	for _, s := range w.snapshots.at(h.ID) {
		if s.Writing {
			ended := *s
			ended.Writing = false
			w.putSnapshot(&ended)
		}
	}
}

// releaseSnapshotsAt is for a host that is removed. It is down, so it has only the sweeps of snapshots that it did not finish.
func (w *write) releaseSnapshotsAt(h *host) {
	w.endWritesOf(h)
	w.callOffChoreAt(h.ID)
	for _, s := range w.snapshots.at(h.ID) {
		w.retireSnapshot(s)
		if s.State == SnapshotFailed {
			w.toTell = append(w.toTell, tiding{s.Tenant, s.VM, fmt.Sprintf("delete the failed %s", s)})
		}
	}
}

// SnapshotReport is what a host says of one of its orders.
type SnapshotReport struct {
	Host   id.Host           `cbor:"1,keyasint"`
	Status vm.SnapshotStatus `cbor:"2,keyasint"`
}

// SnapshotReportChanges reports whether applying the report would change anything.
func (s *State) SnapshotReportChanges(r SnapshotReport) bool {
	found := s.snapshots.all.Get(r.Status.ID)
	switch {
	case s.choreReported(r) != nil:
	case found == nil || found.Host != r.Host || r.Status.SnapshotJob != found.job():
		return false
	case s.isParent(found): // No host has been told to sweep it.
		return false
	case found.State != SnapshotCreating && r.Status.Failure != "":
		problem, _ := s.explainSweep(found, r.Status)
		return found.State == SnapshotDeleting && found.Problem != problem
	}
	return true
}

func (w *write) reportSnapshots(reports []SnapshotReport) {
	for _, r := range reports {
		if !w.SnapshotReportChanges(r) {
			continue
		}
		was, failure := w.snapshots.all.Get(r.Status.ID), cut(r.Status.Failure, maxReasonLength)
		if c := w.choreReported(r); c != nil {
			w.endChore(c, failure, r.Status.Blamed)
			continue
		}
		switch now := *was; {
		case was.State == SnapshotCreating && failure != "":
			w.failSnapshot(was, failure)
		case was.State == SnapshotCreating:
			w.completeSnapshot(was, r.Status.Stored)
		case failure != "":
			w.failSweep(was, r.Status)
		case was.State == SnapshotFailed:
			now.Host, now.Writing = 0, false
			w.putSnapshot(&now)
			w.sweepAgainLater(was)
		default:
			w.changeSnapshot(Diff[DiskSnapshot]{Before: was})
			w.sweepAgainLater(was)
			w.toTell = append(w.toTell, tiding{was.Tenant, was.VM, fmt.Sprintf("the data of %s is deleted", was)})
		}
	}
}

// tellTidings is among the last steps of every command. A tenant's trail ends with its deletion, so later news is the operator's.
func (w *write) tellTidings() {
	for _, t := range w.toTell {
		if w.tenants.Get(t.tenant) == nil {
			t.tenant = id.Fleet
		}
		w.tell(t.tenant, t.what, t.vm)
	}
}

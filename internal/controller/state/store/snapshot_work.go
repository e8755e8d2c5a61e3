package store

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Hosts do all the work of snapshots. The log gives them orders that are safe to carry out at any later time, and follows their reports.

// snapshotWork is a host's part of its Assignment.
func (s *View) snapshotWork(h *HostEntry) (work vm.SnapshotWork) {
	r := &s.settings.Repository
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
			work.Kept[series] = s.Kept(v, series)
		}
	}
	if c := s.snapshots.chores.inHand.Get(h.ID); c != nil {
		order := vm.SnapshotOrder{SnapshotJob: c.Job, Series: c.Series, Writer: c.Writer}
		if c.Job.Task == vm.FindSnapshots {
			order.Writer = c.Judged
		}
		work.Orders = append(work.Orders, order)
		keep(c.VM, c.Series.First)
	}
	for _, snapshot := range s.snapshots.at(h.ID) {
		order := vm.SnapshotOrder{SnapshotJob: snapshot.Job(), Series: snapshot.Ref().Series, Writer: snapshot.Version}
		switch {
		case snapshot.State == model.SnapshotCreating:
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

func (s *View) titleOf(snapshot *model.DiskSnapshot) string {
	return fmt.Sprintf("%s/%s of VM %s at %s", s.tenants.Get(snapshot.Tenant).Name, snapshot.Name, snapshot.VMName, s.Calendar().Date(snapshot.Created))
}

// isParent reports whether a snapshot that is being taken may share this one's objects. If this one is deleted, its sweep waits.
func (s *View) isParent(snapshot *model.DiskSnapshot) bool {
	return s.snapshots.children.Get(snapshot.ID) > 0
}

func (s *View) isKept(snapshot *model.DiskSnapshot) bool {
	return snapshot.State == model.SnapshotReady || s.isParent(snapshot)
}

// Kept lists the manifests of a VM's series that must stay whole. It is never nil.
func (s *View) Kept(v id.VM, series id.Snapshot) []vm.Object {
	kept := []vm.Object{}
	for _, other := range s.snapshots.inSeries(v, series) {
		if s.isKept(other) {
			kept = append(kept, other.Ref().Manifest)
		}
	}
	return kept
}

// SweeperFor prefers the host of the snapshot's VM, which spreads the work, and the keys no further.
func (s *View) SweeperFor(snapshot *model.DiskSnapshot) id.Host {
	if h := s.sweeperOfVM(snapshot.VM); h != 0 {
		return h
	}
	return s.AnyHostForSnapshots()
}

// sweeperOfVM returns zero if the VM is gone, or its host cannot sweep.
func (s *View) sweeperOfVM(v id.VM) id.Host {
	if h := s.hosts.Get(cmp.Or(s.FindVM(v), &NoVM).Host); h != nil && s.Sweeps(h) && !s.OnlyReadsRepository(h.ID) {
		return h.ID
	}
	return 0
}

func (s *View) SnapshotsUnderWay() (creating []*model.DiskSnapshot) {
	for key := range s.snapshots.byHost.All() {
		if found := s.snapshots.all.Get(key.snapshot); found.State == model.SnapshotCreating {
			creating = append(creating, found)
		}
	}
	return creating
}

// countReaders follows StoreDisk.
func (s *Txn) countReaders(diff model.Diff[model.Disk]) {
	if diff.Before.ReadsSnapshot() {
		cow.Count(&s.snapshotReaders, s.gen, diff.Before.Snapshot, -1)
	}
	if diff.After.ReadsSnapshot() {
		cow.Count(&s.snapshotReaders, s.gen, diff.After.Snapshot, +1)
	}
}

// SnapshotReportChanges reports whether applying the report would change anything.
func (s *View) SnapshotReportChanges(r model.SnapshotReport) bool {
	found := s.snapshots.all.Get(r.Status.ID)
	switch {
	case s.ChoreReported(r) != nil:
	case found == nil || found.Host != r.Host || r.Status.SnapshotJob != found.Job():
		return false
	case s.isParent(found): // No host has been told to sweep it.
		return false
	case found.State != model.SnapshotCreating && r.Status.Failure != "":
		problem, _ := s.ExplainSweep(found, r.Status)
		return found.State == model.SnapshotDeleting && found.Problem != problem
	}
	return true
}

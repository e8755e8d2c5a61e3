package store

import (
	"cmp"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// diskSnapshots holds them all. One that is being deleted may outlive its tenant.
type diskSnapshots struct {
	all    cow.Sorted[id.Snapshot, *model.DiskSnapshot]
	chores chores

	// The rest is indexes.
	listed  cow.Sorted[string, *model.DiskSnapshot] // by listKey
	byVM    cow.Set[snapshotKey]
	byHost  cow.Set[snapshotKey] // of those with work to be done
	damaged cow.Set[snapshotKey] // of those that are ready, by Damaged
	// children counts those that are being taken, by their Parent.
	children cow.Map[id.Snapshot, int]
	// readyMiB is the data of each VM's that are ready.
	readyMiB cow.Map[id.VM, int]
	inState  [model.SnapshotDeleting + 1]int
	stored   int // how many have been ready
}

// listKey orders a tenant's snapshots by name. Only those that are being deleted share theirs.
func listKey(t id.Tenant, name string, s id.Snapshot) string {
	return t.String() + fold.Text(name) + " " + s.String()
}

// snapshotKey orders the snapshots of one VM, or of one host, by age. One command may begin several on a host.
type snapshotKey struct {
	of       uint64
	version  id.Version
	snapshot id.Snapshot
}

func (a snapshotKey) Before(b snapshotKey) bool {
	return cmp.Or(cmp.Compare(a.of, b.of), cmp.Compare(a.version, b.version), cmp.Compare(a.snapshot, b.snapshot)) < 0
}

func (d *diskSnapshots) under(index *cow.Set[snapshotKey], of uint64) (found []*model.DiskSnapshot) {
	for key := range index.From(snapshotKey{of: of}) {
		if key.of != of {
			break
		}
		found = append(found, d.all.Get(key.snapshot))
	}
	return found
}

func (d *diskSnapshots) ofVM(v id.VM) []*model.DiskSnapshot { return d.under(&d.byVM, uint64(v)) }

func (d *diskSnapshots) at(h id.Host) []*model.DiskSnapshot { return d.under(&d.byHost, uint64(h)) }

// workerAfter returns the next host, by id, that has work on a snapshot, or zero.
func (d *diskSnapshots) workerAfter(h id.Host) id.Host {
	for key := range d.byHost.From(snapshotKey{of: uint64(h) + 1}) {
		return id.Host(key.of)
	}
	return 0
}

// seriesOf includes the snapshot itself.
func (d *diskSnapshots) seriesOf(s *model.DiskSnapshot) []*model.DiskSnapshot {
	return d.inSeries(s.VM, s.Series)
}

func (d *diskSnapshots) inSeries(v id.VM, first id.Snapshot) []*model.DiskSnapshot {
	return slices.DeleteFunc(d.ofVM(v), func(other *model.DiskSnapshot) bool { return other.Series != first })
}

// StoreSnapshot is the only writer of the snapshots and their indexes.
func (s *Txn) StoreSnapshot(diff model.Diff[model.DiskSnapshot]) {
	d := &s.snapshots
	if was := diff.Before; was != nil {
		d.all.Delete(s.gen, was.ID)
		d.listed.Delete(s.gen, listKey(was.Tenant, was.Name, was.ID))
		d.byVM.Delete(s.gen, snapshotKey{uint64(was.VM), was.Version, was.ID})
		d.byHost.Delete(s.gen, snapshotKey{uint64(was.Host), was.Version, was.ID})
		d.damaged.Delete(s.gen, snapshotKey{uint64(was.Damaged), was.Version, was.ID})
		s.countSnapshot(was, -1)
	}
	if now := diff.After; now != nil {
		d.all.Set(s.gen, now.ID, now)
		d.listed.Set(s.gen, listKey(now.Tenant, now.Name, now.ID), now)
		d.byVM.Add(s.gen, snapshotKey{uint64(now.VM), now.Version, now.ID})
		if now.Host != 0 || now.State == model.SnapshotDeleting {
			d.byHost.Add(s.gen, snapshotKey{uint64(now.Host), now.Version, now.ID})
		}
		if now.Damaged != 0 && now.State == model.SnapshotReady {
			d.damaged.Add(s.gen, snapshotKey{uint64(now.Damaged), now.Version, now.ID})
		}
		s.countSnapshot(now, +1)
	}
}

func (s *Txn) countSnapshot(of *model.DiskSnapshot, by int) {
	s.snapshots.inState[of.State] += by
	s.snapshots.stored += by * model.CountTrue(of.Stored != vm.Stored{})
	if of.State == model.SnapshotCreating && of.Parent != 0 {
		cow.Count(&s.snapshots.children, s.gen, of.Parent, by)
	}
	if of.State == model.SnapshotReady && of.ChargedMiB() > 0 {
		cow.Count(&s.snapshots.readyMiB, s.gen, of.VM, by*of.ChargedMiB())
	}
	if t := s.EditTenant(of.Tenant); t != nil {
		t.Usage.Snapshots += by
		t.Usage.SnapshotMiB += by * of.ChargedMiB()
	}
}

// SnapshotCount is how many snapshots of all tenants are in a state.
func (s *View) SnapshotCount(in model.SnapshotState) int { return s.snapshots.inState[in] }

// DiskSnapshots lists a tenant's by name, or those of them that keep accepts. It looks at no more than limit, so keep may leave a page short.
func (s *View) DiskSnapshots(owner id.Tenant, cursor string, limit int, keep func(*model.DiskSnapshot) bool) (p model.Page[*model.DiskSnapshot]) {
	for key, found := range s.snapshots.listed.From(owner.String() + cursor + "\x00") {
		if found.Tenant != owner {
			break
		}
		if limit == 0 {
			p.Next = cursor
			break
		}
		limit, cursor = limit-1, strings.TrimPrefix(key, owner.String())
		if keep == nil || keep(found) {
			p.Items = append(p.Items, found)
		}
	}
	return p
}

// DiskSnapshot returns one of a tenant's, or nil. A name stands for one that is being deleted only if no other has it.
func (s *View) DiskSnapshot(owner id.Tenant, ref model.SnapshotRef) (match *model.DiskSnapshot) {
	if found := s.snapshots.all.Get(ref.ID); found != nil && found.Tenant == owner {
		return found
	}
	for _, found := range s.snapshots.listed.From(listKey(owner, ref.Name, 0)) {
		if found.Tenant != owner || fold.Text(found.Name) != fold.Text(ref.Name) {
			break
		}
		if match == nil || found.State != model.SnapshotDeleting {
			match = found
		}
	}
	return match
}

// Capturing returns the snapshot that is being taken of a VM, or nil. That is always its newest.
func (s *View) Capturing(v id.VM) *model.DiskSnapshot {
	if s.snapshots.inState[model.SnapshotCreating] == 0 {
		return nil
	}
	if all := s.snapshots.ofVM(v); len(all) > 0 && all[len(all)-1].State == model.SnapshotCreating {
		return all[len(all)-1]
	}
	return nil
}

// CheckNotCapturing refuses what would change a VM's disk under its snapshot. A scheduled one gives way instead, since nobody can foresee it.
func (s *View) CheckNotCapturing(v *model.VM) *model.Error {
	if taken := s.Capturing(v.ID); taken != nil && !taken.Scheduled {
		return model.Refuse(model.CodeConflict, "vm", "snapshot %s of VM %s is being taken; try again once that has ended, or delete it", taken.Name, v.Name)
	}
	return nil
}

// FindSnapshot returns a snapshot of any tenant, or nil.
func (s *View) FindSnapshot(target id.Snapshot) *model.DiskSnapshot {
	return s.snapshots.all.Get(target)
}

// AllSnapshots lists them by id.
func (s *View) AllSnapshots() []*model.DiskSnapshot { return s.snapshots.all.Values() }

// SnapshotsByName lists them by tenant and name.
func (s *View) SnapshotsByName() []*model.DiskSnapshot { return s.snapshots.listed.Values() }

// SnapshotsOfVM lists a VM's, oldest first.
func (s *View) SnapshotsOfVM(v id.VM) []*model.DiskSnapshot { return s.snapshots.ofVM(v) }

// SnapshotsAt lists those on which a host has work to do, oldest first. With zero, it lists those that wait for a host.
func (s *View) SnapshotsAt(h id.Host) []*model.DiskSnapshot { return s.snapshots.at(h) }

// SnapshotWorkerAfter returns the next host by id that has such work, or zero.
func (s *View) SnapshotWorkerAfter(h id.Host) id.Host { return s.snapshots.workerAfter(h) }

// SeriesOf lists the snapshots of one's series, itself included.
func (s *View) SeriesOf(of *model.DiskSnapshot) []*model.DiskSnapshot {
	return s.snapshots.seriesOf(of)
}

// NoSnapshotIsStored reports whether none of the snapshots has ever been ready.
func (s *View) NoSnapshotIsStored() bool { return s.snapshots.stored == 0 }

// SnapshotReaders counts the disks that are still to be made of a snapshot.
func (s *View) SnapshotReaders(target id.Snapshot) int { return s.snapshotReaders.Get(target) }

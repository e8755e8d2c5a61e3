package state

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// SnapshotState is where a DiskSnapshot is in its life. The numbers are stored, and never change.
type SnapshotState uint8

// The states. Only one that is creating can become ready.
const (
	SnapshotCreating SnapshotState = 1
	SnapshotReady    SnapshotState = 2
	SnapshotFailed   SnapshotState = 3
	SnapshotDeleting SnapshotState = 4
)

func (s SnapshotState) String() string {
	return map[SnapshotState]string{SnapshotCreating: "creating", SnapshotReady: "ready", SnapshotFailed: "failed", SnapshotDeleting: "deleting"}[s]
}

// DiskSnapshot is a VM's disk at one instant, in the repository. A stored one is never written to.
type DiskSnapshot struct {
	ID      id.Snapshot   `cbor:"1,keyasint"`
	Tenant  id.Tenant     `cbor:"2,keyasint"`
	Name    string        `cbor:"3,keyasint"`
	State   SnapshotState `cbor:"4,keyasint"`
	Created Time          `cbor:"5,keyasint,omitempty"`
	// These are as its VM was when it was asked for. The groups, with those that it joined before the snapshot was whole, say which limited tokens may use it.
	VM      id.VM      `cbor:"6,keyasint"`
	VMName  string     `cbor:"7,keyasint"`
	Groups  []id.Group `cbor:"8,keyasint,omitempty"`
	Disk    id.Disk    `cbor:"9,keyasint"`
	SizeMiB int        `cbor:"10,keyasint"`
	// Series is the first snapshot of its series, and Parent the one whose objects it may share.
	Series id.Snapshot `cbor:"11,keyasint"`
	Parent id.Snapshot `cbor:"12,keyasint,omitempty"`
	// Epoch and Version are those at which it was asked for.
	Epoch   id.Epoch   `cbor:"13,keyasint"`
	Version id.Version `cbor:"14,keyasint"`
	// Stored is zero unless it has been ready.
	Stored vm.Stored `cbor:"15,keyasint,omitzero"`
	// Host takes it, or sweeps it. It is zero if there is nothing to do, or if no host can sweep.
	Host id.Host `cbor:"16,keyasint,omitempty"`
	// Problem is why it has failed, what is or may be wrong with its data, or what holds up its sweep.
	Problem string   `cbor:"17,keyasint,omitempty"`
	Signs   vm.Signs `cbor:"41,keyasint,omitempty"`
	// Suspect says that its series is damaged, or may be lost.
	Suspect bool `cbor:"18,keyasint,omitempty"`
	// Writing says that Host was told to take it, and is not known to have stopped. No other host's sweep would be the last word.
	Writing bool `cbor:"19,keyasint,omitempty"`
	// Damaged, unless zero, is the version at which a host found a part of it damaged, or could not read one.
	Damaged id.Version `cbor:"20,keyasint,omitempty"`
}

// Ref is for one that has been ready.
func (s *DiskSnapshot) Ref() vm.SnapshotRef {
	return vm.SnapshotRef{Series: vm.Series{Tenant: s.Tenant, First: s.Series}, Manifest: vm.Object{Writer: s.Version, Sum: s.Stored.Sum}}
}

// Trouble is its Problem, or what else its deletion waits for in vain.
func (s *DiskSnapshot) Trouble() string {
	if s.State == SnapshotDeleting && s.Host == 0 {
		return "no host reaches the snapshot repository"
	}
	return s.Problem
}

func (s *DiskSnapshot) String() string { return fmt.Sprintf("snapshot %s (%s)", s.Name, s.ID) }

// SnapshotRef names a snapshot as GroupRef names a group.
type SnapshotRef struct {
	ID   id.Snapshot `cbor:"1,keyasint,omitempty"`
	Name string      `cbor:"2,keyasint,omitempty"`
}

func (r SnapshotRef) check() *Error {
	if tooLong(r.Name) {
		return r.missing()
	}
	return nil
}

func (r SnapshotRef) missing() *Error { return missing("snapshot", "snapshot", r.ID, r.Name) }

// diskSnapshots holds them all. One that is being deleted may outlive its tenant.
type diskSnapshots struct {
	all    cow.Sorted[id.Snapshot, *DiskSnapshot]
	chores chores

	// The rest is indexes.
	listed  cow.Sorted[string, *DiskSnapshot] // by listKey
	byVM    cow.Set[snapshotKey]
	byHost  cow.Set[snapshotKey] // of those with work to be done
	damaged cow.Set[snapshotKey] // of those that are ready, by Damaged
	// children counts those that are being taken, by their Parent.
	children cow.Map[id.Snapshot, int]
	inState  [SnapshotDeleting + 1]int
	stored   int // how many have been ready
}

// listKey orders a tenant's snapshots by name. Only those that are being deleted share theirs.
func listKey(t id.Tenant, name string, s id.Snapshot) string {
	return t.String() + fold.Text(name) + " " + s.String()
}

// snapshotKey orders the snapshots of one VM, or of one host, by age.
type snapshotKey struct {
	of       uint64
	version  id.Version
	snapshot id.Snapshot
}

func (a snapshotKey) Before(b snapshotKey) bool {
	return cmp.Or(cmp.Compare(a.of, b.of), cmp.Compare(a.version, b.version)) < 0
}

func (d *diskSnapshots) under(index *cow.Set[snapshotKey], of uint64) (found []*DiskSnapshot) {
	for key := range index.From(snapshotKey{of: of}) {
		if key.of != of {
			break
		}
		found = append(found, d.all.Get(key.snapshot))
	}
	return found
}

func (d *diskSnapshots) ofVM(v id.VM) []*DiskSnapshot { return d.under(&d.byVM, uint64(v)) }

func (d *diskSnapshots) at(h id.Host) []*DiskSnapshot { return d.under(&d.byHost, uint64(h)) }

// workerAfter returns the next host, by id, that has work on a snapshot, or zero.
func (d *diskSnapshots) workerAfter(h id.Host) id.Host {
	for key := range d.byHost.From(snapshotKey{of: uint64(h) + 1}) {
		return id.Host(key.of)
	}
	return 0
}

// seriesOf includes the snapshot itself.
func (d *diskSnapshots) seriesOf(s *DiskSnapshot) []*DiskSnapshot {
	return d.inSeries(s.VM, s.Series)
}

func (d *diskSnapshots) inSeries(v id.VM, first id.Snapshot) []*DiskSnapshot {
	return slices.DeleteFunc(d.ofVM(v), func(other *DiskSnapshot) bool { return other.Series != first })
}

// storeSnapshot is the only writer of the snapshots and their indexes.
func (s *tenancy) storeSnapshot(diff Diff[DiskSnapshot]) {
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
		if now.Host != 0 || now.State == SnapshotDeleting {
			d.byHost.Add(s.gen, snapshotKey{uint64(now.Host), now.Version, now.ID})
		}
		if now.Damaged != 0 && now.State == SnapshotReady {
			d.damaged.Add(s.gen, snapshotKey{uint64(now.Damaged), now.Version, now.ID})
		}
		s.countSnapshot(now, +1)
	}
}

func (s *tenancy) countSnapshot(of *DiskSnapshot, by int) {
	s.snapshots.inState[of.State] += by
	s.snapshots.stored += by * set(of.Stored != vm.Stored{})
	if of.State == SnapshotCreating && of.Parent != 0 {
		cow.Count(&s.snapshots.children, s.gen, of.Parent, by)
	}
	if t := s.editTenant(of.Tenant); t != nil {
		t.Usage.Snapshots += by
		t.Usage.SnapshotMiB += by * of.chargedMiB()
	}
}

// chargedMiB is its whole disk while it is being taken, and then its data, shared or not. So no deletion raises the charge for another.
func (s *DiskSnapshot) chargedMiB() int {
	if s.State == SnapshotCreating {
		return s.SizeMiB
	}
	return min(s.SizeMiB, int((s.Stored.Bytes+1<<20-1)>>20))
}

// SnapshotCount is how many snapshots of all tenants are in a state.
func (s *tenancy) SnapshotCount(in SnapshotState) int { return s.snapshots.inState[in] }

// DiskSnapshots lists a tenant's by name, or those of them that keep accepts. It looks at no more than limit, so keep may leave a page short.
func (s *tenancy) DiskSnapshots(owner id.Tenant, cursor string, limit int, keep func(*DiskSnapshot) bool) (p Page[*DiskSnapshot]) {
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
func (s *tenancy) DiskSnapshot(owner id.Tenant, ref SnapshotRef) (match *DiskSnapshot) {
	if found := s.snapshots.all.Get(ref.ID); found != nil && found.Tenant == owner {
		return found
	}
	for _, found := range s.snapshots.listed.From(listKey(owner, ref.Name, 0)) {
		if found.Tenant != owner || fold.Text(found.Name) != fold.Text(ref.Name) {
			break
		}
		if match == nil || found.State != SnapshotDeleting {
			match = found
		}
	}
	return match
}

// capturing returns the snapshot that is being taken of a VM, or nil. That is always its newest.
func (s *tenancy) capturing(v id.VM) *DiskSnapshot {
	if s.snapshots.inState[SnapshotCreating] == 0 {
		return nil
	}
	if all := s.snapshots.ofVM(v); len(all) > 0 && all[len(all)-1].State == SnapshotCreating {
		return all[len(all)-1]
	}
	return nil
}

// checkNotCapturing refuses what would change a VM's disk under its snapshot.
func (s *tenancy) checkNotCapturing(v *VM) *Error {
	if taken := s.capturing(v.ID); taken != nil {
		return refuse(CodeConflict, "vm", "snapshot %s of VM %s is being taken; try again once that has ended, or delete it", taken.Name, v.Name)
	}
	return nil
}

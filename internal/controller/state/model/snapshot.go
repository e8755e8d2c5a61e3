package model

import (
	"cmp"
	"fmt"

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
	// MaybeLost says that the repository is likely to lack it. Its Problem says why.
	MaybeLost bool `cbor:"1341,keyasint,omitempty"`
	// Presence is what hosts have found of a ready one since the repository's address last changed, or the cluster was restored.
	Presence SnapshotPresence `cbor:"1400,keyasint,omitempty"`
	// Scheduled says that its VM's Schedule has taken it, and so may prune it.
	Scheduled bool `cbor:"1340,keyasint,omitempty"`
}

// SnapshotPresence says whether the repository has a snapshot. The numbers are stored, and never change.
type SnapshotPresence uint8

const (
	SnapshotPresent SnapshotPresence = iota
	SnapshotSought
	SnapshotLacking
	// SnapshotUnchecked is one that a restored backup lists. It counts as present until a host has looked, since that takes long in a large cluster.
	SnapshotUnchecked
)

// IsSound reports whether it is whole, as far as anyone knows.
func (s *DiskSnapshot) IsSound() bool { return s.State == SnapshotReady && s.Trouble() == "" }

// IsUsable is IsSound, but for doubts. That a part could not be read is only a doubt, since the repository may have been busy.
func (s *DiskSnapshot) IsUsable() bool {
	return s.State == SnapshotReady && (s.Damaged == 0 || s.Signs == vm.SnapshotUnread)
}

// IsLikelyThere is IsUsable, with no cause to think that the repository lacks it.
func (s *DiskSnapshot) IsLikelyThere() bool {
	return s.IsUsable() && !s.MaybeLost && (s.Presence == SnapshotPresent || s.Presence == SnapshotUnchecked)
}

// Ref is for one that has been ready.
func (s *DiskSnapshot) Ref() vm.SnapshotRef {
	return vm.SnapshotRef{Series: vm.Series{Tenant: s.Tenant, First: s.Series}, Manifest: vm.Object{Writer: s.Version, Sum: s.Stored.Sum}}
}

// Trouble is its Problem, or else the doubt that it is in the repository, or what its deletion waits for in vain.
func (s *DiskSnapshot) Trouble() string {
	switch {
	case s.State == SnapshotDeleting && s.Host == 0:
		return "no host reaches the snapshot repository"
	case s.State != SnapshotReady:
	case s.Presence == SnapshotLacking:
		return "the snapshot repository has been moved, and its new place lacks it"
	case s.Presence == SnapshotSought && s.Problem == "":
		return "the snapshot repository has been moved, and no host has looked for it there yet"
	}
	return s.Problem
}

func (s *DiskSnapshot) String() string { return fmt.Sprintf("snapshot %s (%s)", s.Name, s.ID) }

// SnapshotRef names a snapshot as GroupRef names a group.
type SnapshotRef struct {
	ID   id.Snapshot `cbor:"1,keyasint,omitempty"`
	Name string      `cbor:"2,keyasint,omitempty"`
}

func (r SnapshotRef) Check() *Error {
	if TooLong(r.Name) {
		return r.Missing()
	}
	return nil
}

func (r SnapshotRef) Missing() *Error { return Missing("snapshot", "snapshot", r.ID, r.Name) }

// ChargedMiB is its whole disk while it is being taken, and then its data, shared or not. So no deletion raises the charge for another.
func (s *DiskSnapshot) ChargedMiB() int {
	if s.State == SnapshotCreating {
		return s.SizeMiB
	}
	return min(s.SizeMiB, int((s.Stored.Bytes+1<<20-1)>>20))
}

// MaxSnapshotsPerVM bounds a series, and so the memory of its sweep.
const MaxSnapshotsPerVM = 200

// The default quotas. Every controller holds each snapshot's record in memory.
const (
	defaultSnapshots   = 1000
	defaultSnapshotMiB = defaultDiskMiB
)

// SnapshotLimit is how many snapshots the tenant may have.
func (q Quotas) SnapshotLimit() int { return *cmp.Or(q.Snapshots, new(defaultSnapshots)) }

// SnapshotMiBLimit is the most that the tenant's Usage.SnapshotMiB may be.
func (q Quotas) SnapshotMiBLimit() int { return *cmp.Or(q.SnapshotMiB, new(defaultSnapshotMiB)) }

// Job is what its Host has to do.
func (s *DiskSnapshot) Job() vm.SnapshotJob {
	tasks := [...]vm.SnapshotTask{SnapshotCreating: vm.TakeSnapshot, SnapshotFailed: vm.SweepFailed, SnapshotDeleting: vm.SweepDeleted}
	return vm.SnapshotJob{ID: s.ID, Task: tasks[s.State]}
}

// ReadsSnapshot reports whether the disk is still to be made of one.
func (d *Disk) ReadsSnapshot() bool {
	return d != nil && d.Snapshot != 0 && (d.State == vm.DiskNew || d.State == vm.DiskClaimed || d.State == vm.DiskStaged)
}

// SnapshotReport is what a host says of one of its orders.
type SnapshotReport struct {
	Host   id.Host           `cbor:"1,keyasint"`
	Status vm.SnapshotStatus `cbor:"2,keyasint"`
}

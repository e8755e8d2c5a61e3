package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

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

// CreateSnapshot has a VM's host take one. It also deletes those of the VM that have failed.
type CreateSnapshot struct {
	Tenant id.Tenant `cbor:"1,keyasint"`
	VM     VMRef     `cbor:"2,keyasint"`
	// Name defaults to the VM's, with the time.
	Name string `cbor:"3,keyasint,omitempty"`
}

func (c *CreateSnapshot) check() *Error {
	if strings.TrimSpace(c.Name) == "" {
		return c.VM.check()
	}
	return cmp.Or(c.VM.check(), refusal(cleanName(c.Name, id.ParseSnapshot)))
}

func (w *write) createSnapshot(c *CreateSnapshot) *Error {
	t, v := w.tenants.Get(c.Tenant), w.VM(c.Tenant, c.VM)
	switch {
	case t == nil || !w.actor.reaches(c.Tenant):
		return noTenant(c.Tenant)
	case t.isBeingDeleted():
		return beingDeleted(t.Name)
	case v == nil:
		return missing("vm", "VM", c.VM.ID, c.VM.Name)
	case !w.actor.Handles(v):
		return refuse(CodeForbidden, "vm", "this token is limited to some groups, and VM %s is not in those alone", v.Name)
	}
	if err := cmp.Or(c.check(), w.checkCapturable(v)); err != nil {
		return err
	}
	s := w.newSnapshot(v, strings.TrimSpace(c.Name))
	failed := slices.DeleteFunc(w.snapshots.ofVM(v.ID), func(s *DiskSnapshot) bool { return s.State != SnapshotFailed })
	if other := w.DiskSnapshot(t.ID, SnapshotRef{Name: s.Name}); other != nil && other.State != SnapshotDeleting && !slices.Contains(failed, other) {
		return refuse(CodeNameTaken, "name", "there is a snapshot called %s already", other.Name)
	}
	if err := w.checkSnapshotQuotas(t, v, len(failed)); err != nil {
		return err
	}
	w.tell(t.ID, fmt.Sprintf("take %s of VM %s (%s)", s, v.Name, v.ID), v.ID)
	for _, earlier := range failed {
		w.retireSnapshot(earlier)
		w.tell(t.ID, fmt.Sprintf("delete the failed %s", earlier), v.ID)
	}
	w.putSnapshot(s)
	w.result.Snapshot = s.ID
	return nil
}

func (s *State) checkCapturable(v *VM) *Error {
	switch d := s.Disk(v.Disk); {
	case d == nil:
		return noDisk(v)
	case s.repository.Version == 0:
		return refuse(CodeConflict, "", "this cloud has no place for snapshots yet: the operator names one with `palisade snapshot-repository set`")
	case !s.repository.Marked:
		return refuse(CodeConflict, "", "no host has reached the snapshot repository yet: `palisade status` tells the operator why")
	case s.repository.seemsLocal():
		return refuse(CodeConflict, "", "the hosts do not share the folder for snapshots: the operator must mount it on all, and name it again")
	case v.NextDisk != 0:
		return inTransfer(v)
	case d.State != vm.DiskReady:
		return refuse(CodeConflict, "vm", "the disk of VM %s has yet to be made, so it holds nothing", v.Name)
	case !s.hosts.Get(v.Host).takesSnapshotWork():
		return refuse(CodeConflict, "vm", "the host of VM %s is down or lacks its store", v.Name)
	}
	return cmp.Or(s.checkNotLeft(v), s.checkNotCapturing(v))
}

// checkSnapshotQuotas does not count the failed snapshots that the new one replaces.
func (s *State) checkSnapshotQuotas(t *tenant, v *VM, replaced int) *Error {
	const advice = "delete some, or ask the operator for more"
	switch {
	case len(s.snapshots.ofVM(v.ID))-replaced >= MaxSnapshotsPerVM:
		return refuse(CodeQuota, "", "VM %s has %d snapshots, which is the limit; delete some", v.Name, MaxSnapshotsPerVM)
	case t.Usage.Snapshots-replaced >= t.Quotas.SnapshotLimit():
		return refuse(CodeQuota, "", "tenant %s has %d snapshots, and the quota is %d; %s", t.Name, t.Usage.Snapshots, t.Quotas.SnapshotLimit(), advice)
	case t.Usage.SnapshotMiB+v.DiskMiB > t.Quotas.SnapshotMiBLimit():
		return refuse(CodeQuota, "", "tenant %s has %d MiB of snapshots, this one may take %d MiB, and the quota is %d; %s",
			t.Name, t.Usage.SnapshotMiB, v.DiskMiB, t.Quotas.SnapshotMiBLimit(), advice)
	}
	return nil
}

func (w *write) newSnapshot(v *VM, name string) *DiskSnapshot {
	s := &DiskSnapshot{
		Tenant: v.Tenant, Name: name, State: SnapshotCreating, Created: w.at, Epoch: w.ledger.Epoch(), Version: w.version,
		VM: v.ID, VMName: v.Name, Groups: v.Groups, Disk: v.Disk, SizeMiB: v.DiskMiB, Host: v.Host, Writing: true,
	}
	for random := w.random(); s.ID == 0 || w.snapshots.all.Get(s.ID) != nil; random = mix(random) {
		s.ID = id.Snapshot(random | 1)
	}
	if name == "" {
		stamp := w.Calendar().Until(w.at).Time().Format("-20060102-150405")
		s.Name = cut(v.Name, MaxNameLength-len(stamp)) + stamp
	}
	if name == "" && w.DiskSnapshot(v.Tenant, SnapshotRef{Name: s.Name}) != nil {
		s.Name = s.ID.String()
	}
	s.Series = s.ID
	if parent := w.parentFor(v); parent != nil {
		s.Series, s.Parent = parent.Series, parent.ID
	}
	return s
}

// parentFor returns the VM's newest snapshot that is ready, unless its series must end. A series ends once damage is found in it, since
// that can hold up its sweeps. It also ends with a restore of the cluster, since a host may still be sweeping it by an order that the log has lost.
func (s *State) parentFor(v *VM) *DiskSnapshot {
	for _, newest := range slices.Backward(s.snapshots.ofVM(v.ID)) {
		if newest.State != SnapshotReady {
			continue
		}
		if newest.Epoch != s.ledger.Epoch() || newest.Suspect {
			return nil
		}
		return newest
	}
	return nil
}

// DeleteSnapshot has a snapshot's data deleted, but for what others need. It calls off one that is being taken.
type DeleteSnapshot struct {
	Tenant   id.Tenant   `cbor:"1,keyasint"`
	Snapshot SnapshotRef `cbor:"2,keyasint"`
}

func (w *write) deleteSnapshot(c *DeleteSnapshot) *Error {
	if w.tenants.Get(c.Tenant) == nil || !w.actor.reaches(c.Tenant) {
		return noTenant(c.Tenant)
	}
	s, err := w.snapshotFor(w.actor.Scope, c.Tenant, c.Snapshot)
	if err != nil {
		return err
	}
	if n := w.snapshotReaders.Get(s.ID); n > 0 {
		return refuse(CodeInUse, "snapshot", "%d VMs have yet to get their disks from snapshot %s; start any that are stopped, and wait for that, or delete them", n, s.Name)
	}
	w.result.Snapshot = s.ID
	if s.State != SnapshotDeleting {
		w.retireSnapshot(s)
		w.followSeries(s)
		w.tell(s.Tenant, fmt.Sprintf("delete %s", s), s.VM)
	}
	return nil
}

// liveSnapshots lists those of a tenant that are not being deleted.
func (s *tenancy) liveSnapshots(t id.Tenant) []*DiskSnapshot {
	return s.DiskSnapshots(t, "", math.MaxInt, func(s *DiskSnapshot) bool { return s.State != SnapshotDeleting }).Items
}

// deleteSnapshotsOf is for a tenant that is deleted.
func (w *write) deleteSnapshotsOf(t id.Tenant) {
	var deleted []id.Snapshot
	for _, s := range w.DiskSnapshots(t, "", math.MaxInt, nil).Items {
		if s.State == SnapshotDeleting {
			w.putSnapshot(s) // Its sweep may have waited for one of the others.
			continue
		}
		w.retireSnapshot(s)
		deleted = append(deleted, s.ID)
	}
	if deleted != nil {
		w.tell(t, "delete its snapshots: "+joined(deleted))
	}
}

// tell adds to the command's entry in a trail, which it makes if there is none.
func (w *write) tell(t id.Tenant, what string, concerns ...id.VM) {
	var entry *Record
	if i := slices.IndexFunc(w.result.Records, func(r Record) bool { return r.Tenant == t && r.IsEntry() }); i < 0 {
		entry = w.record(t, what)
	} else {
		entry = &w.result.Records[i]
		entry.What = strings.TrimPrefix(entry.What+"; "+what, "; ")
	}
	entry.Concerns = append(entry.Concerns, concerns...)
}

package store

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func NoRepository() *model.Error {
	return model.Refuse(model.CodeConflict, "", "this cloud has no place for snapshots yet: the operator names one with `palisade snapshot-repository set`")
}

func (s *View) CheckCapturable(v *model.VM) *model.Error {
	switch d := s.Disk(v.Disk); {
	case d == nil:
		return NoDisk(v)
	case s.settings.Repository.Version == 0:
		return NoRepository()
	case !s.settings.Repository.Marked:
		return model.Refuse(model.CodeConflict, "", "no host has reached the snapshot repository yet: `palisade status` tells the operator why")
	case s.settings.Repository.SeemsLocal():
		return model.Refuse(model.CodeConflict, "", "the hosts do not share the folder for snapshots: the operator must mount it on all, and name it again")
	case v.IsLeavingDisk():
		return InTransfer(v)
	case d.State != vm.DiskReady:
		return model.Refuse(model.CodeConflict, "vm", "the disk of VM %s has yet to be made, so it holds nothing", v.Name)
	case !s.hosts.Get(v.Host).TakesSnapshotWork():
		return model.Refuse(model.CodeConflict, "vm", "the host of VM %s is down or lacks its store", v.Name)
	}
	return cmp.Or(s.checkNotLeft(v), s.CheckNotCapturing(v))
}

// CheckSnapshotQuotas does not count the failed snapshots that the new one replaces.
func (s *View) CheckSnapshotQuotas(t *TenantEntry, v *model.VM, replaced int) *model.Error {
	const advice = "delete some, or ask the operator for more"
	switch {
	case len(s.snapshots.ofVM(v.ID))-replaced >= model.MaxSnapshotsPerVM:
		return model.Refuse(model.CodeQuota, "", "VM %s has %d snapshots, which is the limit; delete some", v.Name, model.MaxSnapshotsPerVM)
	case t.Usage.Snapshots-replaced >= t.Quotas.SnapshotLimit():
		return model.Refuse(model.CodeQuota, "", "tenant %s has %d snapshots, and the quota is %d; %s", t.Name, t.Usage.Snapshots, t.Quotas.SnapshotLimit(), advice)
	case t.Usage.SnapshotMiB+v.DiskMiB > t.Quotas.SnapshotMiBLimit():
		return model.Refuse(model.CodeQuota, "", "tenant %s has %d MiB of snapshots, this one may take %d MiB, and the quota is %d; %s",
			t.Name, t.Usage.SnapshotMiB, v.DiskMiB, t.Quotas.SnapshotMiBLimit(), advice)
	}
	return nil
}

// ParentFor returns the VM's newest snapshot that is ready, unless its series must end. A series ends once damage is found in it, since
// that can hold up its sweeps. It also ends with a restore of the cluster, since a host may still be sweeping it by an order that the log has lost.
func (s *View) ParentFor(v *model.VM) *model.DiskSnapshot {
	for _, newest := range slices.Backward(s.snapshots.ofVM(v.ID)) {
		if newest.State != model.SnapshotReady {
			continue
		}
		if newest.Epoch != s.ledger.Epoch() || newest.Suspect {
			return nil
		}
		return newest
	}
	return nil
}

// LiveSnapshots lists those of a tenant that are not being deleted.
func (s *View) LiveSnapshots(t id.Tenant) []*model.DiskSnapshot {
	return s.DiskSnapshots(t, "", math.MaxInt, func(s *model.DiskSnapshot) bool { return s.State != model.SnapshotDeleting }).Items
}

// NewlyDamaged returns up to so many of the snapshots in which damage has been found since the operator last named the repository.
func (s *View) NewlyDamaged(limit int) []*model.DiskSnapshot {
	return s.DamagedSince(s.settings.Repository.Version, limit)
}

func (s *View) DamagedSince(v id.Version, limit int) (found []*model.DiskSnapshot) {
	for key := range s.snapshots.damaged.From(snapshotKey{of: uint64(v)}) {
		if len(found) == limit {
			break
		}
		found = append(found, s.snapshots.all.Get(key.snapshot))
	}
	return found
}

// ExplainSweep returns the Problem that a sweep's failure gives its snapshot.
func (s *View) ExplainSweep(of *model.DiskSnapshot, status vm.SnapshotStatus) (problem string, damaged *model.DiskSnapshot) {
	writer := status.Blamed
	if writer == 0 {
		return model.Shorten(status.Failure, model.MaxReasonLength), nil
	}
	for _, other := range s.snapshots.seriesOf(of) {
		if other.Version == writer && s.isKept(other) {
			return fmt.Sprintf("%s is damaged or gone, so the data that they may share is kept until that one is deleted too", other), other
		}
	}
	return of.Problem, nil // That one has been deleted since the sweep began, so the next attempt will not look for it.
}

// A token that is limited to groups reaches a snapshot's data only if it could have read that from the snapshot's VM.

// SnapshotFor returns one of a tenant's snapshots, if a token may use it.
func (s *View) SnapshotFor(scope model.Scope, owner id.Tenant, ref model.SnapshotRef) (*model.DiskSnapshot, *model.Error) {
	switch found := s.DiskSnapshot(owner, ref); {
	case found == nil:
		return nil, ref.Missing()
	case !scope.Handles(&model.VM{Groups: found.Groups}):
		return nil, model.Refuse(model.CodeForbidden, "snapshot", "this token is limited to some groups, and the VM of snapshot %s was not in those alone", found.Name)
	default:
		return found, nil
	}
}

package store

import (
	"cmp"
	"fmt"
	"sort"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func NoDisk(v *model.VM) *model.Error {
	return model.Refuse(model.CodeInvalid, "vm", "VM %s has no image, and so no disk", v.Name)
}

func InTransfer(v *model.VM) *model.Error {
	return model.Refuse(model.CodeConflict, "vm", "the disk of VM %s is being moved, imported or restored; try again once that has ended", v.Name)
}

func (h *HostEntry) HasRoomFor(sizeMiB int, base model.BaseFile) bool {
	return h.ReservedMiB+h.RoomFor(sizeMiB, base) <= h.OfferedMiB()
}

// LargestImport is the size of the largest disk that a VM could be given now. byQuota says whether its tenant's quota sets that, or its host's room.
func (s *View) LargestImport(v *model.VM) (sizeMiB int, byQuota bool) {
	h, quota := s.hosts.Get(v.Host), s.diskQuotaFor(v)
	sizeMiB = sort.Search(quota, func(n int) bool { return !h.HasRoomFor(n+1, model.BaseFile{}) })
	return sizeMiB, sizeMiB == quota
}

func (s *View) diskQuotaFor(v *model.VM) (sizeMiB int) {
	t := s.tenants.Get(v.Tenant)
	return min(MaxDiskMiB, v.DiskMiB+max(0, t.Quotas.DiskLimit()-t.Usage.DiskMiB))
}

func (s *View) CheckDiskQuota(v *model.VM, sizeMiB int) *model.Error {
	if limit := s.diskQuotaFor(v); sizeMiB > limit {
		return model.Refuse(model.CodeQuota, "", "the disk has %d MiB, and the tenant's quota leaves %d MiB for VM %s", sizeMiB, limit, v.Name)
	}
	return nil
}

// KeptDisk returns a disk that no VM has, if its host can be asked for it.
func (s *View) KeptDisk(target id.Disk) (*model.Disk, *model.Error) {
	switch d := s.Disk(target); {
	case d == nil:
		return nil, NoSuchDisk(target)
	case d.State != vm.DiskKept:
		return nil, model.Refuse(model.CodeConflict, "disk", "disk %s is not a kept one: it belongs to VM %s, or is being deleted", d.ID, d.VMName)
	case !s.hosts.Get(d.Host).ReachesStore():
		return nil, model.Refuse(model.CodeConflict, "disk", "the host of disk %s is down or lacks its store", d.ID)
	default:
		return d, nil
	}
}

// Exportable returns a VM's disk, unless it is plain that an export would fail. Its host alone can tell that no guest is using it.
func (s *View) Exportable(v *model.VM) (*model.Disk, *model.Error) {
	switch d := s.Disk(v.Disk); {
	case d == nil:
		return nil, NoDisk(v)
	case v.NextDisk != 0 && v.Transfer.To == 0:
		return nil, InTransfer(v)
	case !v.IsOff():
		return nil, NotOff(v, "exported")
	case !d.MayHoldData():
		return nil, model.Refuse(model.CodeConflict, "vm", "VM %s has not been started since it was created or its disk was reset, so that disk holds nothing", v.Name)
	default:
		return d, s.checkNotLeft(v)
	}
}

// HasOrigin reports whether a new disk can be made for a VM that has one.
func (s *View) HasOrigin(v *model.VM) bool {
	origin := s.snapshots.all.Get(v.Snapshot)
	return v.Snapshot == 0 || v.Recovering != 0 || origin != nil && origin.State == model.SnapshotReady
}

// UnnamedDisk stands in a draft for the id that a staged disk gets when it is stored. Real ids are odd.
const UnnamedDisk id.Disk = 2

// MaxDiskMiB is the size of the largest disk that a host takes.
const MaxDiskMiB = 2 << 20

// DiskGrows reports whether a running guest has yet to see the size that its disk is to have.
func (s *View) DiskGrows(v *model.VM) bool {
	d := s.Disk(v.Disk)
	return d != nil && v.Reported == vm.Running && d.SeenMiB != 0 && d.SeenMiB < v.DiskMiB
}

// GrowthTrouble says why a running guest's disk does not grow, if its host has given a cause.
func (s *View) GrowthTrouble(v *model.VM) string {
	if !s.DiskGrows(v) {
		return ""
	}
	d := s.Disk(v.Disk)
	cause := cmp.Or(d.Fault, d.GrowthFault)
	if s.hosts.Get(v.Host).Store.Lost {
		cause = "its host lacks its store"
	}
	if cause == "" {
		return ""
	}
	return fmt.Sprintf("its disk still has %d of %d MiB, and its host keeps trying to grow it: %s", d.SeenMiB, v.DiskMiB, cause)
}

// DiskChange reads the records as the change has left them. It is nil if there is nothing to say.
func (s *View) DiskChange(was, now *model.VM) *model.DiskChange {
	var c model.DiskChange
	if old := s.Disk(was.Disk); old != nil && old.Discarded {
		c.Erased, c.Kept = old.ID, old.State == vm.DiskKept
	}
	if was.DiskMiB != now.DiskMiB {
		c.FromMiB, c.ToMiB = was.DiskMiB, now.DiskMiB
	}
	if c == (model.DiskChange{}) {
		return nil
	}
	return &c
}

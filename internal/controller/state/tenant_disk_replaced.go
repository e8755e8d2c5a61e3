package state

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A disk is deleted for its successor only if that is proved whole. Checksums prove a copy or a snapshot, and most uploads have a form
// that no bare layer has. Of any other, only the VM's owner can tell. So the old disk is then kept, and stays the tenant's: it counts
// against the quota, its VM can have it back, and it is deleted with its VM at the latest.

type keptDisk struct {
	tenant id.Tenant
	vm     id.VM
	disk   id.Disk
}

func (a keptDisk) Before(b keptDisk) bool {
	return cmp.Or(cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.vm, b.vm), cmp.Compare(a.disk, b.disk)) < 0
}

// indexKept follows storeDisk. A state that is being loaded has no tenants yet.
func (s *State) indexKept(diff Diff[Disk]) {
	growthMiB := 0
	if was := diff.Before; was != nil && was.State == vm.DiskKept {
		s.keptOf.Delete(s.gen, keptDisk{was.Tenant, was.VM, was.ID})
		growthMiB -= was.SizeMiB * set(was.Replaced)
	}
	if now := diff.After; now != nil && now.State == vm.DiskKept {
		s.keptOf.Add(s.gen, keptDisk{now.Tenant, now.VM, now.ID})
		growthMiB += now.SizeMiB * set(now.Replaced)
	}
	if t := diff.either().Tenant; growthMiB != 0 && s.tenants.Get(t) != nil {
		s.editTenant(t).Usage.DiskMiB += growthMiB
	}
}

// KeptOf returns the kept disks that were last for a VM, as far as their records say.
func (s *fleet) KeptOf(t id.Tenant, v id.VM) (disks []*Disk) {
	for key := range s.keptOf.From(keptDisk{tenant: t, vm: v}) {
		if key.tenant != t || key.vm != v {
			break
		}
		disks = append(disks, s.Disk(key.disk))
	}
	return disks
}

func (s *fleet) replacedMiB(t id.Tenant) (sum int) {
	for key := range s.keptOf.From(keptDisk{tenant: t}) {
		if key.tenant != t {
			break
		}
		if d := s.Disk(key.disk); d.Replaced {
			sum += d.SizeMiB
		}
	}
	return sum
}

// checkMayKeep lets replaced disks take a tenant past its quota by one disk at most. A tenant that has used all of its quota can thus still import.
func (s *State) checkMayKeep(v *VM, unproved bool) *Error {
	if t := s.tenants.Get(v.Tenant); unproved && s.Disk(v.Disk).mayHoldData() && t.Usage.DiskMiB > t.Quotas.DiskLimit() && s.replacedMiB(t.ID) > 0 {
		return refuse(CodeQuota, "", "the disk of VM %s would be kept, and those that earlier imports replaced have used up the tenant's quota; delete them first", v.Name)
	}
	return nil
}

// keepIfUnproved spares a disk that has just been retired for its successor.
func (w *write) keepIfUnproved(old, successor *Disk) {
	if successor != nil && successor.Unproved && old.mayHoldData() {
		kept := old.retired(false)
		kept.State, kept.Replaced = vm.DiskKept, true
		w.putDisk(kept)
	}
}

func (w *write) deleteReplacedOf(v *VM) {
	for _, d := range w.KeptOf(v.Tenant, v.ID) {
		if d.Replaced {
			w.retireDisk(d, false)
		}
	}
}

func (w *write) deleteReplaced(t id.Tenant, target id.Disk) *Error {
	d := w.Disk(target)
	switch {
	case w.tenants.Get(t) == nil || !w.actor.reaches(t):
		return noTenant(t)
	case d == nil || d.Tenant != t || d.Stray || d.State == vm.DiskKept && !d.Replaced:
		return noSuchDisk(target)
	case d.State == vm.DiskDeleting:
		return nil
	case !w.actor.Handles(w.FindVM(d.VM)):
		return refuse(CodeForbidden, "disk", "this token is limited to some groups, and the VM of disk %s is in another", d.ID)
	case !d.Replaced:
		return belongsToVM(d)
	}
	w.retireDisk(d, false)
	w.tell(t, fmt.Sprintf("delete disk %s, which VM %s had before an import", d.ID, w.FindVM(d.VM).Name), d.VM)
	return nil
}

func belongsToVM(d *Disk) *Error {
	return refuse(CodeInUse, "disk", "disk %s belongs to VM %s; delete that VM, or reset its disk", d.ID, d.VMName)
}

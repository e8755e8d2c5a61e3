package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A disk is deleted for its successor only if that is proved whole. Checksums prove a copy or a snapshot, and most uploads have a form
// that no bare layer has. Of any other, only the VM's owner can tell. So the old disk is then kept, and stays the tenant's: it counts
// against the quota, its VM can have it back, and it is deleted with its VM at the latest.

type leftDisk struct {
	tenant id.Tenant
	vm     id.VM
	disk   id.Disk
}

func (a leftDisk) Before(b leftDisk) bool {
	return cmp.Or(cmp.Compare(a.tenant, b.tenant), cmp.Compare(a.vm, b.vm), cmp.Compare(a.disk, b.disk)) < 0
}

// indexLeft follows storeDisk. A state that is being loaded has no tenants yet.
func (s *State) indexLeft(diff Diff[Disk]) {
	growthMiB := 0
	if was := diff.Before; was != nil && was.isLeft() {
		s.left.Delete(s.gen, leftDisk{was.Tenant, was.VM, was.ID})
		growthMiB -= was.SizeMiB * set(was.Replaced)
	}
	if now := diff.After; now != nil && now.isLeft() {
		s.left.Add(s.gen, leftDisk{now.Tenant, now.VM, now.ID})
		growthMiB += now.SizeMiB * set(now.Replaced)
	}
	if t := diff.either().Tenant; growthMiB != 0 && s.tenants.Get(t) != nil {
		s.editTenant(t).Usage.DiskMiB += growthMiB
	}
}

// KeptOf returns the kept disks that were last for a VM, as far as their records say.
func (s *fleet) KeptOf(t id.Tenant, v id.VM) []*Disk {
	return slices.DeleteFunc(s.leftBy(t, v), func(d *Disk) bool { return d.State != vm.DiskKept })
}

// leftBy is KeptOf, with the disks that are still to be deleted.
func (s *fleet) leftBy(t id.Tenant, v id.VM) (disks []*Disk) {
	for key := range s.left.From(leftDisk{tenant: t, vm: v}) {
		if key.tenant != t || key.vm != v {
			break
		}
		disks = append(disks, s.Disk(key.disk))
	}
	return disks
}

// leftByTenant is leftBy for all of a tenant's VMs, those that are deleted included.
func (s *fleet) leftByTenant(t id.Tenant) (disks []*Disk) {
	for key := range s.left.From(leftDisk{tenant: t}) {
		if key.tenant != t {
			break
		}
		disks = append(disks, s.Disk(key.disk))
	}
	return disks
}

// KeptWithoutVM returns a tenant's kept disks whose VMs it no longer has.
func (s *State) KeptWithoutVM(t id.Tenant) []*Disk {
	return slices.DeleteFunc(s.leftByTenant(t), func(d *Disk) bool { return d.State != vm.DiskKept || s.VM(t, VMRef{ID: d.VM}) != nil })
}

// Outlasting returns the disks that a tenant's deletion does not erase, or not yet.
func (s *State) Outlasting(t id.Tenant) []*Disk {
	return slices.DeleteFunc(s.leftByTenant(t), func(d *Disk) bool { return d.Replaced || s.WhyKept(d) == "" })
}

// WhyKept says why a disk that no VM has is still there, and is empty for any other.
func (s *State) WhyKept(d *Disk) string {
	const stays = ", so it stays until an operator deletes it"
	switch {
	case d.State == vm.DiskDeleting && !s.hosts.Get(d.Host).reachesStore():
		return "its host is down or lacks its store, and deletes it once it is back"
	case d.State != vm.DiskKept:
		return ""
	case d.Replaced:
		return "an import has replaced it, and it stays until it or its VM is deleted"
	case d.Stray:
		return "its host has found it, and the cluster cannot prove whose it is" + stays
	}
	return "its VM went on without it, and it may be the only copy of that data" + stays
}

func (s *fleet) replacedMiB(t id.Tenant) (sum int) {
	for _, d := range s.leftByTenant(t) {
		sum += d.SizeMiB * set(d.Replaced)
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
	case d == nil || d.Tenant != t:
		return noSuchDisk(target)
	case d.State == vm.DiskKept && !d.Replaced:
		return refuse(CodeForbidden, "disk", "only an operator can delete disk %s: %s", d.ID, w.WhyKept(d))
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

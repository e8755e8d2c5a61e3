package store

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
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

// indexLeft follows StoreDisk. A state that is being loaded has no tenants yet.
func (s *Txn) indexLeft(diff model.Diff[model.Disk]) {
	growthMiB := 0
	if was := diff.Before; was != nil && was.IsLeft() {
		s.left.Delete(s.gen, leftDisk{was.Tenant, was.VM, was.ID})
		growthMiB -= was.SizeMiB * model.CountTrue(was.Replaced)
	}
	if now := diff.After; now != nil && now.IsLeft() {
		s.left.Add(s.gen, leftDisk{now.Tenant, now.VM, now.ID})
		growthMiB += now.SizeMiB * model.CountTrue(now.Replaced)
	}
	if t := diff.Either().Tenant; growthMiB != 0 && s.tenants.Get(t) != nil {
		s.EditTenant(t).Usage.DiskMiB += growthMiB
	}
}

// KeptOf returns the kept disks that were last for a VM, as far as their records say.
func (s *View) KeptOf(t id.Tenant, v id.VM) []*model.Disk {
	return slices.DeleteFunc(s.LeftBy(t, v), func(d *model.Disk) bool { return d.State != vm.DiskKept })
}

// LeftBy is KeptOf, with the disks that are still to be deleted.
func (s *View) LeftBy(t id.Tenant, v id.VM) (disks []*model.Disk) {
	for key := range s.left.From(leftDisk{tenant: t, vm: v}) {
		if key.tenant != t || key.vm != v {
			break
		}
		disks = append(disks, s.Disk(key.disk))
	}
	return disks
}

// leftByTenant is LeftBy for all of a tenant's VMs, those that are deleted included.
// A disk that is older than the tenant is a deleted tenant's, whose id a release before 0.7.0 has given away.
func (s *View) leftByTenant(t id.Tenant) (disks []*model.Disk) {
	owner, _ := s.Tenant(t)
	for key := range s.left.From(leftDisk{tenant: t}) {
		if key.tenant != t {
			break
		}
		if d := s.Disk(key.disk); d.Replaced || cmp.Or(d.Created, owner.Created) >= owner.Created {
			disks = append(disks, d)
		}
	}
	return disks
}

// KeptWithoutVM returns a tenant's kept disks whose VMs it no longer has.
func (s *View) KeptWithoutVM(t id.Tenant) []*model.Disk {
	return slices.DeleteFunc(s.leftByTenant(t), func(d *model.Disk) bool { return d.State != vm.DiskKept || s.VM(t, model.VMRef{ID: d.VM}) != nil })
}

// Outlasting returns the disks that a tenant's deletion does not erase, or not yet.
func (s *View) Outlasting(t id.Tenant) []*model.Disk {
	return slices.DeleteFunc(s.leftByTenant(t), func(d *model.Disk) bool { return d.Replaced || s.WhyKept(d) == "" })
}

// WhyKept says why a disk that no VM has is still there, and is empty for any other.
func (s *View) WhyKept(d *model.Disk) string {
	const stays = ", so it stays until an operator deletes it"
	switch {
	case d.State == vm.DiskDeleting && !s.hosts.Get(d.Host).ReachesStore():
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

func (s *View) replacedMiB(t id.Tenant) (sum int) {
	for _, d := range s.leftByTenant(t) {
		sum += d.SizeMiB * model.CountTrue(d.Replaced)
	}
	return sum
}

// CheckMayKeep lets replaced disks take a tenant past its quota by one disk at most. A tenant that has used all of its quota can thus still import.
func (s *View) CheckMayKeep(v *model.VM, unproved bool) *model.Error {
	if t := s.tenants.Get(v.Tenant); unproved && s.Disk(v.Disk).MayHoldData() && t.Usage.DiskMiB > t.Quotas.DiskLimit() && s.replacedMiB(t.ID) > 0 {
		return model.Refuse(model.CodeQuota, "", "the disk of VM %s would be kept, and those that earlier imports replaced have used up the tenant's quota; delete them first", v.Name)
	}
	return nil
}

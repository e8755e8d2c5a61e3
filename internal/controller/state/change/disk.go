package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// OriginGone is why a VM can have no blank disk.
const OriginGone = "the snapshot that it was created from is deleted; restore another, or import a disk"

// LeaveDisk is move for a VM that may have data. One that has does not start again unasked, since it would answer at its addresses with none.
func (d *Draft) LeaveDisk(v *model.VM, to id.Host, pinned bool) (lost bool) {
	lost = v.Disk != 0 && d.base.Disk(v.Disk).MayHoldData()
	if lost {
		v.DiskLost, v.Stopped, v.Suspended, v.MakesDisk = true, true, false, false
		v.Recovering = 0
	}
	d.Move(v, to, pinned)
	return lost
}

// stageDisk reserves a second disk for a VM of the draft, which the host then fills from the source.
// The caller has checked that the host has the room. Setting NextDisk to zero gives the disk up.
func (d *Draft) stageDisk(v *model.VM, on id.Host, sizeMiB int, base model.BaseFile, from vm.Source) {
	d.Staged = append(d.Staged, &model.Disk{
		Host: on, Tenant: v.Tenant, VM: v.ID, VMName: v.Name, State: vm.DiskStaged, Created: d.at, SizeMiB: sizeMiB,
		BaseMiB: base.SizeMiB, Shared: base.Image, Source: &from,
	})
	v.NextDisk = store.UnnamedDisk
}

// SwitchDisk makes a VM's staged disk the one from which it boots, and moves the VM to that disk's host.
// Its former disk is released. The caller has checked that the guest is off, and that the staged disk is whole.
func (d *Draft) SwitchDisk(v *model.VM) {
	next := d.base.Disk(v.NextDisk)
	v = d.VMs.Edit(v.ID, v)
	if next.Host != v.Host {
		rescue := v.Rescue.Elsewhere()
		d.Move(v, next.Host, false)
		v.Rescue = rescue
	} else {
		v.Restart()
	}
	v.Disk, v.NextDisk, v.DiskMiB, v.HasRun = next.ID, 0, max(v.DiskMiB, next.SizeMiB), true
	v.DiskLost, v.Recovering = false, 0
}

// sizeDisk gives a VM of the draft the size of disk that was asked for. Zero asks only that it hold the VM's image.
func (ed *Editor) sizeDisk(v *model.VM, sizeMiB int) *model.Error {
	image := ed.base.OriginOf(v)
	switch {
	case sizeMiB == 0 && image != nil:
		v.DiskMiB = max(v.DiskMiB, image.DiskMiB)
	case sizeMiB == 0 || sizeMiB == v.DiskMiB:
	case image == nil:
		return model.Refuse(model.CodeInvalid, "disk_mib", "only a VM with an image has a disk")
	case v.NextDisk != 0:
		return store.InTransfer(v)
	case sizeMiB < 0 || sizeMiB > store.MaxDiskMiB:
		return model.Refuse(model.CodeInvalid, "disk_mib", "a disk must have from 1 to %d MiB", store.MaxDiskMiB)
	case sizeMiB < v.DiskMiB:
		return model.Refuse(model.CodeInvalid, "disk_mib", "the disk of VM %s has %d MiB, and a disk can only grow", v.Name, v.DiskMiB)
	case sizeMiB < image.DiskMiB && !v.HasRun:
		return model.Refuse(model.CodeInvalid, "disk_mib", "%s", TooSmallFor(image, sizeMiB))
	default:
		v.DiskMiB = sizeMiB
		return ed.base.CheckNotCapturing(v)
	}
	return nil
}

// growDisk makes the write wait for a guest that runs. The disk of any other grows as it starts.
func (ed *Editor) growDisk(v *model.VM, sizeMiB int) *model.Error {
	was := v.DiskMiB
	if err := ed.sizeDisk(v, sizeMiB); err != nil {
		return err
	}
	if v.Stopped || v.Reported != vm.Running || v.DiskMiB == was && !ed.base.DiskGrows(v) {
		return ed.awaitRestart(v)
	}
	ed.Ask(v)
	return ed.checkRoomToAsk(v)
}

package apply

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (w *write) reportDisks(reports []model.DiskReport) {
	for _, r := range reports {
		if !w.DiskReportChanges(r) {
			continue
		}
		switch d, status := w.Disk(r.Status.ID), r.Status; {
		case status.Note != vm.Note{}:
			w.hearNote(r.Host, status)
		case d == nil:
			w.keepStray(r.Host, status)
		case d.State == vm.DiskNew && status.Condition == vm.DiskReserved:
			w.claimDisk(d, status)
		default:
			w.followReport(d, status)
		}
	}
}

func (w *write) followReport(was *model.Disk, status vm.DiskStatus) {
	now := w.DiskAfter(was, status)
	if now == nil {
		w.dropDisk(was)
		w.touch(id.Fleet)
		return
	}
	w.noteDamage(was, now.Signs)
	if was.ReadsSnapshot() && status.Condition == vm.DiskPresent {
		w.noteSound(was)
	}
	w.putDisk(now)
	if w.MeasuresRescue(now, status.Rescue) {
		w.claimRescue(w.FindVM(now.VM), status.Rescue)
	}
	if now.InUse() {
		w.noteDiskSize(w.FindVM(now.VM), now.SizeMiB)
		w.noteDiskMade(w.FindVM(now.VM), now)
		w.reviewLater(now.VM)
		w.touch(now.Tenant)
	}
}

// noteDiskSize gives a VM the size that its disk turns out to have. That is no edit of its owner's, so its Version stays.
func (w *write) noteDiskSize(v *model.VM, sizeMiB int) {
	if v.DiskMiB != sizeMiB {
		sized := *v
		sized.DiskMiB = sizeMiB
		w.StoreVM(model.Diff[model.VM]{Before: v, After: &sized})
		w.touch(v.Tenant)
	}
}

// noteDiskMade ends a recovery, and the wait of a VM that was created stopped.
func (w *write) noteDiskMade(v *model.VM, d *model.Disk) {
	if (v.MakesDisk || v.Recovering != 0) && d.State == vm.DiskReady {
		made := *v
		made.MakesDisk, made.Recovering = false, 0
		w.StoreVM(model.Diff[model.VM]{Before: v, After: &made})
	}
}

func (w *write) keepStray(on id.Host, status vm.DiskStatus) {
	found := model.Disk{ID: status.ID, Host: on, Tenant: status.Tenant, VM: status.VM, State: vm.DiskKept, Created: w.at, Stray: true}
	if kept := w.DiskAfter(&found, status); kept != nil {
		w.putDisk(kept)
		w.followStray(kept)
		w.record(id.Fleet, fmt.Sprintf("keep disk %s of %s, which host %s has found and no VM has", found.ID, found.VM, w.HostEntry(on).Name))
	}
}

// claimDisk lets a host make a disk that it has reserved. The first host to fetch an image says how large that is, so
// only then may it turn out that the disk is too small for its image, over its tenant's quota, or too large for this host.
func (w *write) claimDisk(d *model.Disk, status vm.DiskStatus) {
	v, image := w.FindVM(d.VM), w.measureImage(w.ImageOf(d), status.SizeMiB, status.BaseMiB)
	claimed, t, h := *d, w.TenantEntry(v.Tenant), w.HostEntry(d.Host)
	claimed.State, claimed.SizeMiB, claimed.BaseMiB, claimed.Inherited = vm.DiskClaimed, cmp.Or(v.DiskMiB, image.DiskMiB), image.FileMiB, false
	usage, growth := t.Usage.DiskMiB+claimed.SizeMiB-v.DiskMiB, h.RoomFor(claimed.SizeMiB, image.BaseFile())-vm.LayerRoomMiB(d.SizeMiB)
	refused := *d
	refused.Inherited = false
	switch {
	case claimed.SizeMiB < image.DiskMiB:
		refused.Refusal = change.TooSmallFor(image, claimed.SizeMiB)
	case usage > t.Usage.DiskMiB && usage > t.Quotas.DiskLimit():
		refused.Refusal = fmt.Sprintf("image %s needs a disk of %d MiB, with which the tenant would have %d MiB of disks, and the quota is %d",
			image.Name, image.DiskMiB, usage, t.Quotas.DiskLimit())
	case growth > 0 && h.ReservedMiB+growth > h.OfferedMiB():
		refused.Refusal = fmt.Sprintf("no host that could take it has %d MiB of disk free, which it needs with image %s", vm.LayerRoomMiB(claimed.SizeMiB)+image.FileMiB, image.Name)
		w.putDisk(&refused)
		w.placeElsewhere(v, claimed.SizeMiB)
		return
	default:
		w.putDisk(&claimed)
		w.noteDiskSize(v, claimed.SizeMiB)
		return
	}
	w.putDisk(&refused)
}

// measureImage returns the image with its sizes, which it takes from a host's word unless they are known.
func (w *write) measureImage(image *model.Image, diskMiB, fileMiB uint32) *model.Image {
	if image.DiskMiB != 0 {
		return image
	}
	measured := *image
	measured.DiskMiB, measured.FileMiB = int(diskMiB), int(fileMiB)
	w.StoreImage(&measured)
	w.reassignGuestHosts(w.reassign) // their new disks need wait for no download to learn its size
	return &measured
}

// placeElsewhere gives a VM whose disk is still new another host, if one has room for its real size.
func (w *write) placeElsewhere(v *model.VM, sizeMiB int) {
	if v.Pinned {
		return
	}
	d := w.newDraft()
	moved := d.VMs.Edit(v.ID, v)
	moved.DiskMiB = sizeMiB
	if to := place.New(w.View).Choose(moved, v.Host); to != 0 {
		d.Move(moved, to, false)
		w.commitMoves(d, "the host had no room for the VM's image")
	}
}

package state

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// DiskReport is what a host says about one of its disks.
type DiskReport struct {
	Host   id.Host       `cbor:"1,keyasint"`
	Status vm.DiskStatus `cbor:"2,keyasint"`
	// Session is the host's when it said so. A word from an earlier one may be of a store that it no longer has.
	Session id.Session `cbor:"3,keyasint,omitempty"`
}

// DiskReportChanges reports whether applying the report would change anything.
func (s *State) DiskReportChanges(r DiskReport) bool {
	if s.hosts.Get(r.Host) == nil || s.outdated(r.Host, Sent{Session: r.Session}, Sent{}) {
		return false
	}
	d, status := s.Disk(r.Status.ID), r.Status
	switch {
	case status.Note != vm.Note{}:
		return s.answersNote(r.Host, status) != nil || status.Condition == vm.DiskNoted && s.recalled(status.Note) != nil
	case d == nil:
		return status.Stray && status.ID != 0
	case d.Host != r.Host:
		return false
	case d.State == vm.DiskNew && status.Condition == vm.DiskReserved:
		return d.Refusal == "" && (status.SizeMiB != 0 || s.imageOf(d).DiskMiB != 0)
	}
	now := s.diskAfter(d, status)
	return now == nil || *now != *d || s.measuresRescue(d, status.Rescue)
}

// diskAfter returns the record as a report leaves it, which is nil if it ends.
func (s *State) diskAfter(d *Disk, status vm.DiskStatus) *Disk {
	now := *d
	switch {
	case status.Condition == vm.DiskAbsent && (d.State == vm.DiskDeleting || d.State == vm.DiskKept):
		return nil
	case d.State == vm.DiskDeleting:
	case status.Condition == vm.DiskVacant:
		now.MayBeOccupied, now.Signs = false, d.Signs&^vm.Occupied
	case status.Condition == vm.DiskAbsent:
		now.Fault, now.Signs, now.Accepted = vm.Missing.String(), vm.Missing, false
	case status.Condition == vm.DiskReserved && d.State == vm.DiskStaged:
		now.Fault, now.Signs, now.Prepared = cut(status.Reason, maxReasonLength), status.Signs, status.Reason == ""
	case status.Condition == vm.DiskPresent || status.Condition == vm.DiskUnusable:
		now.Fault, now.Signs, now.Inherited, now.Refusal = cut(status.Reason, maxReasonLength), status.Signs, false, ""
		now.Accepted = d.Accepted && status.Signs.Has(vm.OldCopy)
		now.GrowthFault = cut(status.GrowthFault, maxReasonLength)
		now.MayBeOccupied = d.MayBeOccupied && !status.Kept
		now.Filled = d.State == vm.DiskStaged && status.Condition == vm.DiskPresent
		if d.Handover != 0 && status.Verdict.On == d.Handover {
			now.Verdict = status.Verdict
		}
		if d.InUse() {
			now.State = vm.DiskReady
		}
		if status.Condition == vm.DiskPresent || !d.InUse() {
			now.Generation, now.SizeMiB, now.BaseMiB = max(d.Generation, status.Generation), max(d.SizeMiB, int(status.SizeMiB)), int(status.BaseMiB)
			now.SeenMiB, now.Shared = int(status.SizeMiB), status.Shared
		}
	}
	return &now
}

func (w *write) reportDisks(reports []DiskReport) {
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

func (w *write) followReport(was *Disk, status vm.DiskStatus) {
	now := w.diskAfter(was, status)
	if now == nil {
		w.dropDisk(was)
		w.touch(id.Fleet)
		return
	}
	w.noteDamage(was, now.Signs)
	if was.readsSnapshot() && status.Condition == vm.DiskPresent {
		w.noteSound(was)
	}
	w.putDisk(now)
	if w.measuresRescue(now, status.Rescue) {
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
func (w *write) noteDiskSize(v *VM, sizeMiB int) {
	if v.DiskMiB != sizeMiB {
		sized := *v
		sized.DiskMiB = sizeMiB
		w.storeVM(Diff[VM]{v, &sized})
		w.touch(v.Tenant)
	}
}

// noteDiskMade ends the wait of a VM that was created stopped.
func (w *write) noteDiskMade(v *VM, d *Disk) {
	if v.MakesDisk && d.State == vm.DiskReady {
		made := *v
		made.MakesDisk = false
		w.storeVM(Diff[VM]{v, &made})
	}
}

func (w *write) keepStray(on id.Host, status vm.DiskStatus) {
	found := Disk{ID: status.ID, Host: on, Tenant: status.Tenant, VM: status.VM, State: vm.DiskKept, Created: w.at, Stray: true}
	if kept := w.diskAfter(&found, status); kept != nil {
		w.putDisk(kept)
		w.followStray(kept)
		w.record(id.Fleet, fmt.Sprintf("keep disk %s of %s, which host %s has found and no VM has", found.ID, found.VM, w.hosts.Get(on).Name))
	}
}

// claimDisk lets a host make a disk that it has reserved. The first host to fetch an image says how large that is, so
// only then may it turn out that the disk is too small for its image, over its tenant's quota, or too large for this host.
func (w *write) claimDisk(d *Disk, status vm.DiskStatus) {
	v, image := w.FindVM(d.VM), w.measureImage(w.imageOf(d), status.SizeMiB, status.BaseMiB)
	claimed, t, h := *d, w.tenants.Get(v.Tenant), w.hosts.Get(d.Host)
	claimed.State, claimed.SizeMiB, claimed.BaseMiB, claimed.Inherited = vm.DiskClaimed, cmp.Or(v.DiskMiB, image.DiskMiB), image.FileMiB, false
	usage, growth := t.Usage.DiskMiB+claimed.SizeMiB-v.DiskMiB, h.roomFor(claimed.SizeMiB, image.baseFile())-vm.LayerRoomMiB(d.SizeMiB)
	refused := *d
	refused.Inherited = false
	switch {
	case claimed.SizeMiB < image.DiskMiB:
		refused.Refusal = tooSmallFor(image, claimed.SizeMiB)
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
func (w *write) measureImage(image *Image, diskMiB, fileMiB uint32) *Image {
	if image.DiskMiB != 0 {
		return image
	}
	measured := *image
	measured.DiskMiB, measured.FileMiB = int(diskMiB), int(fileMiB)
	w.images.Set(w.gen, fold.Text(image.Name), &measured)
	return &measured
}

func tooSmallFor(image *Image, sizeMiB int) string {
	return fmt.Sprintf("a disk of %d MiB is too small for image %s, which needs %d MiB", sizeMiB, image.Name, image.DiskMiB)
}

// placeElsewhere gives a VM whose disk is still new another host, if one has room for its real size.
func (w *write) placeElsewhere(v *VM, sizeMiB int) {
	if v.Pinned {
		return
	}
	d := w.newDraft()
	moved := d.vms.edit(v.ID, v)
	moved.DiskMiB = sizeMiB
	if to := w.newPlacer().choose(moved, v.Host); to != 0 {
		d.move(moved, to, false)
		w.commitMoves(d, "the host had no room for the VM's image")
	}
}

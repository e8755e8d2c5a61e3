package reconcile

import (
	"cmp"
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (d *decision) indexFolders() {
	d.folders, d.occupant = map[id.Disk]*vm.Folder{}, map[id.VM]*vm.Folder{}
	for i := range d.seen.Store.Folders {
		folder := &d.seen.Store.Folders[i]
		d.folders[folder.Disk] = folder
		if folder.Attached {
			d.occupant[folder.VM] = folder
		}
	}
}

// decideStore works out whether the store is the log's. It says why if it is not.
func (d *decision) decideStore(unadoptable string) {
	want, found := d.want.Store, d.seen.Store
	var problem, cause string // A cause may name a path, or another tenant's VM.
	switch {
	case want.Admits(found):
	case found.Unreadable != "" && want.Adopt != vm.AdoptAnything:
		problem, cause = "cannot be read", ": "+found.Unreadable
	case want.Adopt != 0:
		d.do(Action{Task: Adopt})
		if unadoptable == "" {
			return
		}
		problem, cause = "cannot be adopted", ": "+unadoptable
	case found.ID == 0:
		problem = "is not in qemu/, which may lack its mount"
	case found.ID != want.ID:
		problem = fmt.Sprintf("is %s, but qemu/ holds %s", want.ID, found.ID)
	default:
		problem = "is an old copy, so qemu/ may lack its mount"
	}
	if problem != "" {
		d.Store.Problem, d.fault = "its store "+problem+cause, "its host's store "+problem
		return
	}
	d.trusted = true
	d.Store = vm.StoreStatus{ID: found.ID, Generation: found.Generation, HoldsMiB: found.HoldsMiB, Problem: found.Problem, Repository: found.Repository, Renewal: found.Renewal, Accepted: want.Accepted}
	if found.Fresh {
		d.do(Action{Task: Raise})
	}
}

// mayDelete reports whether the log has ordered a folder's deletion, or has no use for one that never held data.
func (d *decision) mayDelete(folder *vm.Folder) bool {
	if disk := d.want.Disk(folder.Disk); disk != nil {
		return disk.State == vm.DiskDeleting
	}
	return folder.Blank && d.trusted
}

func (d *decision) decideDisks() {
	for i := range d.want.Disks {
		d.decideDisk(&d.want.Disks[i])
	}
	if !d.seen.Store.Incomplete {
		d.Store.Census = d.want.Store.Census
	}
	for _, folder := range d.seen.Store.Folders {
		switch {
		case d.mayDelete(&folder) && !folder.Attached:
			d.do(Action{Task: Delete, Disk: folder.Disk})
		case d.want.Disk(folder.Disk) == nil && !folder.Blank:
			stray := d.status(&vm.DiskSpec{ID: folder.Disk, State: vm.DiskKept}, &folder)
			stray.Stray, stray.Tenant, stray.VM = true, folder.Tenant, folder.VM
			d.Disks = append(d.Disks, stray)
		}
	}
	d.tellForgotten()
}

// reportVacant is for a host that lacks its store. Its driver still lists every guest that runs.
func (d *decision) reportVacant() {
	for _, disk := range d.want.Disks {
		if disk.State == vm.DiskKept && d.listed[disk.VM].Phase != vm.Running {
			d.Disks = append(d.Disks, vm.DiskStatus{ID: disk.ID, Condition: vm.DiskVacant})
		}
	}
}

func (d *decision) decideDisk(disk *vm.DiskSpec) {
	folder := d.folders[disk.ID]
	empty := folder == nil || folder.Blank
	switch {
	case disk.State == vm.DiskDeleting && folder != nil:
	case disk.Arrives() && empty:
		d.receiveGuest(disk)
	case movesIn(d.want, disk) && empty && d.occupant[disk.VM] != nil && d.occupant[disk.VM] != folder:
	case disk.State == vm.DiskStaged && folder != nil && folder.Prepared && disk.Source.Disk != 0 && !disk.Source.Frozen:
		d.Disks = append(d.Disks, vm.DiskStatus{ID: disk.ID, Condition: vm.DiskReserved})
	case disk.State == vm.DiskStaged && empty:
		d.do(Action{Task: Fill, Disk: disk.ID})
	case disk.State == vm.DiskNew && (folder == nil || awaitsImage(disk, folder)):
	case disk.State == vm.DiskNew && empty:
		d.Disks = append(d.Disks, vm.DiskStatus{ID: disk.ID, Condition: vm.DiskReserved, SizeMiB: folder.SizeMiB, BaseMiB: folder.BaseMiB})
	case disk.State == vm.DiskClaimed && folder != nil && empty:
	default:
		d.Disks = append(d.Disks, d.status(disk, folder))
		if awaitsAcceptance(disk, folder) {
			d.do(Action{Task: Accept, VM: disk.VM, Disk: disk.ID})
		}
		d.answerRecall(disk)
		spec := d.want.Spec(disk.VM)
		if !empty && !folder.Attached && spec != nil && spec.Disk == disk.ID && d.isInPlace(spec) {
			d.do(Action{Task: Attach, VM: spec.ID, Disk: disk.ID})
		}
	}
}

// movesIn reports whether a disk is filled for a VM that is still on another host. That must not be stopped for it while its place here is taken.
func movesIn(want *vm.Assignment, disk *vm.DiskSpec) bool {
	return disk.State == vm.DiskStaged && want.Spec(disk.VM) == nil
}

// awaitsImage reports whether a reserved disk cannot be claimed until its image has been fetched.
func awaitsImage(disk *vm.DiskSpec, folder *vm.Folder) bool {
	return disk.Unmeasured && folder.Blank && folder.SizeMiB == 0
}

// whyUnfit is empty for a disk that may boot.
func whyUnfit(disk *vm.DiskSpec, folder *vm.Folder) string {
	switch status := condition(disk, folder); status.Condition {
	case vm.DiskAbsent:
		return "its disk is missing from its host's store; if it is gone for good, or a restored backup is older than its first boot, `palisade disk reset` gives it a blank one"
	case vm.DiskUnusable:
		return "its disk must not boot: " + status.Reason
	default:
		return ""
	}
}

// withDiskFault corrects the status of a VM that needs no start, so that the loss of its disk does not stay hidden until its next.
func (d *decision) withDiskFault(spec *vm.Spec, phase vm.Phase, reason string) (vm.Phase, string) {
	disk := d.want.Disk(spec.Disk)
	if !d.trusted || disk == nil || disk.State != vm.DiskReady || disk.Accepted {
		return phase, reason
	}
	switch fault := whyUnfit(disk, d.folders[disk.ID]); {
	case fault != "" && phase == vm.Stopped:
		return vm.Failed, fault
	case phase == vm.Running:
		return phase, cmp.Or(reason, fault)
	}
	return phase, reason
}

// status is condition, and also says whether a guest runs on a kept disk.
func (d *decision) status(disk *vm.DiskSpec, folder *vm.Folder) vm.DiskStatus {
	status := condition(disk, folder)
	status.Kept = disk.State == vm.DiskKept
	if status.Kept && folder != nil && folder.Attached && d.listed[folder.VM].Phase == vm.Running {
		status.Signs |= vm.Occupied
	}
	return status
}

const acceptHint = "; an operator can bring back the store that has the later disk, or go on with this one by `palisade disk accept`"

// awaitsAcceptance reports whether the host has yet to carry out the operator's word on an old copy.
func awaitsAcceptance(disk *vm.DiskSpec, folder *vm.Folder) bool {
	return disk.Accepted && condition(disk, folder).Signs.Has(vm.OldCopy)
}

// condition judges a disk that should hold data.
func condition(disk *vm.DiskSpec, folder *vm.Folder) vm.DiskStatus {
	if folder == nil || folder.Blank {
		return vm.DiskStatus{ID: disk.ID, Condition: vm.DiskAbsent}
	}
	status := vm.DiskStatus{
		ID: disk.ID, Condition: vm.DiskUnusable, Generation: folder.Generation,
		SizeMiB: folder.SizeMiB, BaseMiB: folder.BaseMiB, Shared: folder.Shared, Rescue: folder.Rescue,
	}
	switch {
	case folder.Damage != "":
		status.Reason = folder.Damage
	case folder.CopiedInRun:
		status.Signs, status.Reason = vm.OldCopy, "it is an old copy, which was taken while its guest ran"+acceptHint
	case folder.Outdated:
		status.Signs, status.Reason = vm.OldCopy, "it is an old copy, and its host has had a later one"+acceptHint
	case folder.Generation < disk.Generation:
		status.Signs, status.Reason = vm.OldCopy, fmt.Sprintf("it is an old copy, of generation %d, and generation %d has been in use%s", folder.Generation, disk.Generation, acceptHint)
	case folder.Superseded(disk):
		status.Signs = vm.LeftBehind
		status.Reason = cmp.Or(disk.Superseded, fmt.Sprintf("its guest has left for disk %s, in a move that the cluster has forgotten; "+
			"an operator can import that kept disk, or go back to this one by `palisade disk accept`", folder.Verdict.On))
	default:
		status.Condition, status.Verdict = vm.DiskPresent, folder.Verdict
	}
	return status
}

package reconcile

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Linger is how long the source of a live move relays floating traffic after it has withdrawn its route.
const Linger = 5 * time.Second

// sound returns a disk's folder if that is fit to boot. No other can speak for the disk, since an old copy may lack its verdict.
func (d *decision) sound(disk *vm.DiskSpec) *vm.Folder {
	if disk == nil || !d.trusted || condition(disk, d.folders[disk.ID]).Condition != vm.DiskPresent {
		return nil
	}
	return d.folders[disk.ID]
}

// offerGuest is for a guest that runs as the log wants.
func (d *decision) offerGuest(spec *vm.Spec) {
	disk := d.want.Disk(spec.Disk)
	if folder := d.sound(disk); folder != nil && disk.Departure.Offer != 0 && folder.Verdict.On != disk.Departure.Offer {
		d.do(Action{Task: HandOver, VM: spec.ID, Disk: disk.ID, For: disk.Departure.Offer})
	}
}

// hasLeft reports whether this host has given a guest up that the log still has here. It then neither starts it nor speaks for it,
// unless the log has forgotten the move, and so waits for no other host.
func (d *decision) hasLeft(spec *vm.Spec) bool {
	folder := d.folders[spec.Disk]
	if disk := d.want.Disk(spec.Disk); folder != nil && disk != nil && folder.Superseded(disk) && d.listed[spec.ID].Phase != vm.Running {
		return false
	}
	return folder != nil && folder.GivenUp()
}

func (d *decision) answerRecall(disk *vm.DiskSpec) {
	folder, order := d.sound(disk), disk.Departure
	if folder == nil {
		return
	}
	undecided := order.Recall != 0 && folder.Verdict.On != order.Recall
	if undecided || order.Reclaim && folder.GivenUp() {
		d.do(Action{Task: Keep, VM: disk.VM, Disk: disk.ID, For: order.Recall})
	}
}

// isArriving reports whether what the host has of a VM is the copy that a live move brings.
func (d *decision) isArriving(v id.VM) bool {
	disk := id.Disk(d.listed[v].Instance.Serial)
	if occupant := d.occupant[v]; occupant != nil && d.trusted {
		disk = occupant.Disk
	}
	return d.want.Disk(disk).Arrives()
}

// receiveGuest waits for an earlier disk of the VM to be cleared out of its place, and for the filter to have its tenant.
func (d *decision) receiveGuest(disk *vm.DiskSpec) {
	occupant := d.occupant[disk.VM]
	if (occupant == nil || occupant.Disk == disk.ID) && !slices.Contains(d.want.Unloaded, disk.Tenant) {
		d.do(Action{Task: Receive, VM: disk.VM, Disk: disk.ID})
	}
}

// lingers reports whether an action would delete a disk whose deletion the log has put off.
func lingers(a Action, want *vm.Assignment) bool {
	disk := want.Disk(a.Disk)
	return (a.Task == Destroy || a.Task == Delete) && disk != nil && disk.Departure.Linger
}

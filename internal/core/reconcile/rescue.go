package reconcile

import "github.com/palisade-cloud/palisade/internal/core/vm"

// hasStaleRescue reports whether a VM's folder holds a rescue disk that its spec has no use for.
func hasStaleRescue(spec *vm.Spec, folder *vm.Folder) bool {
	return folder.Rescue.ID != 0 && folder.Rescue.ID != spec.RescueID()
}

// towardsBoot is the end of towardsStart, for a VM whose own disk is in order.
func towardsBoot(spec *vm.Spec, folder *vm.Folder) (_ Task, obstacle string) {
	switch {
	case hasStaleRescue(spec, folder) && spec.Restored && spec.Rescue == nil:
		return 0, "it was in a rescue that a restored backup lacks; `palisade vm unrescue` boots its own disk, and `palisade vm rescue` begins another"
	case hasStaleRescue(spec, folder):
		return DropRescue, ""
	case spec.Rescue == nil:
	case folder.Rescue.ID == 0:
		return MakeRescue, ""
	case !spec.Rescue.Granted:
		return 0, spec.Rescue.Refusal
	}
	return Start, ""
}

// tidyStopped frees the room of a rescue that has ended while its VM was off.
func (d *decision) tidyStopped(spec *vm.Spec) {
	if folder := d.occupant[spec.ID]; spec.Stopped && d.trusted && folder != nil && hasStaleRescue(spec, folder) {
		d.step(spec, DropRescue)
	}
}

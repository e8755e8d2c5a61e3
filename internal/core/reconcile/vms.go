package reconcile

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// isInPlace reports whether all that the host has under a spec's id is that very VM's.
func (d *decision) isInPlace(spec *vm.Spec) bool {
	occupant := d.occupant[spec.ID]
	return d.listed[spec.ID].Instance.Fits(spec.Instance()) && (occupant == nil || !d.trusted || occupant.Disk == spec.Disk)
}

// clearUnwanted ends each VM that the assignment lacks, or in whose place it has another.
func (d *decision) clearUnwanted() {
	here := slices.AppendSeq(slices.Collect(maps.Keys(d.listed)), maps.Keys(d.occupant))
	slices.Sort(here)
	for _, v := range slices.Compact(here) {
		if spec := d.want.Spec(v); (spec == nil || !d.isInPlace(spec)) && !d.isArriving(v) {
			d.clear(v)
		}
	}
}

func (d *decision) clear(v id.VM) {
	switch occupant := d.occupant[v]; {
	case occupant != nil && d.mayDelete(occupant):
		d.do(Action{Task: Destroy, VM: v, Disk: occupant.Disk})
	case d.seen.Store != nil && !d.trusted:
		if d.fault != "" && d.listed[v].Phase == vm.Running {
			d.do(Action{Task: Stop, VM: v})
		}
	case occupant != nil && d.listed[v].Phase == vm.Running && d.isForcedOff(occupant):
		d.do(Action{Task: CutPower, VM: v, Disk: occupant.Disk})
	case occupant != nil:
		d.do(Action{Task: SetAside, VM: v, Disk: occupant.Disk})
	default:
		d.do(Action{Task: Destroy, VM: v})
	}
}

// isForcedOff reports whether the power may be cut of a guest that is to be set aside.
func (d *decision) isForcedOff(occupant *vm.Folder) bool {
	spec, disk := d.want.Spec(occupant.VM), d.want.Disk(occupant.Disk)
	return spec != nil && spec.Force || disk != nil && disk.Force
}

func (d *decision) decideVM(spec *vm.Spec) {
	if !d.isInPlace(spec) {
		if d.fault != "" && (!spec.Stopped || spec.MakesDisk) {
			d.say(spec, vm.Failed, d.fault)
		}
		return
	}
	s, disk := d.listed[spec.ID], d.want.Disk(spec.Disk)
	switch said := reached(spec, s); {
	case d.hasLeft(spec) || s.Signs.Has(vm.BootUnknown) && !spec.Stopped:
	case spec.MakesDisk:
		d.decideMaking(spec)
	case s.Signs.Has(vm.Arriving):
		if disk == nil || !disk.Unnoted {
			d.step(spec, Resume)
		} else if spec.Stopped && spec.Force {
			d.step(spec, CutPower)
		}
	case s.Phase == vm.Running && !spec.Stopped && disk != nil && disk.EndsGuest:
		d.step(spec, Stop)
	case said.Phase != 0:
		said.Phase, said.Reason = d.withDiskFault(spec, said.Phase, said.Reason)
		if said.Phase == vm.Running && spec.Restored && d.want.Waits(*spec) && spec.Disk != 0 {
			said.Signs |= vm.Isolated
		}
		d.VMs = append(d.VMs, said)
		d.growRunning(spec, s)
		d.tidyStopped(spec)
		if said.Phase == vm.Running {
			d.offerGuest(spec)
		}
	case !spec.Stopped && d.want.Waits(*spec):
		d.Waiting = append(d.Waiting, spec.ID)
	case (spec.Stopped || s.Phase == vm.Running) && spec.Force && d.seen.Store != nil:
		d.step(spec, CutPower)
	case spec.Stopped || s.Phase == vm.Running:
		d.step(spec, Stop)
		d.growRunning(spec, s) // It gets its turn if the guest ignores the button.
	default:
		d.decideStart(spec)
	}
}

func (d *decision) decideStart(spec *vm.Spec) {
	switch task, obstacle := d.towardsStart(spec); {
	case obstacle != "":
		d.say(spec, vm.Failed, obstacle)
	case task != 0:
		d.step(spec, task)
	case d.want.Disk(spec.Disk).AwaitsCensus:
		waiting := statusOf(spec, vm.Stopped, "")
		waiting.Signs = vm.AwaitsCensus
		d.VMs = append(d.VMs, waiting)
	}
}

// decideMaking takes the steps towards a start that make the VM's disk, and no further one.
func (d *decision) decideMaking(spec *vm.Spec) {
	switch task, obstacle := d.towardsStart(spec); {
	case obstacle != "":
		d.say(spec, vm.Failed, obstacle)
	case task == Reserve || task == Make:
		d.step(spec, task)
	}
}

// reached returns what to report if there is nothing more to do for a spec, and otherwise zero. s is zero if the VM is not here.
func reached(spec *vm.Spec, s vm.Status) vm.Status {
	resumed := spec.Resumes && (s.Size == spec.Size() || s.Size == vm.Size{}) && s.Rescue == spec.RescueID()
	booted := s.Boot == spec.Boot || resumed || spec.Restored && s.Boot > spec.Boot && s.Size == spec.Size()
	said := statusOf(spec, s.Phase, s.Reason)
	said.Signs = s.Signs
	switch {
	case spec.Stopped && (s.Phase == 0 || s.Phase == vm.Stopped):
		return statusOf(spec, vm.Stopped, "")
	case spec.Stopped && s.Phase == vm.Crashed && s.Boot == spec.Boot: // it is to be off because of this very crash
	case spec.Stopped || !booted || s.Phase != vm.Running && s.Phase != vm.Crashed:
		return vm.Status{}
	case s.Phase != vm.Running:
	case s.Signs.Has(vm.NoRoom):
		said.Phase = vm.Paused
	case s.Signs.Has(vm.Unplugged):
		said.Phase = vm.Failed
	case spec.Restored && s.Rescue == 0 && spec.Rescue != nil:
		said.Mark(vm.RescueEnded)
	case spec.Restored && s.Rescue != spec.RescueID():
		said.Mark(vm.RescueBegan)
	}
	return said
}

// towardsStart returns the next step for a VM that is to run and does not, or else why it cannot run. With neither, it waits.
func (d *decision) towardsStart(spec *vm.Spec) (_ Task, obstacle string) {
	disk, folder := d.want.Disk(spec.Disk), d.folders[spec.Disk]
	switch {
	case d.seen.Store == nil && disk == nil:
		return Start, ""
	case d.seen.Store == nil:
		return 0, "its host runs no real guests, so it cannot boot an image"
	case disk == nil:
		return 0, "its host runs real guests, so the VM needs an image"
	case !d.trusted:
		return 0, d.fault
	case disk.State == vm.DiskNew && disk.Refusal == "" && (folder == nil || awaitsImage(disk, folder)):
		return Reserve, ""
	case disk.State == vm.DiskNew:
		return 0, disk.Refusal
	case disk.State == vm.DiskClaimed && folder != nil && folder.Blank:
		return Make, ""
	case disk.Accepted: // The log must have the new generation before any write, or the order could fall on another old copy.
		return 0, ""
	}
	if obstacle := whyUnfit(disk, folder); obstacle != "" || !folder.Attached || folder.VM != spec.ID || disk.AwaitsCensus || disk.Unnoted {
		return 0, obstacle
	}
	return towardsBoot(spec, folder)
}

func (d *decision) growRunning(spec *vm.Spec, s vm.Status) {
	folder := d.occupant[spec.ID]
	if d.trusted && s.Phase == vm.Running && folder != nil && folder.Damage == "" && folder.SizeMiB < spec.DiskMiB {
		d.do(Action{Task: Grow, VM: spec.ID, Disk: spec.Disk})
	}
}

func (d *decision) step(spec *vm.Spec, task Task) {
	d.do(Action{Task: task, VM: spec.ID, Disk: spec.Disk, Serial: spec.Serial, Boot: spec.Boot})
}

func (d *decision) say(spec *vm.Spec, phase vm.Phase, reason string) {
	d.VMs = append(d.VMs, statusOf(spec, phase, reason))
}

func statusOf(spec *vm.Spec, phase vm.Phase, reason string) vm.Status {
	return vm.Status{ID: spec.ID, Boot: spec.Boot, Instance: spec.Instance(), Phase: phase, Reason: reason}
}

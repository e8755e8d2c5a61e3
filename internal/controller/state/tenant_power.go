package state

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// What is wanted of a VM is its Stopped and its Boot. What is seen comes from Seen, and never changes what is wanted but for a logged crash.

// Status is how a VM is doing, as its owner sees it.
type Status string

// The statuses of a VM.
const (
	StatusStarting    Status = "starting"
	StatusRunning     Status = "running" // reported, enforced and on a live host: its first connection works
	StatusPaused      Status = "paused"  // its host's store is full
	StatusStopping    Status = "stopping"
	StatusStopped     Status = "stopped"
	StatusMoving      Status = "moving"
	StatusFailed      Status = "failed"
	StatusCrashed     Status = "crashed"
	StatusUnreachable Status = "unreachable" // its host has no lease
	StatusUnknown     Status = "unknown"     // its host may have a lease, and has not lately said so
)

// Seen is how a VM is doing, as far as there is evidence.
type Seen struct {
	Status Status
	Reason string
	Signs  vm.Signs
	// With StatusUnknown, Logged is what the log says, and Sighting how old the evidence for that is.
	Logged   Status
	Sighting rollout.Sighting
}

// Seen is the one answer that clients get. A report stays in the log for as long as nothing contradicts it, so any status
// that rests on a working host also needs a fresh sighting of that host.
func (s *State) Seen(v *VM, sight func(rollout.SessionRef) rollout.Sighting) Seen {
	status, reason := s.Status(v)
	switch status {
	case StatusStopped, StatusFailed, StatusCrashed, StatusUnreachable, StatusUnknown:
		return Seen{Status: status, Reason: reason}
	}
	sighting := sight(rollout.SessionRef{Host: v.Host, Session: s.ledger.Host(v.Host).Latest})
	if sighting.Lit() {
		return Seen{Status: status, Reason: reason, Signs: v.Signs}
	}
	return Seen{StatusUnknown, "it was last known to be " + string(status) + ", but its host has not lately said that it holds a lease", 0, status, sighting}
}

// Status is what the log alone says of a VM and, unless that is plain, why.
func (s *State) Status(v *VM) (status Status, reason string) {
	if v.DiskLost {
		return StatusFailed, diskLost
	}
	return s.powerStatus(v)
}

// powerStatus is Status as far as the VM's host and network decide that. Writes wait for nothing else.
func (s *State) powerStatus(v *VM) (status Status, reason string) {
	switch {
	case v.Reported == vm.Crashed:
		return StatusCrashed, v.Reason
	case v.Stopped && v.Reported == vm.Failed: // it is off, and could not be started
		return StatusFailed, v.Reason
	case v.Stopped && v.obeyed() && !s.rolledOut(v.Tenant, v.Placed): // the report is its new host's, and a former one may still run it
		return StatusStopping, "its placement is not yet enforced on every host"
	case v.Stopped && v.obeyed():
		return StatusStopped, ""
	case v.isHeldOff() && !v.Stopped && v.Transfer.To != 0 && s.ledger.Live(v.Host):
		return StatusMoving, "it is held off while its disk is copied to another host, and will then start there"
	case v.isHeldOff() && !v.Stopped && s.ledger.Live(v.Host):
		return StatusStarting, "its disk is being imported or restored"
	case s.isBetweenHosts(v):
		return StatusMoving, "its guest has been handed to another host, which has yet to say that it runs there"
	case v.Reported == vm.Failed:
		return StatusFailed, v.Reason
	case v.Reported == vm.Stopped && !v.halted():
		return StatusStopped, v.Reason
	case s.ledger.MayHoldOldLease(s.ledger.Host(v.Host)):
		return StatusUnknown, "its host has yet to rejoin since a restore or an upgrade, and may hold a lease from before"
	case !s.ledger.Live(v.Host) && len(s.ledger.Host(v.Host).Sessions) > 0:
		return StatusUnknown, "its host is fenced, and passes traffic at most until its lease has run out"
	case !s.ledger.Live(v.Host):
		return StatusUnreachable, "its host holds no lease"
	case v.Reported == vm.Paused:
		return StatusPaused, v.Reason
	case v.Reported == vm.Ignored && v.Signs.Has(vm.NoRoom):
		return StatusPaused, "it cannot obey the power button while its host's store is full; to cut its power, use force"
	case v.Reported == vm.Ignored:
		return StatusRunning, v.describeIgnored()
	case v.MakesDisk:
		return StatusStopping, "its disk is being made"
	case v.Stopped:
		return StatusStopping, ""
	case v.Signs.Has(vm.Isolated):
		return StatusStarting, vm.Isolated.String()
	case !s.rolledOut(v.Tenant, v.Placed) && !v.Second.Former || !s.rolledOut(v.Tenant, s.ledger.Host(v.Host).RoutedAt):
		return StatusStarting, "its network is not yet enforced on every host"
	case v.Reported != vm.Running && s.hosts.Get(v.Host).CutOff:
		return StatusStarting, "its host is cut off from the controllers"
	case v.Reported != vm.Running && v.Disk != 0 && s.Disk(v.Disk).AwaitsCensus:
		return StatusStarting, "after a restore, no guest boots until every host has reported its disks or is declared off"
	case v.Reported != vm.Running:
		return StatusStarting, cmp.Or(s.noteTrouble(v), "its host has not yet reported it running")
	}
	return StatusRunning, cmp.Or(v.Reason, s.growthTrouble(v))
}

func (v *VM) describeIgnored() string {
	const ignored = "its guest has not obeyed the power button, and may yet; to cut its power, stop or reboot it with force"
	if v.taken() == v.Size {
		return ignored
	}
	return fmt.Sprintf("%s; until it has ended, it counts for %d CPUs and %d MiB of memory", ignored, v.taken().CPUs, v.taken().MemoryMiB)
}

// isOff reports whether its host has said that no guest runs.
func (v *VM) isOff() bool {
	return v.Reported == vm.Stopped || v.Reported == vm.Failed || v.Reported == vm.Crashed
}

// mayRun reports whether its host's last word was that a guest runs, though that may since have been told to stop.
func (v *VM) mayRun() bool { return v.HasRun && !v.LastOff }

// notOff refuses to touch the disk of a VM that may be running.
func notOff(v *VM, deed string) *Error {
	if v.Stopped {
		return refuse(CodeConflict, "vm", "VM %s must be stopped before its disk is %s, and its host has not said that it is: `palisade vm show` says why", v.Name, deed)
	}
	return refuse(CodeConflict, "vm", "VM %s must be stopped before its disk is %s", v.Name, deed)
}

// obeyed reports whether its host has said that it is as it is wanted.
func (v *VM) obeyed() bool {
	if v.Stopped {
		return v.isOff() && !v.MakesDisk
	}
	return v.Reported == vm.Running
}

// offByCrash reports whether it is to be off only because it crashed.
func (s *State) offByCrash(v *VM) bool {
	return v.Reported == vm.Crashed
}

// restart makes the host start or stop the VM anew, and outdates what it has reported.
func (v *VM) restart() {
	v.Boot, v.Reported, v.Reason, v.Signs, v.Force, v.Resumes = v.Boot+1, 0, "", 0, false, false
}

// stopCrashed makes those of the VMs whose crash is logged wanted off, so that nothing but their owners starts them again.
func (w *write) stopCrashed(vms []id.VM) {
	d := w.newDraft()
	for _, target := range sortedSet(vms) {
		if v := w.FindVM(target); w.offByCrash(v) && !v.Stopped {
			d.vms.edit(target, v).Stopped = true
		}
	}
	crashed := map[id.Tenant][]Diff[VM]{}
	for _, diff := range w.commit(d).vms {
		crashed[diff.After.Tenant] = append(crashed[diff.After.Tenant], diff)
	}
	for _, t := range slices.Sorted(maps.Keys(crashed)) {
		w.recordDiffs(w.record(t, ""), nil, crashed[t])
	}
}

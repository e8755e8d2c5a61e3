package model

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// What is wanted of a VM is its Stopped and its Boot. What is seen comes from Seen, and never changes what is wanted but for a guest that has ended by itself.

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

func (v *VM) DescribeIgnored() string {
	const ignored = "its guest has not obeyed the power button, and may yet; to cut its power, stop or reboot it with force"
	if v.Taken() == v.Size {
		return ignored
	}
	return fmt.Sprintf("%s; until it has ended, it counts for %d CPUs and %d MiB of memory", ignored, v.Taken().CPUs, v.Taken().MemoryMiB)
}

// IsOff reports whether its host has said that no guest runs.
func (v *VM) IsOff() bool {
	return v.Reported == vm.Stopped || v.Reported == vm.Failed || v.Reported == vm.Crashed
}

// HasCrashed leaves out a guest that has powered itself off, though that too has ended without being asked to.
func (v *VM) HasCrashed() bool { return v.Reported == vm.Crashed && !v.Signs.Has(vm.PoweredOff) }

// MayRun reports whether its host's last word was that a guest runs, though that may since have been told to stop.
func (v *VM) MayRun() bool { return v.HasRun && !v.LastOff }

// Obeyed reports whether its host has said that it is as it is wanted.
func (v *VM) Obeyed() bool {
	if v.Stopped {
		return v.IsOff() && !v.MakesDisk
	}
	return v.Reported == vm.Running
}

// Restart makes the host start or stop the VM anew, and outdates what it has reported.
func (v *VM) Restart() {
	v.Boot, v.Reported, v.Reason, v.Signs, v.Force, v.Resumes = v.Boot+1, 0, "", 0, false, false
}

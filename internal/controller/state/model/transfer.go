package model

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A transfer gives a VM another disk that holds data: a copy of its own on another host, or an import. That disk is staged,
// and the VM goes through the steps below. Only the last command switches the VM, so until then its old disk is the one
// that may boot, and afterwards the new one is. The log takes every step itself, as hosts report, so no client has to stay.

// TransferStep is how far a transfer has come. The numbers are stored, and never change.
type TransferStep uint8

// The steps.
const (
	// TransferPreparing lets the guest run on, until the target is prepared and both hosts have a turn free.
	TransferPreparing TransferStep = 1
	// TransferStopping holds the guest off, whatever its owner wants, and waits until its host says that it is.
	TransferStopping TransferStep = 2
	// TransferCopying still holds it off, so the source is frozen. It ends when the target says that it has the disk.
	TransferCopying TransferStep = 3

	// A live move takes these in place of the last two. TransferBinding waits until the VM's second host is enforced.
	TransferBinding TransferStep = 4
	// TransferMirroring lets the hosts hand the guest over. Only the source's verdict ends that.
	TransferMirroring TransferStep = 5
	// TransferRecalling asks for that verdict.
	TransferRecalling TransferStep = 6
)

// Transfer is zero unless its VM has a NextDisk.
type Transfer struct {
	Step TransferStep `cbor:"1,keyasint"`
	// To is the host that a move is bound for, where the VM's CPUs and memory are reserved meanwhile. It is zero for an import.
	To id.Host `cbor:"2,keyasint,omitempty"`
	// Force cuts the guest's power, and Pin says that an operator chose To.
	Force bool `cbor:"3,keyasint,omitempty"`
	Pin   bool `cbor:"4,keyasint,omitempty"`
	// Live says that a guest which runs must not be shut down for the move.
	Live bool `cbor:"5,keyasint,omitempty"`
	// Boot is the VM's when its handover was allowed.
	Boot uint32 `cbor:"6,keyasint,omitempty"`
	// Recalled is why the move fails if the guest has stayed. If it is empty, the move then begins again.
	Recalled string `cbor:"7,keyasint,omitempty"`
	// Started says that the VM's guest was off, and that a start now waits for the transfer.
	Started bool `cbor:"8,keyasint,omitempty"`
}

// String is empty for the zero value.
func (t Transfer) String() string {
	step := map[TransferStep]string{
		TransferPreparing: "preparing", TransferStopping: "stopping", TransferCopying: "copying",
		TransferBinding: "binding", TransferMirroring: "mirroring", TransferRecalling: "recalling",
	}[t.Step]
	if t.Live {
		return step + ", live"
	}
	if t.Force {
		return step + ", with force"
	}
	return step
}

// Halted reports whether a transfer holds the guest off.
func (v *VM) Halted() bool {
	return v.Transfer.Step == TransferStopping || v.Transfer.Step == TransferCopying
}

// IsHeldOff is halted, but for a guest that has not obeyed its power button. Its transfer goes on waiting, since it may only be slow,
// and would otherwise be left off by that very press.
func (v *VM) IsHeldOff() bool { return v.Halted() && v.Reported != vm.Ignored }

// IsLeavingDisk reports whether a transfer is at work on the VM's disk. A move that awaits its turn, its target or a deaf guest is not.
func (v *VM) IsLeavingDisk() bool {
	return v.NextDisk != 0 && (v.Transfer.To == 0 || v.IsHeldOff() || v.MayHaveLeft())
}

// RestartKeepingForce is restart for a step that must not soften the owner's forced stop.
func (v *VM) RestartKeepingForce() {
	force := v.Force && v.Stopped && !v.IsOff()
	v.Restart()
	v.Force = force
}

// LeastGeneration is the oldest copy of the disk that may be read. An old copy of a kept disk may be all that is left, and the operator asks for it by name.
func (d *Disk) LeastGeneration() vm.Generation {
	if d.State == vm.DiskKept {
		return 0
	}
	return d.Generation
}

func (t Transfer) Failure(name, why string) string {
	if t.To != 0 {
		return fmt.Sprintf("VM %s stays where it is, with its disk: %s", name, why)
	}
	return fmt.Sprintf("VM %s keeps the disk that it had: %s", name, why)
}

// Once the log has allowed a handover, it no longer knows where the guest is: the hosts need not ask it again. So from then on it
// cannot end the move by itself. It recalls the offer, and follows the source's vm.Verdict. It goes without that word only if the
// operator declares a host off, discards the disk or restores a backup, and it then keeps the disk that it turns away from.

// MayHaveLeft reports whether the log has allowed the VM's handover, and has yet to follow its outcome.
func (v *VM) MayHaveLeft() bool { return v.Transfer.Step >= TransferMirroring }

// StaysUp reports whether the VM's move must take its guest along running.
func (v *VM) StaysUp() bool { return v.Transfer.Live && !v.Stopped && !v.IsOff() }

// SecondHost is a live move's part in a VM's binding. Package policy lists the forms that it goes through.
type SecondHost struct {
	// Host is zero while the VM only waits for Since to be enforced.
	Host id.Host `cbor:"1,keyasint,omitempty"`
	// Since is the version of the last step.
	Since id.Version `cbor:"2,keyasint"`
	// Former says that the guest has moved, and Host is the one that it has left.
	Former bool `cbor:"3,keyasint,omitempty"`
}

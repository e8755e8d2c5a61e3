package state

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// startVMEdit starts a VM that is stopped, or has failed or crashed. It also calls off a stop or a reboot that the guest has ignored.
type startVMEdit VMRef

func (ref *startVMEdit) check() *Error {
	return (*VMRef)(ref).check()
}

func (*startVMEdit) weigh(*scale) {}

func (ref *startVMEdit) apply(ed *editor) *Error {
	v, err := ed.handleVM(VMRef(*ref))
	if err != nil {
		return err
	}
	return cmp.Or(ed.checkRoomToAsk(v), ed.start(v))
}

func (ed *editor) start(v *VM) *Error {
	if err := cmp.Or(v.checkHasData(), ed.startElsewhere(v)); err != nil {
		return err
	}
	resumes := v.Reported == vm.Ignored || v.Reported == vm.Running && !v.Stopped && ed.unseen
	if v.Stopped || v.isOff() || resumes {
		v.restartKeepingForce() // the host may never hear of a forced stop that this overtakes
		v.Stopped, v.Suspended, v.MakesDisk, v.Resumes = false, false, false, resumes
	}
	return nil
}

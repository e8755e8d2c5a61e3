package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// startVMEdit starts a VM that is stopped, or has failed or crashed. It also calls off a stop or a reboot that the guest has ignored.
type startVMEdit model.VMRef

func (ref *startVMEdit) check() *model.Error {
	return (*model.VMRef)(ref).Check()
}

func (*startVMEdit) weigh(*scale) {}

func (ref *startVMEdit) apply(ed *Editor) *model.Error {
	v, err := ed.handleVM(model.VMRef(*ref))
	if err != nil {
		return err
	}
	return cmp.Or(ed.checkRoomToAsk(v), ed.start(v))
}

func (ed *Editor) start(v *model.VM) *model.Error {
	if err := cmp.Or(v.CheckHasData(), ed.startElsewhere(v)); err != nil {
		return err
	}
	resumes := v.Reported == vm.Ignored || v.Reported == vm.Running && !v.Stopped && ed.unseen
	if v.Stopped || v.IsOff() || resumes {
		v.RestartKeepingForce() // the host may never hear of a forced stop that this overtakes
		v.Stopped, v.Suspended, v.MakesDisk, v.Resumes = false, false, false, resumes
	}
	return nil
}

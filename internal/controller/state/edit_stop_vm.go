package state

import "github.com/palisade-cloud/palisade/internal/core/vm"

// stopVMEdit stops a VM, which keeps its address and its disk. One that changes what is wanted is never refused for lack of room.
type stopVMEdit VMRef

func (ref *stopVMEdit) check() *Error {
	return (*VMRef)(ref).check()
}

func (*stopVMEdit) weigh(s *scale) {
	s.Revokes = true
}

func (ref *stopVMEdit) apply(ed *editor) *Error {
	v, err := ed.handleVM(VMRef(*ref))
	if err != nil {
		return err
	}
	wanted := v.Stopped && v.Reported != vm.Ignored && !ed.base.offByCrash(v)
	if wanted && (!ed.force || v.Force || v.isOff()) {
		return ed.checkRoomToAsk(v)
	}
	v.restart()
	v.Stopped, v.Force = true, ed.force
	return nil
}

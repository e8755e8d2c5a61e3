package state

import "github.com/palisade-cloud/palisade/internal/core/vm"

// startVMEdit starts a VM that is stopped, or has failed or crashed.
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
	if v.Stopped || (v.Reported != 0 && v.Reported != vm.Running) {
		v.Stopped = false
		v.restart()
	}
	return nil
}

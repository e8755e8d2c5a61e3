package state

import "cmp"

// rebootVMEdit stops a running VM and starts it again.
type rebootVMEdit VMRef

func (ref *rebootVMEdit) check() *Error {
	return (*VMRef)(ref).check()
}

func (*rebootVMEdit) weigh(*scale) {}

func (ref *rebootVMEdit) apply(ed *editor) *Error {
	v, err := ed.handleVM(VMRef(*ref))
	if err != nil {
		return err
	}
	if v.Stopped && !ed.base.offByCrash(v) {
		return cmp.Or(v.checkHasData(), refuse(CodeConflict, "vm", "VM %s is stopped; start it instead", v.Name))
	}
	if err := cmp.Or(ed.checkRoomToAsk(v), ed.startElsewhere(v)); err != nil {
		return err
	}
	v.restart()
	v.Stopped, v.Force = false, ed.force
	return nil
}

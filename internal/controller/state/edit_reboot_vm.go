package state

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
	if v.Stopped {
		return refuse(CodeConflict, "vm", "VM %s is stopped; start it instead", v.Name)
	}
	v.restart()
	return nil
}

package state

// stopVMEdit stops a VM, which keeps its address and its disk.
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
	if !v.Stopped {
		v.Stopped = true
		v.restart()
	}
	return nil
}

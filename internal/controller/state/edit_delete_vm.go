package state

// deleteVMEdit deletes a VM with its disk.
type deleteVMEdit VMRef

func (ref *deleteVMEdit) check() *Error {
	return (*VMRef)(ref).check()
}

func (*deleteVMEdit) weigh(s *scale) {
	s.Revokes = true
}

func (ref *deleteVMEdit) apply(ed *editor) *Error {
	v, err := ed.editVM(VMRef(*ref))
	if err != nil {
		return err
	}
	ed.vms.remove(v.ID, v)
	return ed.nameVM(v, "")
}

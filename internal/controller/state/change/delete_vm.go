package change

import "github.com/palisade-cloud/palisade/internal/controller/state/model"

// deleteVMEdit deletes a VM with its disk.
type deleteVMEdit model.VMRef

func (ref *deleteVMEdit) check() *model.Error {
	return (*model.VMRef)(ref).Check()
}

func (ref *deleteVMEdit) weigh(s *scale) {
	s.carriesGroupsOf((*model.VMRef)(ref))
	s.indexes(1)
	s.Revokes = true
}

func (ref *deleteVMEdit) apply(ed *Editor) *model.Error {
	v, err := ed.editVM(model.VMRef(*ref))
	if err != nil {
		return err
	}
	if err := v.CheckNotProtected("be deleted"); err != nil {
		return err
	}
	ed.VMs.Remove(v.ID, v)
	return ed.nameVM(v, "")
}

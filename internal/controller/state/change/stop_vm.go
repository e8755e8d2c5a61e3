package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// stopVMEdit stops a VM, which keeps its address and its disk. One that changes what is wanted is never refused for lack of room.
// In the change that creates the VM, it also asks for the disk to be made, which shows that its image or its snapshot can be had.
type stopVMEdit model.VMRef

func (ref *stopVMEdit) check() *model.Error {
	return (*model.VMRef)(ref).Check()
}

func (*stopVMEdit) weigh(s *scale) {
	s.Revokes = true
}

func (ref *stopVMEdit) apply(ed *Editor) *model.Error {
	v, err := ed.handleVM(model.VMRef(*ref))
	if err != nil {
		return err
	}
	if !ed.stop(v) {
		return ed.checkRoomToAsk(v)
	}
	return nil
}

// stop reports whether it asks anything new of the VM's host. The VM stays off when its tenant is resumed.
func (ed *Editor) stop(v *model.VM) bool {
	v.Suspended = false
	wanted := v.Stopped && !v.MakesDisk && v.Reported != vm.Ignored && !ed.base.OffByCrash(v)
	if wanted && (!ed.force || v.Force || v.IsOff()) {
		return false
	}
	v.Restart()
	v.Stopped, v.Force, v.MakesDisk = true, ed.force, v.HasDisk() && ed.Tenant.VM(v.ID) == nil
	return true
}

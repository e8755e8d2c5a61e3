package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// rebootVMEdit stops a running VM and starts it again.
type rebootVMEdit model.VMRef

func (ref *rebootVMEdit) check() *model.Error {
	return (*model.VMRef)(ref).Check()
}

func (*rebootVMEdit) weigh(*scale) {}

func (ref *rebootVMEdit) apply(ed *Editor) *model.Error {
	v, err := ed.handleVM(model.VMRef(*ref))
	if err != nil {
		return err
	}
	if v.Stopped && !ed.base.OffByCrash(v) {
		return cmp.Or(v.CheckHasData(), model.Refuse(model.CodeConflict, "vm", "VM %s is stopped; start it instead", v.Name))
	}
	if err := cmp.Or(ed.checkRoomToAsk(v), ed.startElsewhere(v)); err != nil {
		return err
	}
	v.Restart()
	v.Stopped, v.Suspended, v.Force = false, false, ed.force
	return nil
}

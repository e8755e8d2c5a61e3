package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Attach gives a floating address to a VM, and takes it from any other.
type Attach struct {
	Addr policy.Addr `cbor:"1,keyasint"`
	VM   model.VMRef `cbor:"2,keyasint"`
}

func (a *Attach) check() *model.Error {
	return a.VM.Check()
}

func (*Attach) weigh(s *scale) {
	s.grant()
}

func (a *Attach) apply(ed *Editor) *model.Error {
	old, err := ed.holder(a.Addr)
	if err != nil {
		return err
	}
	v, err := ed.editVMOrAddress(a.VM)
	switch {
	case err != nil:
		return err
	case v == old:
	case ed.base.Doubted(a.Addr):
		return ed.base.DoubtedRefusal(a.Addr, ed.at)
	case v.Floating != 0:
		return model.Refuse(model.CodeConflict, "vm", "VM %s has the floating address %s, and can have only one; detach that first, or in the same change", v.Name, v.Floating)
	case old != nil:
		old.Floating = 0
	}
	if ed.attached == nil {
		ed.attached = map[policy.Addr]id.VM{}
	}
	v.Floating, ed.attached[a.Addr] = a.Addr, v.ID
	return nil
}

package change

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// setLife takes seconds from the draft's command, or zero for no end.
func (ed *Editor) setLife(v *model.VM, seconds int) *model.Error {
	term := model.Term{Life: time.Duration(seconds) * time.Second}
	v.Expires, v.ExpiryDoubted = 0, false
	if seconds != 0 {
		v.Expires = ed.endOf(term)
	}
	return ed.checkTerm(term)
}

// checkLife keeps a protected VM from having a ttl, whichever it is given first.
func checkLife(v *model.VM) *model.Error {
	if v.Safeguards.Protected && v.Expires != 0 {
		return model.Refuse(model.CodeProtected, "ttl_seconds", "a VM cannot be both protected and deleted on time: give up one, with --protect=false or --ttl off")
	}
	return nil
}

// EndVM deletes one of the tenant's VMs if its time was up by then. An extension that the log has first therefore saves it.
// If its owner may have had no chance of that, the VM is only stopped.
func (ed *Editor) EndVM(key id.VM, by model.Time) {
	stored := ed.vm(key)
	if stored == nil || stored.Due() == 0 || stored.Due() > by {
		return
	}
	if !ed.base.ExpiryOnlyStops(stored) {
		_ = (*deleteVMEdit)(&model.VMRef{ID: key}).apply(ed) // It exists, and is not protected.
		return
	}
	v := ed.VMs.Edit(key, stored)
	v.Expires, v.ExpiryDoubted = 0, false
	if !v.Stopped || v.Suspended {
		ed.stop(v)
		ed.Ask(v)
	}
}

package apply

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// keepIfUnproved spares a disk that has just been retired for its successor.
func (w *write) keepIfUnproved(old, successor *model.Disk) {
	if successor != nil && successor.Unproved && old.MayHoldData() {
		kept := old.Retired(false)
		kept.State, kept.Replaced = vm.DiskKept, true
		w.putDisk(kept)
	}
}

func (w *write) deleteReplacedOf(v *model.VM) {
	for _, d := range w.KeptOf(v.Tenant, v.ID) {
		if d.Replaced {
			w.retireDisk(d, false)
		}
	}
}

func (w *write) deleteReplaced(t id.Tenant, target id.Disk) *model.Error {
	d := w.Disk(target)
	switch {
	case w.TenantEntry(t) == nil || !w.actor.Reaches(t):
		return change.NoTenant(t)
	case d == nil || d.Tenant != t:
		return store.NoSuchDisk(target)
	case d.State == vm.DiskKept && !d.Replaced:
		return model.Refuse(model.CodeForbidden, "disk", "only an operator can delete disk %s: %s", d.ID, w.WhyKept(d))
	case d.State == vm.DiskDeleting:
		return nil
	case !w.actor.Handles(w.FindVM(d.VM)):
		return model.Refuse(model.CodeForbidden, "disk", "this token is limited to some groups, and the VM of disk %s is in another", d.ID)
	case !d.Replaced:
		return belongsToVM(d)
	}
	w.retireDisk(d, false)
	w.tell(t, fmt.Sprintf("delete disk %s, which VM %s had before an import", d.ID, w.FindVM(d.VM).Name), d.VM)
	return nil
}

func belongsToVM(d *model.Disk) *model.Error {
	return model.Refuse(model.CodeInUse, "disk", "disk %s belongs to VM %s; delete that VM, or reset its disk", d.ID, d.VMName)
}

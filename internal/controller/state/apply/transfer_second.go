package apply

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// wake has a VM with a Second looked at, at the end of the command.
func (w *write) wake(v *model.VM) {
	if v.Second.Since != 0 {
		w.toWake = append(w.toWake, v.ID)
	}
}

// wakeSeconded does that for all of a tenant's.
func (w *write) wakeSeconded(t id.Tenant) {
	w.toWake = w.AppendSeconded(w.toWake, t)
}

// hasChanged reports whether this command has already changed the tenant's facts. It must not do so again: the floor moves with a grant
// at once, so a revocation of the same version would skip its barrier. A step waits until the first change is enforced, which wakes it.
func (w *write) hasChanged(t id.Tenant) bool { return !w.Ledger().Enforced(t, w.version) }

// awaitOwnVersion makes sure that the VM is among those that are then woken.
func (w *write) awaitOwnVersion(v *model.VM) {
	if v.Second.Since == 0 {
		w.setSecond(v, model.SecondHost{Since: w.version})
	}
}

// setSecond is for a value that binds no other host than the VM's present one does.
func (w *write) setSecond(v *model.VM, second model.SecondHost) {
	next := *v
	next.Second = second
	w.StoreVM(model.Diff[model.VM]{Before: v, After: &next})
}

func (w *write) bindSecond(v *model.VM) {
	switch p := place.New(w.View); {
	case p.Crowded(p.Slot(v.Transfer.To)):
		w.abandonTransfer(v, targetCrowded)
	case w.hasChanged(v.Tenant):
		w.awaitOwnVersion(v)
	default:
		d := w.newDraft()
		now := d.VMs.Edit(v.ID, v)
		now.Transfer.Step, now.Second = model.TransferBinding, model.SecondHost{Host: v.Transfer.To, Since: w.version}
		w.commitStep(d, v, "let a second host pass the traffic of VM "+v.Name+", to move it live")
	}
}

var targetCrowded = fmt.Sprintf("the host that it was bound for now has VMs of %d tenants, which is the limit", policy.MaxTenants)

// advanceSeconded takes the next steps of a VM that has been woken.
func (w *write) advanceSeconded(target id.VM) {
	v := w.FindVM(target)
	switch {
	case v == nil:
		return
	case v.Second.Since == 0 || v.Transfer.Step >= model.TransferBinding:
	case v.Second.Host == 0 && w.Enforced(v.Tenant, v.Second.Since):
		w.setSecond(v, model.SecondHost{})
		w.reviewLater(v.ID)
	case v.Second.Host != 0 && !w.stillRelays(v) && !w.hasChanged(v.Tenant):
		d := w.newDraft()
		d.VMs.Edit(v.ID, v).Second = model.SecondHost{Since: w.version, Former: v.Second.Former}
		w.commitStep(d, v, "let only its own host pass the traffic of VM "+v.Name)
	}
	if v := w.FindVM(target); v.NextDisk != 0 {
		w.advance(v, w.Disk(v.NextDisk))
	}
}

// stillRelays reports whether the host that a guest has left is passing on its floating traffic. That host keeps the time.
func (w *write) stillRelays(v *model.VM) bool {
	if !v.Second.Former || v.Floating == 0 || !w.HostEntry(v.Second.Host).ReachesStore() {
		return false
	}
	return slices.ContainsFunc(w.LeftBy(v.Tenant, v.ID), func(d *model.Disk) bool { return w.Departure(d).Linger })
}

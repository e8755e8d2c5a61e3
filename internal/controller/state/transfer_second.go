package state

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// SecondHost is a live move's part in a VM's binding. Package policy lists the forms that it goes through.
type SecondHost struct {
	// Host is zero while the VM only waits for Since to be enforced.
	Host id.Host `cbor:"1,keyasint,omitempty"`
	// Since is the version of the last step.
	Since id.Version `cbor:"2,keyasint"`
	// Former says that the guest has moved, and Host is the one that it has left.
	Former bool `cbor:"3,keyasint,omitempty"`
}

func (s *State) indexSecond(v, was, now *VM) {
	switch key := (tenantVM{v.Tenant, v.ID}); {
	case now.Second.Since != 0:
		s.seconded.Add(s.gen, key)
	case was.Second.Since != 0:
		s.seconded.Delete(s.gen, key)
	}
}

// wake has a VM with a Second looked at, at the end of the command.
func (w *write) wake(v *VM) {
	if v.Second.Since != 0 {
		w.toWake = append(w.toWake, v.ID)
	}
}

// wakeSeconded does that for all of a tenant's.
func (w *write) wakeSeconded(t id.Tenant) {
	if w.seconded.Len() == 0 {
		return
	}
	for key := range w.seconded.From(tenantVM{tenant: t}) {
		if key.tenant != t {
			break
		}
		w.toWake = append(w.toWake, key.vm)
	}
}

// hasChanged reports whether this command has already changed the tenant's facts. It must not do so again: the floor moves with a grant
// at once, so a revocation of the same version would skip its barrier. A step waits until the first change is enforced, which wakes it.
func (w *write) hasChanged(t id.Tenant) bool { return !w.ledger.Enforced(t, w.version) }

// awaitOwnVersion makes sure that the VM is among those that are then woken.
func (w *write) awaitOwnVersion(v *VM) {
	if v.Second.Since == 0 {
		w.setSecond(v, SecondHost{Since: w.version})
	}
}

// setSecond is for a value that binds no other host than the VM's present one does.
func (w *write) setSecond(v *VM, second SecondHost) {
	next := *v
	next.Second = second
	w.storeVM(Diff[VM]{v, &next})
}

func (w *write) bindSecond(v *VM) {
	switch p := w.newPlacer(); {
	case p.crowded(p.slot(v.Transfer.To)):
		w.abandonTransfer(v, targetCrowded)
	case w.hasChanged(v.Tenant):
		w.awaitOwnVersion(v)
	default:
		d := w.newDraft()
		now := d.vms.edit(v.ID, v)
		now.Transfer.Step, now.Second = TransferBinding, SecondHost{Host: v.Transfer.To, Since: w.version}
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
	case v.Second.Since == 0 || v.Transfer.Step >= TransferBinding:
	case v.Second.Host == 0 && w.Enforced(v.Tenant, v.Second.Since):
		w.setSecond(v, SecondHost{})
		w.reviewLater(v.ID)
	case v.Second.Host != 0 && !w.stillRelays(v) && !w.hasChanged(v.Tenant):
		d := w.newDraft()
		d.vms.edit(v.ID, v).Second = SecondHost{Since: w.version, Former: v.Second.Former}
		w.commitStep(d, v, "let only its own host pass the traffic of VM "+v.Name)
	}
	if v := w.FindVM(target); v.NextDisk != 0 {
		w.advance(v, w.Disk(v.NextDisk))
	}
}

// stillRelays reports whether the host that a guest has left is passing on its floating traffic. That host keeps the time.
func (w *write) stillRelays(v *VM) bool {
	former := w.hosts.Get(v.Second.Host)
	if !v.Second.Former || v.Floating == 0 || !former.reachesStore() {
		return false
	}
	for _, d := range former.disks.All() {
		if w.departure(d).Linger {
			return true
		}
	}
	return false
}

// askArrival is ask for a write that repeats a move. After a live one it waits for the former host too, as the first write does.
func (d *draft) askArrival(v *VM) {
	if v.Second.Former && v.NextDisk == 0 {
		d.askTransfer(v)
	} else {
		d.ask(v)
	}
}

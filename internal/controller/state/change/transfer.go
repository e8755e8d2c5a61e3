package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// stageTransfer replaces any transfer that the draft's copy of a VM has. A draft stages one disk for a VM at most: see checkAsStored.
func (d *Draft) stageTransfer(v *model.VM, t model.Transfer, on id.Host, sizeMiB int, base model.BaseFile, from vm.Source) {
	if d.base.HoldsStartBack(v) {
		t.Step, t.Started, v.Transfer.Started = max(t.Step, model.TransferStopping), true, false
	}
	d.base.EndTransfer(v)
	d.stageDisk(v, on, sizeMiB, base, from)
	v.Transfer = t
	if v.Halted() {
		v.RestartKeepingForce()
	}
	d.askTransfer(v)
}

// startElsewhere comes before a tenant starts a VM. If its host is in maintenance, the VM's move takes a turn at once and holds it off,
// so that it starts on its target.
func (ed *Editor) startElsewhere(v *model.VM) *model.Error {
	h, off := ed.base.HostEntry(v.Host), v.IsOff() && !v.Halted()
	if v.Stopped && !v.MayRun() {
		off, v.Transfer.Started = true, v.Halted()
	}
	switch {
	case h == nil || !h.Maintenance || !off || v.Halted() && v.Transfer.To != 0:
	case v.Transfer.Step == model.TransferPreparing && v.NextDisk != store.UnnamedDisk:
		v.Transfer.Step, v.Transfer.Started = model.TransferStopping, true
		return ed.base.CheckNotCapturing(v)
	case !ed.Operator:
		return InMaintenance(v)
	}
	return nil
}

func InMaintenance(v *model.VM) *model.Error {
	return model.Refuse(model.CodeConflict, "vm", "the host of VM %s is in maintenance; the VM can start once the operator has moved it, or has ended that", v.Name)
}

// AskArrival is ask for a write that repeats a move. After a live one it waits for the former host too, as the first write does.
func (d *Draft) AskArrival(v *model.VM) {
	if v.Second.Former && v.NextDisk == 0 {
		d.askTransfer(v)
	} else {
		d.Ask(v)
	}
}

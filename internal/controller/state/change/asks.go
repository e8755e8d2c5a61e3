package change

import "github.com/palisade-cloud/palisade/internal/controller/state/model"

// askTransfer is ask for a write that also waits for the VM's transfer.
func (d *Draft) askTransfer(v *model.VM) {
	d.Ask(v)
	d.Transfers = append(d.Transfers, v.ID)
}

// MaxOpenConditions bounds a tenant's asks together, since one command can end them all. Beyond it, each VM still takes a first one.
const MaxOpenConditions = 200_000

// Ask makes the write wait for the draft's copy of a VM. It comes before the edit.
func (d *Draft) Ask(v *model.VM) {
	d.Asked = append(d.Asked, v.ID)
}

// checkRoomToAsk refuses an edit that would add to a debt which is at its bound.
func (ed *Editor) checkRoomToAsk(v *model.VM) *model.Error {
	owed := ed.base.Debt(v.ID)
	switch {
	case owed == nil || ed.base.ReportedTrouble(ed.Tenant.VM(v.ID)) != "":
		return nil
	case len(owed.Asks) >= model.MaxOpenAsks:
		return model.Refuse(model.CodeWindowFull, "vm", "%d changes are waiting for the host of VM %s; try again once it has answered", model.MaxOpenAsks, v.Name)
	case ed.base.OpenConditions(v.Tenant) >= MaxOpenConditions:
		return model.Refuse(model.CodeWindowFull, "vm", "too many of this tenant's starts and stops are waiting for hosts; try again once that of VM %s has answered", v.Name)
	}
	return nil
}

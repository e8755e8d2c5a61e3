package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// recoverVMEdit brings a VM whose host is dead back on another, from its newest sound snapshot. To repeat it waits for one that is under way.
type recoverVMEdit model.VMRef

func (e *recoverVMEdit) check() *model.Error { return (*model.VMRef)(e).Check() }

func (*recoverVMEdit) weigh(s *scale) { new(MoveVM).weigh(s) }

func (e *recoverVMEdit) apply(ed *Editor) *model.Error {
	v, err := ed.handleVM(model.VMRef(*e))
	switch {
	case err != nil:
		return err
	case !v.HasDisk():
		return store.NoDisk(v)
	case v.DiskLost:
		return v.CheckHasData()
	case v.Recovering != 0 && (v.Disk == 0 || !ed.base.IsDead(v.Host)):
		return nil
	case ed.checkAsStored(v, "recover") != nil:
		return ed.checkAsStored(v, "recover")
	case !ed.base.IsDead(v.Host) && ed.base.Disk(v.Disk).RecoveredTo != 0:
		return ed.repeatRecovery(v)
	case !ed.base.IsDead(v.Host):
		return model.Refuse(model.CodeConflict, "vm", "the host of VM %s is not known to be dead, so the VM still has its disk; to go back to a snapshot all the same, stop the VM and restore that", v.Name)
	}
	from, obstacle := ed.base.RecoveryOf(v)
	if from == nil {
		return model.Refuse(model.CodeConflict, "vm", "VM %s cannot be recovered: %s", v.Name, obstacle)
	}
	ed.Recover(v, from, 0)
	return ed.checkSnapshotsInScope(v)
}

// repeatRecovery waits for a recovered guest's first boot. A later success could pass for a new recovery, from a host that has only just died.
func (ed *Editor) repeatRecovery(v *model.VM) *model.Error {
	if !v.HasRun && !v.Stopped {
		return nil
	}
	d := ed.base.Disk(v.Disk)
	return model.Refuse(model.CodeConflict, "vm", "VM %s has already been recovered, and went back to %s, from snapshot %s; its present host is not known to be dead",
		v.Name, ed.base.Calendar().Date(d.RecoveredTo), d.Snapshot)
}

// Recover is Move for a VM of the draft that is to go on from a snapshot. One that is stopped stays so, but gets its disk at once.
// One that was in rescue is stopped, since only its owner may let its own disk boot.
func (d *Draft) Recover(v *model.VM, from *model.DiskSnapshot, to id.Host) {
	if v.Rescue != nil {
		v.Stopped, v.Suspended = true, false
	}
	d.Move(v, to, false)
	v.RecoverFrom(from)
}

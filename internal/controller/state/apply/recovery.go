package apply

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// recoveries is what a drain makes of the VMs that have data on a dead host.
type recoveries struct {
	from map[id.VM]*model.DiskSnapshot
	// left is the failure that names those which stay, with their disks. They run again if the host returns.
	left *model.Failure
}

// planRecoveries also returns the VMs that leave.
func (w *write) planRecoveries(h *store.HostEntry, vms []*model.VM) (r recoveries, leaving []*model.VM, _ *model.Error) {
	if !w.IsDead(h.ID) {
		return r, nil, model.Refuse(model.CodeConflict, "", "host %s may still hold a lease and its disks, so a plain drain loses nothing; if it has only just died, try again in a moment, or declare it off", h.Name)
	}
	r.from = map[id.VM]*model.DiskSnapshot{}
	var stranded []string
	for _, v := range vms {
		if !w.TakesDiskAlong(v) {
			leaving = append(leaving, v)
		} else if from, obstacle := w.RecoveryOf(v); from != nil {
			leaving, r.from[v.ID] = append(leaving, v), from
		} else {
			r.left, stranded = &model.Failure{VM: v.ID}, append(stranded, fmt.Sprintf("%s/%s (%s)", w.TenantEntry(v.Tenant).Name, v.Name, obstacle))
		}
	}
	if r.left != nil {
		r.left.Why = fmt.Sprintf("these VMs stay off, with their disks on host %s: %s", h.Name, model.ListNames(stranded, len(stranded)))
	}
	return r, leaving, nil
}

// asPlaced returns a VM as its next host will have it.
func (r recoveries) asPlaced(v *model.VM) *model.VM {
	if from := r.from[v.ID]; from != nil {
		v = new(*v)
		v.RecoverFrom(from)
	}
	return v
}

// recoverFromEarlier follows a VM's failure, and goes back a snapshot if its recovery has met damage. A disk that is Unnoted has never booted.
func (w *write) recoverFromEarlier(target id.VM) {
	v := w.FindVM(target)
	if v.Recovering == 0 || v.NextDisk != 0 || !w.FindSnapshot(v.Recovering).Signs.Has(vm.SnapshotDamaged) || !w.Disk(v.Disk).Unnoted {
		return
	}
	if earlier := w.NewestUsable(v.ID); earlier != nil {
		d := w.newDraft()
		now := d.VMs.Edit(v.ID, v)
		now.RecoverFrom(earlier)
		now.Restart()
		w.toTell = append(w.toTell, tiding{v.Tenant, v.ID, fmt.Sprintf("the recovery of %s gives up the damaged %s", v.ID, w.FindSnapshot(v.Recovering))})
		w.commit(d)
	}
}

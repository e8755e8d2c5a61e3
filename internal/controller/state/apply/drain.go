package apply

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/place"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (w *write) drainHost(h *store.HostEntry, c *DrainHost) *model.Error {
	vms, arriving := w.VMsOn(h), w.handedTo(h)
	if h.Cordoned && len(vms)+len(arriving) == 0 && (h.Maintenance || !c.Maintenance) {
		w.awaitDrain(h, c.Maintenance)
		return nil
	}
	var recovered recoveries
	var err *model.Error
	switch {
	case c.LoseDisks && c.FromSnapshots:
		err = model.Refuse(model.CodeInvalid, "from_snapshots", "recover the VMs from their snapshots first, and then discard the disks of any that stay")
	case c.LoseDisks:
		err = w.checkNoneProtected(vms)
	case c.FromSnapshots:
		recovered, vms, err = w.planRecoveries(h, vms)
	}
	if err != nil {
		return err
	}
	copied := func(v *model.VM) bool { return !c.LoseDisks && !c.FromSnapshots && w.TakesDiskAlong(v) }
	resumed := func(v *model.VM) bool { return copied(v) && w.IsBoundForLiveHost(v) && !w.WouldShutDown(v, c.Live) }
	toPlace := slices.DeleteFunc(slices.Clone(vms), resumed)
	if err := w.checkAllCopyable(slices.DeleteFunc(slices.Clone(toPlace), func(v *model.VM) bool { return !copied(v) }), c.Live); err != nil {
		return err
	}
	targets := recovered.targets
	if !c.FromSnapshots {
		if targets, err = place.ChooseAll(w.View, toPlace, h.ID); err != nil {
			return err
		}
	}
	d, blanked := w.newDraft(), 0
	for _, v := range vms {
		v = d.VMs.Edit(v.ID, v)
		d.Ask(v)
		switch {
		case recovered.from[v.ID] != nil:
			d.Recover(v, recovered.from[v.ID], targets[v.ID])
		case resumed(v):
			d.ResumeMove(v, c.Force, c.Live)
		case copied(v):
			d.StageMove(v, model.Transfer{To: targets[v.ID], Force: c.Force, Live: c.Live})
		default:
			blanked += model.CountTrue(d.LeaveDisk(v, targets[v.ID], false))
		}
		w.result.VMs = append(w.result.VMs, v.ID)
	}
	w.UpdateHost(h, func() { h.Cordoned, h.Maintenance = true, h.Maintenance || c.Maintenance })
	w.followTransfersOfHost(h.ID)
	w.result.Affected = w.commitMoves(d, "the operator drained the host")
	if recovered.left != nil {
		w.failDrain(w.version, recovered.left)
		w.result.WaitsForVMs = true
	}
	w.awaitDrain(h, c.Maintenance)
	for _, v := range arriving { // The cordon recalls each.
		w.addAsk(v, model.Ask{Version: w.version, Off: v.Stopped, Staged: v.NextDisk, Stay: true})
	}
	what := fmt.Sprintf("drain host %s, moving %d VMs", h.Name, len(vms))
	if c.Maintenance {
		what += ", for its maintenance"
	}
	if blanked > 0 {
		what += fmt.Sprintf(", and discarding the disks of %d", blanked)
	}
	if c.FromSnapshots {
		what += fmt.Sprintf(", and recovering %d from snapshots", len(recovered.from))
	}
	if recovered.left != nil {
		what += "; " + recovered.left.Why
	}
	w.record(id.Fleet, what, w.result.Affected...)
	return nil
}

// handedTo lists the VMs whose guests may have left for a host, though the log still has them elsewhere.
func (w *write) handedTo(h *store.HostEntry) (vms []*model.VM) {
	for _, d := range w.StagedAt(h.ID) {
		if v := w.FindVM(d.VM); d.Host == h.ID && v.MayHaveLeft() {
			vms = append(vms, v)
		}
	}
	return vms
}

func (w *write) checkAllCopyable(vms []*model.VM, live bool) *model.Error {
	for _, v := range vms {
		name := w.TenantEntry(v.Tenant).Name + "/" + v.Name
		if err := w.CheckCopyable(v, name, live); err != nil {
			return err
		}
	}
	return nil
}

func (w *write) checkNoneProtected(vms []*model.VM) *model.Error {
	var names []string
	for _, v := range vms {
		if v.Safeguards.Protected && w.TakesDiskAlong(v) {
			names = append(names, w.TenantEntry(v.Tenant).Name+"/"+v.Name)
		}
	}
	if names != nil {
		return model.Refuse(model.CodeProtected, "", "the disks of protected VMs cannot be discarded until that is lifted: %s", model.ListNames(names, len(names)))
	}
	return nil
}

// awaitDrain makes a drain wait for all that has left the host, by whichever command: until no old copy can
// pass traffic, and the VMs of earlier drains have started.
func (w *write) awaitDrain(h *store.HostEntry, maintenance bool) {
	d, tenants := w.newDraft(), slices.Concat(w.Ledger().Host(h.ID).Tenants())
	for _, moved := range h.Drained {
		if v := w.FindVM(moved); v != nil && v.Placed != w.version && w.isStillArriving(v, h) {
			w.result.VMs, tenants = append(w.result.VMs, v.ID), append(tenants, v.Tenant)
			d.AskArrival(d.VMs.Edit(v.ID, v))
		}
	}
	w.storeAsks(d)
	h.Drained, w.result.Affected = slices.Clone(w.result.VMs), model.SortedSet(tenants)
	for _, t := range w.result.Affected {
		w.follow(t)
	}
	if failure := w.StrayGuestOn(h, maintenance); failure != nil {
		w.failDrain(w.version, failure)
		w.result.WaitsForVMs = true
	} else if maintenance && slices.ContainsFunc(h.Disks(), func(d *model.Disk) bool { return d.State == vm.DiskDeleting && d.MayBeOccupied }) {
		h.Maintenances, w.result.WaitsForVMs = append(w.OpenMaintenances(h), w.version), true
	}
}

func (w *write) failDrain(v id.Version, failure *model.Failure) {
	op, _ := w.FindOperation(id.Fleet, v)
	op.Failure = cmp.Or(op.Failure, failure)
	w.StoreOperation(op)
	w.forgetFailures(id.Fleet)
}

// failMaintenances follows the keeping of disks that a host was to erase, since their guests may now run on.
func (w *write) failMaintenances(h *store.HostEntry) {
	if failure := w.StrayGuestOn(h, true); failure != nil {
		for _, v := range w.OpenMaintenances(h) {
			w.failDrain(v, failure)
		}
	}
	h.Maintenances = nil
}

// isStillArriving reports whether a VM that has left a host has yet to start, or to be enforced, where it went.
func (w *write) isStillArriving(v *model.VM, from *store.HostEntry) bool {
	if v.Disk == 0 {
		return !v.HasRun && !v.Stopped || !w.Enforced(v.Tenant, v.Placed)
	}
	return v.Host != from.ID && (w.Debt(v.ID) != nil || !w.Enforced(v.Tenant, v.Placed))
}

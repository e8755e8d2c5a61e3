package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func (w *write) drainHost(h *host, c *DrainHost) *Error {
	vms, arriving := w.vmsOn(h), w.handedTo(h)
	if h.Cordoned && len(vms)+len(arriving) == 0 && (h.Maintenance || !c.Maintenance) {
		w.awaitDrain(h, c.Maintenance)
		return nil
	}
	copied := func(v *VM) bool { return !c.LoseDisks && w.takesDiskAlong(v) }
	resumed := func(v *VM) bool { return copied(v) && w.isBoundForLiveHost(v) && !w.wouldShutDown(v, c.Live) }
	toPlace := slices.DeleteFunc(slices.Clone(vms), resumed)
	if err := w.checkAllCopyable(slices.DeleteFunc(slices.Clone(toPlace), func(v *VM) bool { return !copied(v) }), c.Live); err != nil {
		return err
	}
	targets, err := w.chooseAll(toPlace, h.ID)
	if err != nil {
		return err
	}
	d, blanked := w.newDraft(), 0
	for _, v := range vms {
		v = d.vms.edit(v.ID, v)
		d.ask(v)
		switch {
		case resumed(v):
			d.resumeMove(v, c.Force, c.Live)
		case copied(v):
			d.stageMove(v, Transfer{To: targets[v.ID], Force: c.Force, Live: c.Live})
		default:
			blanked += set(d.leaveDisk(v, targets[v.ID], false))
		}
		w.result.VMs = append(w.result.VMs, v.ID)
	}
	w.updateHost(h, func() { h.Cordoned, h.Maintenance = true, h.Maintenance || c.Maintenance })
	w.followTransfersOfHost(h.ID)
	w.result.Affected = w.commitMoves(d, "the operator drained the host")
	w.awaitDrain(h, c.Maintenance)
	for _, v := range arriving { // The cordon recalls each.
		w.addAsk(v, ask{Version: w.version, Off: v.Stopped, Staged: v.NextDisk, Stay: true})
	}
	what := fmt.Sprintf("drain host %s, moving %d VMs", h.Name, len(vms))
	if c.Maintenance {
		what += ", for its maintenance"
	}
	if blanked > 0 {
		what += fmt.Sprintf(", and discarding the disks of %d", blanked)
	}
	w.record(id.Fleet, what, w.result.Affected...)
	return nil
}

// handedTo lists the VMs whose guests may have left for a host, though the log still has them elsewhere.
func (w *write) handedTo(h *host) (vms []*VM) {
	for _, d := range w.stagedAt(h.ID) {
		if v := w.FindVM(d.VM); d.Host == h.ID && v.mayHaveLeft() {
			vms = append(vms, v)
		}
	}
	return vms
}

func (w *write) checkAllCopyable(vms []*VM, live bool) *Error {
	for _, v := range vms {
		name := w.tenants.Get(v.Tenant).Name + "/" + v.Name
		if err := w.checkCopyable(v, name, live); err != nil {
			return err
		}
	}
	return nil
}

// awaitDrain makes a drain wait for all that has left the host, by whichever command: until no old copy can
// pass traffic, and the VMs of earlier drains have started.
func (w *write) awaitDrain(h *host, maintenance bool) {
	d, tenants := w.newDraft(), slices.Concat(w.ledger.Host(h.ID).Tenants())
	for _, moved := range h.Drained {
		if v := w.FindVM(moved); v != nil && v.Placed != w.version && w.isStillArriving(v, h) {
			w.result.VMs, tenants = append(w.result.VMs, v.ID), append(tenants, v.Tenant)
			d.askArrival(d.vms.edit(v.ID, v))
		}
	}
	w.storeAsks(d)
	h.Drained, w.result.Affected = slices.Clone(w.result.VMs), sortedSet(tenants)
	for _, t := range w.result.Affected {
		w.follow(t)
	}
	if failure := w.strayGuestOn(h, maintenance); failure != nil {
		w.failDrain(w.version, failure)
		w.result.WaitsForVMs = true
	} else if maintenance && slices.ContainsFunc(h.disks.Values(), func(d *Disk) bool { return d.State == vm.DiskDeleting && d.MayBeOccupied }) {
		h.Maintenances, w.result.WaitsForVMs = append(w.openMaintenances(h), w.version), true
	}
}

func (w *write) failDrain(v id.Version, failure *Failure) {
	op, _ := w.operations.find(id.Fleet, v)
	op.Failure = cmp.Or(op.Failure, failure)
	w.storeOperation(op)
	w.forgetFailures(id.Fleet)
}

// openMaintenances returns those of the host's Maintenances that are not yet done.
func (s *State) openMaintenances(h *host) []id.Version {
	return slices.DeleteFunc(slices.Clone(h.Maintenances), func(v id.Version) bool { return !s.isOpen(id.Fleet, v) && len(s.RollingOut(v)) == 0 })
}

// failMaintenances follows the keeping of disks that a host was to erase, since their guests may now run on.
func (w *write) failMaintenances(h *host) {
	if failure := w.strayGuestOn(h, true); failure != nil {
		for _, v := range w.openMaintenances(h) {
			w.failDrain(v, failure)
		}
	}
	h.Maintenances = nil
}

// strayGuestOn returns the failure of a drain whose host may run a guest that no VM has. Its disk may be the newest that there is.
// A silent host fails only its maintenance, since a plain drain is how its VMs are recovered.
func (s *State) strayGuestOn(h *host, maintenance bool) *Failure {
	if s.owesCensus(h) {
		return &Failure{Why: fmt.Sprintf("host %s has yet to say whether it runs a guest that the restored backup lacks; drain it again once it has rejoined with its store, or is declared off", h.Name)}
	}
	for _, d := range h.disks.Values() {
		switch {
		case d.State != vm.DiskKept || s.ledger.Host(h.ID).Off:
		case d.MayBeOccupied && maintenance:
			return &Failure{d.VM, fmt.Sprintf("host %s has yet to say whether a guest still runs on the kept disk %s; ask again once its agent is back, or it is declared off", h.Name, d.ID)}
		case d.Signs.Has(vm.Occupied):
			return &Failure{d.VM, fmt.Sprintf("host %s still runs a guest on the kept disk %s; drain it again once that has shut down, or after `palisade disk cut-power %[2]s`", h.Name, d.ID)}
		}
	}
	return nil
}

// isStillArriving reports whether a VM that has left a host has yet to start, or to be enforced, where it went.
func (w *write) isStillArriving(v *VM, from *host) bool {
	if v.Disk == 0 {
		return !v.HasRun && !v.Stopped || !w.Enforced(v.Tenant, v.Placed)
	}
	return v.Host != from.ID && (w.operations.debt.Get(v.ID) != nil || !w.Enforced(v.Tenant, v.Placed))
}

// startElsewhere comes before a tenant starts a VM. If its host is in maintenance, the VM's move takes a turn at once and holds it off,
// so that it starts on its target.
func (ed *editor) startElsewhere(v *VM) *Error {
	h, off := ed.base.hosts.Get(v.Host), v.isOff() && !v.halted()
	if v.Stopped && !v.mayRun() {
		off, v.Transfer.Started = true, v.halted()
	}
	switch {
	case h == nil || !h.Maintenance || !off || v.halted() && v.Transfer.To != 0:
	case v.Transfer.Step == TransferPreparing && v.NextDisk != unnamedDisk:
		v.Transfer.Step, v.Transfer.Started = TransferStopping, true
		return ed.base.checkNotCapturing(v)
	case !ed.operator:
		return inMaintenance(v)
	}
	return nil
}

func inMaintenance(v *VM) *Error {
	return refuse(CodeConflict, "vm", "the host of VM %s is in maintenance; the VM can start once the operator has moved it, or has ended that", v.Name)
}

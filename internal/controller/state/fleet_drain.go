package state

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

func (w *write) drainHost(h *host, c *DrainHost) *Error {
	vms := w.vmsOn(h)
	if h.Cordoned && len(vms) == 0 && (h.Maintenance || !c.Maintenance) {
		w.awaitDrain(h)
		return nil
	}
	copied := func(v *VM) bool { return !c.LoseDisks && w.takesDiskAlong(v) }
	resumed := func(v *VM) bool { return copied(v) && w.isBoundForLiveHost(v) }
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
			blanked += set(v.Disk != 0 && w.Disk(v.Disk).mayHoldData())
			d.move(v, targets[v.ID], false)
		}
		w.result.VMs = append(w.result.VMs, v.ID)
	}
	w.updateHost(h, func() { h.Cordoned, h.Maintenance = true, h.Maintenance || c.Maintenance })
	w.followTransfersOfHost(h.ID)
	w.result.Affected = w.commitMoves(d, "the operator drained the host")
	w.awaitDrain(h)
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

func (w *write) checkAllCopyable(vms []*VM, live bool) *Error {
	var names []string
	for _, v := range vms {
		name := w.tenants.Get(v.Tenant).Name + "/" + v.Name
		if !w.holds(revision.MovesKeepDisks) {
			names = append(names, name)
		} else if err := w.checkCopyable(v, name, live); err != nil {
			return err
		}
	}
	if len(names) > 0 {
		return wouldLoseDisksBefore040(sortedSet(names))
	}
	return nil
}

// awaitDrain makes a drain wait for all that has left the host, by whichever command: until no old copy can
// pass traffic, and the VMs of earlier drains have started.
func (w *write) awaitDrain(h *host) {
	if !w.holds(revision.DrainsWait) {
		return
	}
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
}

// isStillArriving reports whether a VM that has left a host has yet to start, or to be enforced, where it went.
func (w *write) isStillArriving(v *VM, from *host) bool {
	if !w.holds(revision.MovesKeepDisks) || v.Disk == 0 {
		return !v.HasRun && !v.Stopped || !w.Enforced(v.Tenant, v.Placed)
	}
	return v.Host != from.ID && (w.operations.debt.Get(v.ID) != nil || !w.Enforced(v.Tenant, v.Placed))
}

// startElsewhere comes before a tenant starts a VM. If its host is in maintenance, the VM's move takes a turn at once and holds it off,
// so that it starts on its target.
func (ed *editor) startElsewhere(v *VM) *Error {
	h := ed.base.hosts.Get(v.Host)
	switch {
	case h == nil || !h.Maintenance || !v.isOff() || v.halted():
	case v.Transfer.Step == TransferPreparing && v.NextDisk != unnamedDisk:
		v.Transfer.Step = TransferStopping
		return ed.base.checkNotCapturing(v)
	case !ed.operator:
		return refuse(CodeConflict, "vm", "the host of VM %s is in maintenance; the VM can start once the operator has moved it, or has ended that", v.Name)
	}
	return nil
}

package state

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A tenant that has more VMs than one step of a sweep handles loses its traffic and its tokens in the first command.
// It keeps its name and its other records until the step that deletes its last VM.

func (t *Tenant) isBeingDeleted() bool { return t.PowerSweep != nil && t.PowerSweep.Deletes }

func beingDeleted(name string) *Error {
	return refuse(CodeConflict, "tenant", "tenant %s is being deleted, which cannot be called off", name)
}

func (w *write) deleteTenant(c *DeleteTenant) *Error {
	t := w.editTenant(c.Tenant)
	if t == nil {
		return noTenant(c.Tenant)
	}
	if c.IfEmpty && t.Usage.VMs > 0 {
		return refuse(CodeInUse, "tenant", "tenant %s has VMs (%d)", t.Name, t.Usage.VMs)
	}
	if n := len(w.liveSnapshots(t.ID)); c.IfEmpty && n > 0 {
		return refuse(CodeInUse, "tenant", "tenant %s has snapshots (%d)", t.Name, n)
	}
	if !t.isBeingDeleted() && t.Usage.VMs <= SweptAtOnce {
		w.removeTenant(t)
		return nil
	}
	sweep := PowerSweep{Left: t.vmNames.Values(), Deletes: true, Askers: []id.Version{w.version}}
	if t.PowerSweep != nil {
		sweep.Askers = slices.Concat(t.PowerSweep.Askers, sweep.Askers)
	}
	w.stepDeletion(t, sweep)
	if t.isBeingDeleted() {
		w.tell(t.ID, "begin to delete the tenant")
		w.record(id.Fleet, fmt.Sprintf("begin to delete tenant %s (%s)", t.Name, t.ID), t.ID)
	}
	return nil
}

// stepDeletion deletes the next VMs of a sweep, and stores what remains of it.
func (w *write) stepDeletion(t *tenant, sweep PowerSweep) {
	t.PowerSweep = &sweep
	w.powerSweeps.Set(w.gen, t.ID, t.PowerSweep)
	w.follow(t.ID) // An earlier step or quarantine may still be on its way to hosts.
	if len(sweep.Left) <= SweptAtOnce {
		w.removeTenant(t)
		return
	}
	before := t.Quarantines
	ed := &editor{draft: w.newDraft(), tenant: t, quarantines: before, sweep: t.PowerSweep}
	_ = place(&ed.quarantines, Quarantine{ByOperator: true, Suspends: true, Since: w.at, Reason: "it is being deleted"}) // Only a bad reason is refused.
	for _, v := range ed.nextSwept() {
		ed.vms.remove(v, w.FindVM(v))
	}
	e := ed.effect()
	ed.withholdRules(e.of(t.ID))
	w.store(ed.draft, e)
	t.Quarantines = ed.quarantines
	// The last step follows all the others, so those between need no conditions. One late host would have them all end in one command.
	if slices.Contains(sweep.Askers, w.version) {
		w.awaitDeleted(e.vms, sweep.Askers)
	}
	w.dropTokensOf(t.ID)
	w.recordChange(ed, e, before)
}

// awaitDeleted makes some writes wait until hosts enforce the deletions that this command has stored.
// To ask before they are stored would fail those writes for any VM that was in trouble.
func (w *write) awaitDeleted(deleted []Diff[VM], askers []id.Version) {
	for _, diff := range deleted {
		v := diff.Before
		if w.operations.debt.Get(v.ID) == nil {
			w.storeDebt(&debt{VM: v.ID, Tenant: v.Tenant, Deleted: w.version})
		}
		w.addAsks(v, askers, true)
	}
}

func (w *write) dropTokensOf(t id.Tenant) {
	for _, token := range w.tokensOwnedBy(t) {
		w.dropToken(token)
	}
}

// removeTenant deletes a tenant with all that it still has.
func (w *write) removeTenant(t *tenant) {
	d, target := w.newDraft(), t.ID
	for _, v := range t.vmNames.Values() {
		d.vms.remove(v, w.FindVM(v))
	}
	for _, g := range t.groupNames.Values() {
		d.groups.remove(g, w.findGroup(g))
	}
	dropBlocks(d, t)
	e := w.commit(d)
	if len(*e.of(target)) == 0 {
		w.follow(target)
	}
	if t.isBeingDeleted() {
		w.awaitDeleted(e.vms, t.PowerSweep.Askers)
	}
	last := w.record(target, "delete the tenant")
	last.Blocks, last.Deleted, last.Released = e.blocks, t.Name, t.floating.Keys()
	w.recordDiffs(last, e.groups, e.vms)
	if t.Quarantines != nil {
		last.Cut = &[2][]Quarantine{t.Quarantines}
	}
	for _, a := range t.floating.Keys() {
		w.releaseFloating(t, a)
	}
	w.dropTokensOf(target)
	w.deleteSnapshotsOf(target)
	if t.PowerSweep != nil {
		w.endSweep(t)
	}
	w.tenants.Delete(w.gen, target)
	w.tenantNames.Delete(w.gen, fold.Text(t.Name))
	w.retired.Delete(w.gen, target)
	w.receipts.forget(target)
	w.forgetFailures(target)
	what := fmt.Sprintf("delete tenant %s (%s)", t.Name, target)
	if left := w.Outlasting(target); len(left) > 0 {
		what += fmt.Sprintf(", of whose disks %d stay on their hosts", len(left))
	}
	w.record(id.Fleet, what, target)
}

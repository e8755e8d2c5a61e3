package apply

import (
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func (w *write) deleteTenant(c *DeleteTenant) *model.Error {
	t := w.EditTenant(c.Tenant)
	if t == nil {
		return change.NoTenant(c.Tenant)
	}
	if c.IfEmpty && t.Usage.VMs > 0 {
		return model.Refuse(model.CodeInUse, "tenant", "tenant %s has VMs (%d)", t.Name, t.Usage.VMs)
	}
	if n := len(w.LiveSnapshots(t.ID)); c.IfEmpty && n > 0 {
		return model.Refuse(model.CodeInUse, "tenant", "tenant %s has snapshots (%d)", t.Name, n)
	}
	if v := t.FirstProtected(); v != nil {
		return v.CheckNotProtected("be deleted with its tenant")
	}
	if !t.IsBeingDeleted() && t.Usage.VMs <= model.SweptAtOnce {
		w.removeTenant(t)
		return nil
	}
	sweep := model.PowerSweep{Left: t.VMNames().IDs(), Deletes: true, Askers: []id.Version{w.version}}
	if t.PowerSweep != nil {
		sweep.Askers = slices.Concat(t.PowerSweep.Askers, sweep.Askers)
	}
	w.stepDeletion(t, sweep)
	if t.IsBeingDeleted() {
		w.tell(t.ID, "begin to delete the tenant")
		w.record(id.Fleet, fmt.Sprintf("begin to delete tenant %s (%s)", t.Name, t.ID), t.ID)
	}
	return nil
}

// stepDeletion deletes the next VMs of a sweep, and stores what remains of it.
func (w *write) stepDeletion(t *store.TenantEntry, sweep model.PowerSweep) {
	w.SetPowerSweep(t, &sweep)
	w.follow(t.ID) // An earlier step or quarantine may still be on its way to hosts.
	if len(sweep.Left) <= model.SweptAtOnce {
		w.removeTenant(t)
		return
	}
	before := t.Quarantines
	ed := &change.Editor{Draft: w.newDraft(), Tenant: t, Quarantines: before, Sweep: t.PowerSweep}
	_ = change.PlaceQuarantine(&ed.Quarantines, model.Quarantine{ByOperator: true, Suspends: true, Since: w.at, Reason: "it is being deleted"}) // Only a bad reason is refused.
	for _, v := range ed.NextSwept() {
		ed.VMs.Remove(v, t.VM(v))
	}
	e := ed.Effect()
	ed.WithholdRules(e.Of(t.ID))
	w.store(ed.Draft, e)
	t.Quarantines = ed.Quarantines
	// The last step follows all the others, so those between need no conditions. One late host would have them all end in one command.
	if slices.Contains(sweep.Askers, w.version) {
		w.awaitDeleted(e.VMs, sweep.Askers)
	}
	w.dropTokensOf(t.ID)
	w.recordChange(ed, e, before)
}

// awaitDeleted makes some writes wait until hosts enforce the deletions that this command has stored.
// To ask before they are stored would fail those writes for any VM that was in trouble.
func (w *write) awaitDeleted(deleted []model.Diff[model.VM], askers []id.Version) {
	for _, diff := range deleted {
		v := diff.Before
		if w.Debt(v.ID) == nil {
			w.StoreDebt(&model.Debt{VM: v.ID, Tenant: v.Tenant, Deleted: w.version})
		}
		w.addAsks(v, askers, true)
	}
}

func (w *write) dropTokensOf(t id.Tenant) {
	for _, token := range w.TokensOwnedBy(t) {
		w.DropToken(token)
	}
}

// removeTenant deletes a tenant with all that it still has.
func (w *write) removeTenant(t *store.TenantEntry) {
	d, target := w.newDraft(), t.ID
	for _, v := range t.VMNames().IDs() {
		d.VMs.Remove(v, t.VM(v))
	}
	for _, g := range t.GroupNames().IDs() {
		d.Groups.Remove(g, t.Group(g))
	}
	dropBlocks(d, t)
	d.DropLists(target)
	d.SetRanges(target, nil)
	e := w.commit(d)
	if len(*e.Of(target)) == 0 {
		w.follow(target)
	}
	if t.IsBeingDeleted() {
		w.awaitDeleted(e.VMs, t.PowerSweep.Askers)
	}
	last := w.record(target, "delete the tenant")
	last.Blocks, last.Deleted, last.Released = e.Blocks, t.Name, t.FloatingAddrs()
	last.Lists, last.Ranges = model.ChangesOfLists(e.Lists), e.Ranges
	w.recordDiffs(last, e.Groups, e.VMs, e.Domains...)
	if t.Quarantines != nil {
		last.Cut = &[2][]model.Quarantine{t.Quarantines}
	}
	for _, a := range t.FloatingAddrs() {
		w.releaseFloating(t, a)
	}
	w.dropTokensOf(target)
	w.deleteSnapshotsOf(target)
	if t.PowerSweep != nil {
		w.endSweep(t)
	}
	w.DropTenant(t)
	w.forgetFailures(target)
	what := fmt.Sprintf("delete tenant %s (%s)", t.Name, target)
	if left := w.Outlasting(target); len(left) > 0 {
		what += fmt.Sprintf(", of whose disks %d stay on their hosts", len(left))
	}
	w.record(id.Fleet, what, target)
}

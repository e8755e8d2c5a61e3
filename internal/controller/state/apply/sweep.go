package apply

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func (w *write) continueSweep(target id.Tenant) {
	t := w.TenantOrNone(target)
	if t.PowerSweep == nil {
		return
	}
	if t.IsBeingDeleted() {
		w.stepDeletion(w.EditTenant(target), *t.PowerSweep)
		return
	}
	ed := &change.Editor{Draft: w.newDraft(), Tenant: t, Operator: true, Quarantines: t.Quarantines, Sweep: new(*t.PowerSweep)}
	var failures []model.Failure
	for _, v := range ed.NextSwept() {
		if err := ed.SweepVM(v); err != nil {
			failures = append(failures, model.Failure{VM: v, Why: err.Message + "; then resume the tenant again"})
		}
	}
	e := w.commit(ed.Draft)
	w.storeSweep(ed)
	for _, f := range failures {
		w.abandon(f.VM, f.Why)
	}
	w.follow(target)
	w.recordChange(ed, e, ed.Quarantines)
}

// storeSweep follows the storing of a draft that has taken a step.
func (w *write) storeSweep(ed *change.Editor) {
	for _, key := range ed.Asked {
		if v := w.FindVM(key); v != nil {
			w.addAsks(v, ed.Sweep.Askers, v.Stopped)
		}
	}
	t := w.EditTenant(ed.Tenant.ID)
	w.SetPowerSweep(t, ed.Sweep)
	if len(t.PowerSweep.Left) == 0 {
		w.endSweep(t)
	}
}

// addAsks makes a sweep's askers wait for a VM, unless they do so already.
func (w *write) addAsks(v *model.VM, askers []id.Version, off bool) {
	for _, asker := range askers {
		if !w.HasCondition(store.ConditionKey{Version: asker, Tenant: v.Tenant, VM: v.ID}) {
			w.addAsk(v, model.Ask{Version: asker, Off: off})
		}
	}
}

func (w *write) endSweep(t *store.TenantEntry) {
	askers := t.PowerSweep.Askers
	w.SetPowerSweep(t, nil)
	for _, asker := range askers {
		w.complete(t.ID, asker)
	}
	w.touch(t.ID)
}

// beganSweep reports whether the present command has left steps to later ones.
func (w *write) beganSweep() bool {
	if !w.HasPowerSweeps() {
		return false
	}
	_, sweep := w.SweepOf(id.Fleet, w.version)
	return sweep != nil
}

// softenSweeps is for a restore. The guests that a sweep has yet to stop may be later ones, which nobody has forced.
func (w *write) softenSweeps() {
	for _, key := range w.SweepingTenants() {
		t := w.EditTenant(key)
		softened := *t.PowerSweep
		softened.Force = false
		w.SetPowerSweep(t, &softened)
	}
}

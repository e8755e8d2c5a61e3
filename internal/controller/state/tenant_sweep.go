package state

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// To stop, start or delete a large tenant's VMs in one command would hold up every other tenant's revocations. So a suspension,
// a resumption or a deletion handles only the first few. The leader logs the rest step by step, and the write waits for those too.

// SweptAtOnce is how many VMs a step handles, in about 5 ms.
const SweptAtOnce = 500

// PowerSweep is what remains of that work. It is never modified in place.
type PowerSweep struct {
	// Left are the VMs that have yet to be stopped if their tenant is suspended, or else to be started.
	Left  []id.VM `cbor:"1,keyasint"`
	Force bool    `cbor:"2,keyasint,omitempty"`
	// Deletes says that they are to be deleted instead, and their tenant with the last of them.
	Deletes bool `cbor:"4,keyasint,omitempty"`
	// Askers are the writes that wait for it. Each later one has begun it anew.
	Askers []id.Version `cbor:"3,keyasint"`
}

// NextPowerSweep gives the tenant for a Command.PowerSweep, or zero. It takes them in turn.
func (s *tenancy) NextPowerSweep(last id.Tenant) id.Tenant {
	for t := range s.powerSweeps.From(last + 1) {
		return t
	}
	for t := range s.powerSweeps.All() {
		return t
	}
	return 0
}

func (ed *editor) beginSweep() *Error {
	ed.sweep = &PowerSweep{Left: ed.tenant.vmNames.Values(), Force: ed.force, Askers: []id.Version{ed.version}}
	if last := ed.tenant.PowerSweep; last != nil {
		ed.sweep.Force, ed.sweep.Askers = ed.force || last.Force && ed.suspended(), slices.Concat(last.Askers, ed.sweep.Askers)
	}
	for _, v := range slices.Concat(ed.nextSwept(), ed.made.VMs) {
		if err := ed.sweepVM(v); err != nil {
			return err
		}
	}
	return nil
}

func (ed *editor) suspended() bool { return slices.ContainsFunc(ed.quarantines, suspends) }

// nextSwept takes one step's VMs off the draft's sweep.
func (ed *editor) nextSwept() []id.VM {
	left := ed.sweep.Left
	n := min(len(left), SweptAtOnce)
	ed.sweep.Left, ed.force = left[n:], ed.sweep.Force
	return left[:n]
}

// sweepVM takes no heed of the bounds on open conditions, so that a tenant cannot keep itself from being suspended.
// It leaves a VM that cannot start as it was.
func (ed *editor) sweepVM(key id.VM) *Error {
	was := ed.vms.get(key, ed.base.FindVM)
	if was == nil {
		return nil
	}
	v := *was
	switch {
	case ed.suspended() && (!v.Stopped || !v.isOff()):
		ed.ask(was)
		ed.stop(&v)
		v.Suspended = was.Suspended || !was.Stopped
	case !ed.suspended() && v.Suspended:
		ed.ask(was)
		if err := ed.start(&v); err != nil {
			return err
		}
	case !ed.suspended() && !v.Stopped && !v.obeyed():
		ed.ask(was)
		return nil
	default:
		return nil
	}
	*ed.vms.edit(key, was) = v
	return nil
}

func (w *write) continueSweep(target id.Tenant) {
	t := w.tenantOrNone(target)
	if t.PowerSweep == nil {
		return
	}
	if t.isBeingDeleted() {
		w.stepDeletion(w.editTenant(target), *t.PowerSweep)
		return
	}
	ed := &editor{draft: w.newDraft(), tenant: t, operator: true, quarantines: t.Quarantines, sweep: new(*t.PowerSweep)}
	var failures []Failure
	for _, v := range ed.nextSwept() {
		if err := ed.sweepVM(v); err != nil {
			failures = append(failures, Failure{v, err.Message + "; then resume the tenant again"})
		}
	}
	e := w.commit(ed.draft)
	w.storeSweep(ed)
	for _, f := range failures {
		w.abandon(f.VM, f.Why)
	}
	w.follow(target)
	w.recordChange(ed, e, ed.quarantines)
}

// storeSweep follows the storing of a draft that has taken a step.
func (w *write) storeSweep(ed *editor) {
	for _, key := range ed.asked {
		if v := w.FindVM(key); v != nil {
			w.addAsks(v, ed.sweep.Askers, v.Stopped)
		}
	}
	t := w.editTenant(ed.tenant.ID)
	t.PowerSweep = ed.sweep
	w.powerSweeps.Set(w.gen, t.ID, t.PowerSweep)
	if len(t.PowerSweep.Left) == 0 {
		w.endSweep(t)
	}
}

// addAsks makes a sweep's askers wait for a VM, unless they do so already.
func (w *write) addAsks(v *VM, askers []id.Version, off bool) {
	for _, asker := range askers {
		if !w.operations.has(conditionKey{asker, v.Tenant, v.ID}) {
			w.addAsk(v, ask{Version: asker, Off: off})
		}
	}
}

func (w *write) endSweep(t *tenant) {
	askers := t.PowerSweep.Askers
	t.PowerSweep = nil
	w.powerSweeps.Delete(w.gen, t.ID)
	for _, asker := range askers {
		w.complete(t.ID, asker)
	}
	w.touch(t.ID)
}

// beganSweep reports whether the present command has left steps to later ones.
func (w *write) beganSweep() bool {
	if w.powerSweeps.Len() == 0 {
		return false
	}
	_, sweep := w.sweepOf(id.Fleet, w.version)
	return sweep != nil
}

// softenSweeps is for a restore. The guests that a sweep has yet to stop may be later ones, which nobody has forced.
func (w *write) softenSweeps() {
	for _, key := range w.powerSweeps.Keys() {
		t := w.editTenant(key)
		t.PowerSweep = new(*t.PowerSweep)
		t.PowerSweep.Force = false
		w.powerSweeps.Set(w.gen, key, t.PowerSweep)
	}
}

// sweepOf returns the sweep that a write waits for in a tenant, or with id.Fleet in any, or nil.
func (s *tenancy) sweepOf(t id.Tenant, v id.Version) (id.Tenant, *PowerSweep) {
	for owner, sweep := range s.powerSweeps.All() {
		if (t == id.Fleet || t == owner) && slices.Contains(sweep.Askers, v) {
			return owner, sweep
		}
	}
	return 0, nil
}

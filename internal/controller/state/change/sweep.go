package change

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

func (ed *Editor) beginSweep() *model.Error {
	ed.Sweep = &model.PowerSweep{Left: ed.Tenant.VMNames().IDs(), Force: ed.force, Askers: []id.Version{ed.version}}
	ed.steps += stepsPerRecord*len(ed.Sweep.Left) + stepsPerEdited*(min(len(ed.Sweep.Left), model.SweptAtOnce)+len(ed.Made.VMs))
	if last := ed.Tenant.PowerSweep; last != nil {
		ed.Sweep.Force, ed.Sweep.Askers = ed.force || last.Force && ed.suspended(), slices.Concat(last.Askers, ed.Sweep.Askers)
	}
	for _, v := range slices.Concat(ed.NextSwept(), ed.Made.VMs) {
		if err := ed.SweepVM(v); err != nil {
			return err
		}
	}
	return nil
}

func (ed *Editor) suspended() bool { return slices.ContainsFunc(ed.Quarantines, model.Suspends) }

// NextSwept takes one step's VMs off the draft's sweep.
func (ed *Editor) NextSwept() []id.VM {
	left := ed.Sweep.Left
	n := min(len(left), model.SweptAtOnce)
	ed.Sweep.Left, ed.force = left[n:], ed.Sweep.Force
	return left[:n]
}

// SweepVM takes no heed of the bounds on open conditions, so that a tenant cannot keep itself from being suspended.
// It leaves a VM that cannot start as it was.
func (ed *Editor) SweepVM(key id.VM) *model.Error {
	was := ed.vm(key)
	if was == nil {
		return nil
	}
	v := *was
	switch {
	case ed.suspended() && (!v.Stopped || !v.IsOff()):
		ed.Ask(was)
		ed.stop(&v)
		v.Suspended = was.Suspended || !was.Stopped
	case !ed.suspended() && v.Suspended:
		ed.Ask(was)
		if err := ed.start(&v); err != nil {
			return err
		}
	case !ed.suspended() && !v.Stopped && !v.Obeyed():
		ed.Ask(was)
		return nil
	default:
		return nil
	}
	*ed.VMs.Edit(key, was) = v
	return nil
}

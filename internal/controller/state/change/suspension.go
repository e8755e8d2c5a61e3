package change

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// SuspendTenant places a suspension, or gives the one that is there a new reason. Either way it stops each VM that is not yet off.
type SuspendTenant struct {
	Reason string `cbor:"1,keyasint,omitempty"`
}

func (e *SuspendTenant) check() *model.Error { return model.CheckText("reason", &e.Reason) }

func (*SuspendTenant) weigh(s *scale) {
	(&Cut{}).weigh(s)
	s.beginsSweep()
}

func (e *SuspendTenant) apply(ed *Editor) *model.Error {
	if !ed.Operator {
		return model.Refuse(model.CodeForbidden, "", "only an operator can suspend a tenant; to cut your own VMs off, use a quarantine")
	}
	if err := PlaceQuarantine(&ed.Quarantines, model.Quarantine{ByOperator: true, Suspends: true, Since: ed.at, Reason: e.Reason}); err != nil {
		return err
	}
	return ed.beginSweep()
}

// ResumeTenant ends a suspension, and starts the VMs that it stopped.
type ResumeTenant struct{}

func (*ResumeTenant) check() *model.Error { return nil }

func (*ResumeTenant) weigh(s *scale) {
	(&Lift{}).weigh(s)
	s.beginsSweep()
}

func (*ResumeTenant) apply(ed *Editor) *model.Error {
	if err := ed.checkSeen(ed.Quarantines, "tenant "+ed.Tenant.Name); err != nil {
		return err
	}
	switch {
	case !ed.Operator:
		return model.Refuse(model.CodeForbidden, "", "only an operator can resume a tenant")
	case ed.suspended():
	// A resumption that ends nothing must not pass for a way back in.
	case slices.ContainsFunc(ed.Quarantines, model.ByRestore):
		return model.Refuse(model.CodeConflict, "", "tenant %s has been closed since a restore; open it with `palisade review resume`", ed.Tenant.Name)
	case len(ed.Quarantines) > 0:
		return model.Refuse(model.CodeConflict, "", "tenant %s is not suspended, but in quarantine; end that with `palisade tenant unquarantine`", ed.Tenant.Name)
	}
	ed.Quarantines = append([]model.Quarantine(nil), slices.DeleteFunc(slices.Clone(ed.Quarantines), model.Suspends)...)
	return ed.beginSweep()
}

// checkSuspension keeps even an operator's edits from running a VM of a suspended tenant.
func (ed *Editor) checkSuspension() *model.Error {
	if !ed.suspended() {
		return nil
	}
	for _, diff := range ed.VMs.Diffs {
		was, v := diff.Before, diff.After
		if v != nil && !v.Stopped && (was == nil || was.Stopped || was.Boot != v.Boot) { // The sweep will come to any other.
			return model.Refuse(model.CodeSuspended, "", "tenant %s is suspended, so VM %s cannot run; use `palisade tenant resume`, after `tenant quarantine` if it must stay cut off", ed.Tenant.Name, v.Name)
		}
	}
	return nil
}

func (s *scale) beginsSweep() {
	if s.state != nil {
		t, _ := s.state.Tenant(s.change.Tenant) // One that is missing has none.
		s.list(min(t.Usage.VMs, model.SweptAtOnce))
	}
}

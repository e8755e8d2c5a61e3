package state

import (
	"cmp"
	"slices"
)

// A suspension is a quarantine of the whole tenant that also keeps its VMs off and refuses its tokens' writes.
// So its traffic ends as any revocation does, whatever its guests make of their power buttons.

func suspends(q Quarantine) bool { return q.Suspends }

// Suspension returns the one that the operator has placed, or nil.
func (t *Tenant) Suspension() *Quarantine {
	if i := slices.IndexFunc(t.Quarantines, suspends); i >= 0 {
		return &t.Quarantines[i]
	}
	return nil
}

// CheckNotSuspended refuses a tenant's own token while the tenant is suspended.
func (s *State) CheckNotSuspended(token *Token) *Error {
	t := s.tenants.Get(token.Tenant)
	if t == nil || t.Suspension() == nil {
		return nil
	}
	q := t.Suspension()
	return refuse(CodeSuspended, "", "the operator has suspended tenant %s since %s (%s); until it is resumed, its tokens can only read, and revoke tokens",
		t.Name, s.Calendar().Date(q.Since), cmp.Or(q.Reason, "no reason was given"))
}

// SuspendTenant places a suspension, or gives the one that is there a new reason. Either way it stops each VM that is not yet off.
type SuspendTenant struct {
	Reason string `cbor:"1,keyasint,omitempty"`
}

func (e *SuspendTenant) check() *Error { return checkText("reason", &e.Reason) }

func (*SuspendTenant) weigh(s *scale) {
	(&Cut{}).weigh(s)
	s.beginsSweep()
}

func (e *SuspendTenant) apply(ed *editor) *Error {
	if !ed.operator {
		return refuse(CodeForbidden, "", "only an operator can suspend a tenant; to cut your own VMs off, use a quarantine")
	}
	if err := place(&ed.quarantines, Quarantine{ByOperator: true, Suspends: true, Since: ed.at, Reason: e.Reason}); err != nil {
		return err
	}
	return ed.beginSweep()
}

// ResumeTenant ends a suspension, and starts the VMs that it stopped.
type ResumeTenant struct{}

func (*ResumeTenant) check() *Error { return nil }

func (*ResumeTenant) weigh(s *scale) {
	(&Lift{}).weigh(s)
	s.beginsSweep()
}

func (*ResumeTenant) apply(ed *editor) *Error {
	if err := ed.checkSeen(ed.quarantines, "tenant "+ed.tenant.Name); err != nil {
		return err
	}
	switch {
	case !ed.operator:
		return refuse(CodeForbidden, "", "only an operator can resume a tenant")
	case ed.suspended():
	// A resumption that ends nothing must not pass for a way back in.
	case slices.ContainsFunc(ed.quarantines, byRestore):
		return refuse(CodeConflict, "", "tenant %s has been closed since a restore; open it with `palisade review resume`", ed.tenant.Name)
	case len(ed.quarantines) > 0:
		return refuse(CodeConflict, "", "tenant %s is not suspended, but in quarantine; end that with `palisade tenant unquarantine`", ed.tenant.Name)
	}
	ed.quarantines = append([]Quarantine(nil), slices.DeleteFunc(slices.Clone(ed.quarantines), suspends)...)
	return ed.beginSweep()
}

// checkSuspension keeps even an operator's edits from running a VM of a suspended tenant.
func (ed *editor) checkSuspension() *Error {
	if !ed.suspended() {
		return nil
	}
	for _, diff := range ed.vms.diffs {
		was, v := diff.Before, diff.After
		if v != nil && !v.Stopped && (was == nil || was.Stopped || was.Boot != v.Boot) { // The sweep will come to any other.
			return refuse(CodeSuspended, "", "tenant %s is suspended, so VM %s cannot run; use `palisade tenant resume`, after `tenant quarantine` if it must stay cut off", ed.tenant.Name, v.Name)
		}
	}
	return nil
}

func (s *scale) beginsSweep() {
	if s.state != nil {
		t, _ := s.state.Tenant(s.change.Tenant) // One that is missing has none.
		s.list(min(t.Usage.VMs, SweptAtOnce))
	}
}

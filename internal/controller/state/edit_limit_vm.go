package state

import "cmp"

// LimitVM gives a VM limits of its own, with no restart. It is for operators.
type LimitVM struct {
	VM     VMRef       `cbor:"1,keyasint"`
	Limits LimitsPatch `cbor:"2,keyasint"`
}

func (l *LimitVM) check() *Error { return cmp.Or(l.VM.check(), l.Limits.check()) }

func (*LimitVM) weigh(*scale) {}

func (l *LimitVM) apply(ed *editor) *Error {
	if !ed.operator {
		return refuse(CodeForbidden, "", "only an operator can change a VM's limits")
	}
	if err := l.Limits.check(); err != nil {
		return err
	}
	v, err := ed.editVM(l.VM)
	if err == nil {
		l.Limits.applyTo(&v.Limits)
	}
	return err
}

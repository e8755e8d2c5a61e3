package state

import "cmp"

// LimitVM gives a VM limits of its own, with no restart. It is for operators.
type LimitVM struct {
	VM     VMRef       `cbor:"1,keyasint"`
	Limits LimitsPatch `cbor:"2,keyasint"`
	// Mark, unless nil, becomes the VM's LimitsMark.
	Mark *string `cbor:"1121,keyasint,omitzero"`
}

// maxLimitsMark is in bytes.
const maxLimitsMark = 100

func (l *LimitVM) check() *Error {
	return cmp.Or(l.VM.check(), l.Limits.check(), checkText("mark", l.Mark))
}

func (*LimitVM) weigh(*scale) {}

func (l *LimitVM) apply(ed *editor) *Error {
	if !ed.operator {
		return refuse(CodeForbidden, "", "only an operator can change a VM's limits")
	}
	if err := l.Limits.check(); err != nil {
		return err
	}
	v, err := ed.editVM(l.VM)
	if err != nil {
		return err
	}
	if l.Limits.applyTo(&v.Limits); l.Mark != nil {
		v.LimitsMark, err = cleanText("mark", *l.Mark, maxLimitsMark)
	}
	return err
}

package state

import "github.com/palisade-cloud/palisade/internal/core/policy"

// detachEdit takes a floating address from its VM. The tenant keeps the address.
type detachEdit policy.Addr

func (*detachEdit) check() *Error {
	return nil
}

func (*detachEdit) weigh(s *scale) {
	s.Revokes = true
}

func (addr *detachEdit) apply(ed *editor) *Error {
	a := policy.Addr(*addr)
	v, err := ed.holder(a)
	if v != nil {
		v.Floating = 0
	}
	if err == nil && ed.base.doubted(a) {
		ed.forsaken = append(ed.forsaken, a)
	}
	return err
}

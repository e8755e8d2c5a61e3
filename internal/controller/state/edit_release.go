package state

import "github.com/palisade-cloud/palisade/internal/core/policy"

// releaseEdit gives a floating address back to its pool.
type releaseEdit policy.Addr

func (*releaseEdit) check() *Error {
	return nil
}

func (*releaseEdit) weigh(s *scale) {
	s.Revokes = true
}

func (addr *releaseEdit) apply(ed *editor) *Error {
	a := policy.Addr(*addr)
	v, err := ed.holder(a)
	switch {
	case err != nil:
		return err
	case v != nil:
		return refuse(CodeInUse, "address", "%s is attached to VM %s; detach it first, or in the same change", a, v.Name)
	}
	ed.floating.remove(a, ed.base.FindFloating(a))
	ed.released = append(ed.released, a)
	return nil
}

package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// releaseEdit gives a floating address back to its pool.
type releaseEdit policy.Addr

func (*releaseEdit) check() *model.Error {
	return nil
}

func (*releaseEdit) weigh(s *scale) {
	s.Revokes = true
}

func (addr *releaseEdit) apply(ed *Editor) *model.Error {
	a := policy.Addr(*addr)
	v, err := ed.holder(a)
	switch {
	case err != nil:
		return err
	case v != nil:
		return model.Refuse(model.CodeInUse, "address", "%s is attached to VM %s; detach it first, or in the same change", a, v.Name)
	}
	ed.Floating.Remove(a, ed.base.FindFloating(a))
	ed.Released = append(ed.Released, a)
	return nil
}

package change

import (
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// detachEdit takes a floating address from its VM. The tenant keeps the address.
type detachEdit policy.Addr

func (*detachEdit) check() *model.Error {
	return nil
}

func (*detachEdit) weigh(s *scale) {
	s.Revokes = true
}

func (addr *detachEdit) apply(ed *Editor) *model.Error {
	a := policy.Addr(*addr)
	v, err := ed.holder(a)
	if v != nil {
		v.Floating = 0
	}
	if err == nil && ed.base.Doubted(a) {
		ed.Forsaken = append(ed.Forsaken, a)
	}
	return err
}

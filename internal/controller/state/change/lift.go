package change

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// Lift ends the actor's own quarantine. With All, an operator ends the tenant's too.
type Lift struct {
	VM  *model.VMRef `cbor:"1,keyasint,omitzero"` // as in Cut
	All bool         `cbor:"2,keyasint,omitempty"`
}

func (l *Lift) check() *model.Error {
	return l.VM.Check()
}

func (l *Lift) weigh(s *scale) {
	s.carriesGroupsOf(l.VM)
	s.grant()
	if l.VM == nil {
		s.altersAllRules()
	}
}

func (l *Lift) apply(ed *Editor) *model.Error {
	list, name, err := ed.quarantinesOf(l.VM)
	if err != nil {
		return err
	}
	if err := ed.checkSeen(*list, name); err != nil {
		return err
	}
	left := slices.DeleteFunc(slices.Clone(*list), func(q model.Quarantine) bool {
		return q.SameKind(model.Quarantine{ByOperator: ed.Operator}) || l.All && q.SameKind(model.Quarantine{})
	})
	switch {
	case len(left) < len(*list):
	// A lift that ends nothing must not pass for a way back in.
	case slices.ContainsFunc(left, model.ByRestore):
		return model.Refuse(model.CodeForbidden, "", "%s has been closed since a restore, which is no quarantine; the operator opens it with `palisade review resume`", name)
	case ed.suspended() && !slices.ContainsFunc(left, model.Quarantine{}.SameKind):
		return model.Refuse(model.CodeConflict, "", "tenant %s is suspended, which is no quarantine; end that with `palisade tenant resume`", ed.Tenant.Name)
	case len(left) > 0 && left[0].ByOperator:
		return model.Refuse(model.CodeForbidden, "", "the operator put %s in quarantine, and only the operator can lift that", name)
	case len(left) > 0:
		return model.Refuse(model.CodeConflict, "all", "the quarantine of %s is the tenant's own; ask to lift all to end that too", name)
	case len(ed.Quarantines) > 0:
		return model.Refuse(model.CodeConflict, "vm", "%s has no quarantine of its own: the whole tenant is in quarantine", name)
	}
	*list = append([]model.Quarantine(nil), left...)
	return nil
}

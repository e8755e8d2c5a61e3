package change

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// Cut places a quarantine in the name of the command's actor, or gives the one that is there a new reason.
type Cut struct {
	// VM is nil for the whole tenant. Its Name may be an address.
	VM     *model.VMRef `cbor:"1,keyasint,omitzero"`
	Reason string       `cbor:"2,keyasint,omitempty"`
}

func (c *Cut) check() *model.Error {
	return cmp.Or(c.VM.Check(), model.CheckText("reason", &c.Reason))
}

func (c *Cut) weigh(s *scale) {
	s.carriesGroupsOf(c.VM)
	s.Revokes = true
	if c.VM == nil {
		s.altersAllRules()
	}
}

func (c *Cut) apply(ed *Editor) *model.Error {
	list, _, err := ed.quarantinesOf(c.VM)
	if err != nil {
		return err
	}
	return PlaceQuarantine(list, model.Quarantine{ByOperator: ed.Operator, Since: ed.at, Reason: c.Reason})
}

// PlaceQuarantine adds a quarantine to a draft's list, or gives its reason to the one of its kind.
func PlaceQuarantine(list *[]model.Quarantine, q model.Quarantine) (err *model.Error) {
	if q.Reason, err = model.CleanText("reason", q.Reason, model.MaxTextLength); err != nil {
		return err
	}
	*list = slices.Clone(*list)
	if i := slices.IndexFunc(*list, q.SameKind); i < 0 {
		*list = append(*list, q)
	} else if q.Reason != "" {
		(*list)[i].Reason = q.Reason
	}
	return nil
}

package state

import (
	"cmp"
	"slices"
)

// Cut places a quarantine in the name of the command's actor, or gives the one that is there a new reason.
type Cut struct {
	// VM is nil for the whole tenant. Its Name may be an address.
	VM     *VMRef `cbor:"1,keyasint,omitzero"`
	Reason string `cbor:"2,keyasint,omitempty"`
}

func (c *Cut) check() *Error {
	return cmp.Or(c.VM.check(), checkText("reason", &c.Reason))
}

func (c *Cut) weigh(s *scale) {
	s.Revokes = true
	if c.VM == nil {
		s.altersAllRules()
	}
}

func (c *Cut) apply(ed *editor) *Error {
	list, _, err := ed.quarantinesOf(c.VM)
	if err != nil {
		return err
	}
	return place(list, Quarantine{ByOperator: ed.operator, Since: ed.at, Reason: c.Reason})
}

// place adds a quarantine to a draft's list, or gives its reason to the one of its kind.
func place(list *[]Quarantine, q Quarantine) (err *Error) {
	if q.Reason, err = cleanText("reason", q.Reason, MaxTextLength); err != nil {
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

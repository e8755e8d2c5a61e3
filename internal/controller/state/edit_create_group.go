package state

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// CreateGroup makes a group. Its rules may name the group itself.
type CreateGroup struct {
	Name        string     `cbor:"1,keyasint"`
	Description string     `cbor:"2,keyasint,omitempty"`
	Rules       []RuleSpec `cbor:"3,keyasint,omitempty"`
}

func (c *CreateGroup) check() *Error {
	return cmp.Or(refusal(cleanEndName(c.Name, id.ParseGroup)), checkText("description", &c.Description), checkSpecs(c.Rules))
}

func (c *CreateGroup) weigh(s *scale) {
	s.Grants = true
	s.list(len(c.Rules))
	s.named += len(c.Rules)
}

func (c *CreateGroup) apply(ed *editor) *Error {
	name, err := cleanEndName(c.Name, id.ParseGroup)
	if err != nil {
		return err
	}
	g := ed.newGroup(ed.tenant.ID, "")
	if err := ed.nameGroup(g, name); err != nil {
		return err
	}
	if g.Description, err = cleanText("description", c.Description, MaxTextLength); err != nil {
		return err
	}
	ed.made.Groups = append(ed.made.Groups, g.ID)
	return ed.replaceRules(g, c.Rules)
}

package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// CreateGroup makes a group. Its rules may name the group itself.
type CreateGroup struct {
	Name        string           `cbor:"1,keyasint"`
	Description string           `cbor:"2,keyasint,omitempty"`
	Rules       []model.RuleSpec `cbor:"3,keyasint,omitempty"`
}

func (c *CreateGroup) check() *model.Error {
	return cmp.Or(model.Refusal(cleanEndName(c.Name, id.ParseGroup)), model.CheckText("description", &c.Description), checkSpecs(c.Rules))
}

func (c *CreateGroup) weigh(s *scale) {
	s.Grants = true
	s.list(len(c.Rules))
	s.named += len(c.Rules)
}

func (c *CreateGroup) apply(ed *Editor) *model.Error {
	name, err := cleanEndName(c.Name, id.ParseGroup)
	if err != nil {
		return err
	}
	g := ed.NewGroup(ed.Tenant.ID, "")
	if err := ed.nameGroup(g, name); err != nil {
		return err
	}
	if g.Description, err = model.CleanText("description", c.Description, model.MaxTextLength); err != nil {
		return err
	}
	ed.Made.Groups = append(ed.Made.Groups, g.ID)
	return ed.replaceRules(g, c.Rules)
}

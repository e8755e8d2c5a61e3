package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// UpdateGroup sets the fields that are not nil.
type UpdateGroup struct {
	Group       model.GroupRef `cbor:"1,keyasint"`
	Name        *string        `cbor:"2,keyasint,omitzero"`
	Description *string        `cbor:"3,keyasint,omitzero"`
}

func (u *UpdateGroup) check() *model.Error {
	return cmp.Or(u.Group.Check("group"), model.CheckText("description", u.Description), checkName(u.Name))
}

func (u *UpdateGroup) weigh(s *scale) {
	s.opensGroup(u.Group, false)
	if u.Name != nil && s.state != nil {
		s.renames(cmp.Or(s.state.Group(s.change.Tenant, u.Group), &noGroup).Name, *u.Name)
	}
}

func (u *UpdateGroup) apply(ed *Editor) *model.Error {
	g, err := ed.EditGroup(u.Group)
	if err != nil {
		return err
	}
	if u.Description != nil {
		if g.Description, err = model.CleanText("description", *u.Description, model.MaxTextLength); err != nil {
			return err
		}
	}
	if u.Name == nil {
		return nil
	}
	name, err := cleanEndName(*u.Name, id.ParseGroup)
	if err != nil {
		return err
	}
	if g.ID == ed.Tenant.DefaultGroup && name != g.Name {
		return model.Refuse(model.CodeConflict, "name", "the default group cannot be renamed")
	}
	return ed.nameGroup(g, name)
}

package state

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// UpdateGroup sets the fields that are not nil.
type UpdateGroup struct {
	Group       GroupRef `cbor:"1,keyasint"`
	Name        *string  `cbor:"2,keyasint,omitzero"`
	Description *string  `cbor:"3,keyasint,omitzero"`
}

func (u *UpdateGroup) check() *Error {
	return cmp.Or(u.Group.check("group"), checkText("description", u.Description), checkName(u.Name))
}

func (u *UpdateGroup) weigh(s *scale) {
	if u.Name != nil && s.state != nil {
		s.renames(cmp.Or(s.state.Group(s.change.Tenant, u.Group), &noGroup).Name, *u.Name)
	}
}

func (u *UpdateGroup) apply(ed *editor) *Error {
	g, err := ed.editGroup(u.Group)
	if err != nil {
		return err
	}
	if u.Description != nil {
		if g.Description, err = cleanText("description", *u.Description, MaxTextLength); err != nil {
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
	if g.ID == ed.tenant.DefaultGroup && name != g.Name {
		return refuse(CodeConflict, "name", "the default group cannot be renamed")
	}
	return ed.nameGroup(g, name)
}

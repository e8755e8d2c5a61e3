package change

import "github.com/palisade-cloud/palisade/internal/controller/state/model"

// deleteGroupEdit deletes a group that has no members, and that no rule names, by the end of the change.
type deleteGroupEdit model.GroupRef

func (ref *deleteGroupEdit) check() *model.Error {
	return model.GroupRef(*ref).Check("group")
}

func (ref *deleteGroupEdit) weigh(s *scale) {
	s.opensGroup(model.GroupRef(*ref), false)
	s.Revokes = true
	s.emptiesGroup()
}

func (ref *deleteGroupEdit) apply(ed *Editor) *model.Error {
	g, err := ed.EditGroup(model.GroupRef(*ref))
	if err != nil {
		return err
	}
	if g.ID == ed.Tenant.DefaultGroup {
		return model.Refuse(model.CodeConflict, "group", "the default group cannot be deleted; remove its rules instead")
	}
	ed.deleted = append(ed.deleted, deletedPeer{id: g.ID, name: g.Name})
	ed.Groups.Remove(g.ID, g)
	return ed.nameGroup(g, "")
}

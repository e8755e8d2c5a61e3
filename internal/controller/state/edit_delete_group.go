package state

// deleteGroupEdit deletes a group that has no members, and that no rule names, by the end of the change.
type deleteGroupEdit GroupRef

func (ref *deleteGroupEdit) check() *Error {
	return GroupRef(*ref).check("group")
}

func (*deleteGroupEdit) weigh(s *scale) {
	s.Revokes = true
	s.emptiesGroup()
}

func (ref *deleteGroupEdit) apply(ed *editor) *Error {
	g, err := ed.editGroup(GroupRef(*ref))
	if err != nil {
		return err
	}
	if g.ID == ed.tenant.DefaultGroup {
		return refuse(CodeConflict, "group", "the default group cannot be deleted; remove its rules instead")
	}
	ed.deleted = append(ed.deleted, deletedGroup{g.ID, g.Name})
	ed.groups.remove(g.ID, g)
	return ed.nameGroup(g, "")
}

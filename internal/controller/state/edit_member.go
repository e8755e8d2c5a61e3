package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Member is a VM's place in a group. Adding one that exists, or removing one
// that does not, changes nothing.
type Member struct {
	Group GroupRef `cbor:"1,keyasint"`
	VM    VMRef    `cbor:"2,keyasint"`
	// IfGroup is Edit.IfVersion for the group.
	IfGroup id.Version `cbor:"80,keyasint,omitempty"`
}

// addMemberEdit and removeMemberEdit are the two edits that take a Member.
type (
	addMemberEdit    Member
	removeMemberEdit Member
)

func (m *Member) check() *Error {
	return cmp.Or(m.Group.check("group"), m.VM.check())
}

func (m *addMemberEdit) check() *Error           { return (*Member)(m).check() }
func (m *addMemberEdit) apply(ed *editor) *Error { return ed.setMember((*Member)(m), true) }

func (m *addMemberEdit) weigh(s *scale) {
	s.grant()
	s.editsMember(m.Group)
}

func (m *removeMemberEdit) check() *Error           { return (*Member)(m).check() }
func (m *removeMemberEdit) apply(ed *editor) *Error { return ed.setMember((*Member)(m), false) }

func (m *removeMemberEdit) weigh(s *scale) {
	s.Revokes = true
	s.editsMember(m.Group)
}

func (ed *editor) setMember(m *Member, in bool) *Error {
	g, err := ed.group("group", m.Group)
	if err != nil {
		return err
	}
	if m.IfGroup != 0 && m.IfGroup != g.Version {
		return mismatch("group "+g.Name, g.Version, m.IfGroup)
	}
	v, err := ed.editVM(m.VM)
	if err != nil {
		return err
	}
	switch i, found := slices.BinarySearch(v.Groups, g.ID); {
	case in && found:
	case in:
		v.Groups = slices.Concat(v.Groups[:i], []id.Group{g.ID}, v.Groups[i:])
	case found:
		v.Groups = slices.Concat(v.Groups[:i], v.Groups[i+1:])
	}
	return nil
}

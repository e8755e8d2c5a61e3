package change

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Member is a VM's place in a group. Adding one that exists, or removing one
// that does not, changes nothing.
type Member struct {
	Group model.GroupRef `cbor:"1,keyasint"`
	VM    model.VMRef    `cbor:"2,keyasint"`
	// IfGroup is Edit.IfVersion for the group.
	IfGroup id.Version `cbor:"80,keyasint,omitempty"`
}

// addMemberEdit and removeMemberEdit are the two edits that take a Member.
type (
	addMemberEdit    Member
	removeMemberEdit Member
)

func (m *Member) check() *model.Error {
	return cmp.Or(m.Group.Check("group"), m.VM.Check())
}

func (m *addMemberEdit) check() *model.Error           { return (*Member)(m).check() }
func (m *addMemberEdit) apply(ed *Editor) *model.Error { return ed.setMember((*Member)(m), true) }

func (m *addMemberEdit) weigh(s *scale) {
	s.carries(m.Group)
	s.grant()
	s.editsMember(m.Group)
}

func (m *removeMemberEdit) check() *model.Error           { return (*Member)(m).check() }
func (m *removeMemberEdit) apply(ed *Editor) *model.Error { return ed.setMember((*Member)(m), false) }

func (m *removeMemberEdit) weigh(s *scale) {
	s.carries(m.Group)
	s.Revokes = true
	s.editsMember(m.Group)
}

func (ed *Editor) setMember(m *Member, in bool) *model.Error {
	g, err := ed.groupID("group", m.Group)
	if err != nil {
		return err
	}
	if m.IfGroup != 0 && m.IfGroup != ed.group(g).Version {
		return mismatch("group "+ed.group(g).Name, ed.group(g).Version, m.IfGroup)
	}
	v, err := ed.editVM(m.VM)
	if err != nil {
		return err
	}
	switch i, found := slices.BinarySearch(v.Groups, g); {
	case in && found:
	case in:
		v.Groups = slices.Concat(v.Groups[:i], []id.Group{g}, v.Groups[i:])
	case found:
		v.Groups = slices.Concat(v.Groups[:i], v.Groups[i+1:])
	}
	return nil
}

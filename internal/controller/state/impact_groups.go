package state

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// An edit may be small, and the groups that it goes through large.

// stepsPerEdit is about how many of a group's entries can be gone through for the cost of one edit.
const stepsPerEdit = 32

// bulk is what it costs, in edits, to copy a group and to find what has changed in it, however little that is.
func (g *Group) bulk() int {
	return (len(g.Rules)*(1+len(g.sets.named())) + len(g.deadlines)) / stepsPerEdit
}

// opensGroup counts the bulk of an edit's group: once for the change, and again for each list that is merged into it.
func (s *scale) opensGroup(kind editKind) {
	var ref GroupRef
	var merges bool
	switch e := kind.(type) {
	case *AddRule:
		ref = e.Group
	case *RemoveRule:
		ref = e.Group
	case *UpdateGroup:
		ref = e.Group
	case *deleteGroupEdit:
		ref = GroupRef(*e)
	case *SetRules:
		ref, merges = e.Group, true
	case *PutRuleSet:
		ref, merges = e.Group, true
	case *DeleteRuleSet:
		ref, merges = e.Group, true
	default:
		return
	}
	g := s.state.Group(s.change.Tenant, ref)
	if g == nil || g.bulk() == 0 || s.opened[g.ID] && !merges {
		return
	}
	if s.opened == nil {
		s.opened = map[id.Group]bool{}
	}
	s.opened[g.ID] = true
	s.list(g.bulk())
}

// carriedPerEdit is about how many rules can be sent to a host, or taken from it, for the cost of one edit.
const carriedPerEdit = 128

// carriesRules counts the rules of the groups that an edit may bring to a VM's host, or take from it.
func (s *scale) carriesRules(kind editKind) {
	switch e := kind.(type) {
	case *addMemberEdit:
		s.carries(e.Group)
	case *removeMemberEdit:
		s.carries(e.Group)
	case *CreateVM:
		s.carries(e.Groups...)
	case *UpdateVM:
		if e.Groups != nil {
			s.carries(*e.Groups...)
			s.carriesGroupsOf(&e.VM)
		}
	case *Cut:
		s.carriesGroupsOf(e.VM)
	case *Lift:
		s.carriesGroupsOf(e.VM)
	case *MoveVM:
		s.carriesGroupsOf(&e.VM)
	case *deleteVMEdit:
		s.carriesGroupsOf((*VMRef)(e))
	}
}

func (s *scale) carries(groups ...GroupRef) {
	for _, ref := range groups {
		s.list(len(s.state.Group(s.change.Tenant, ref).rules()) / carriedPerEdit)
	}
}

func (s *scale) carriesGroupsOf(ref *VMRef) {
	if ref == nil {
		return
	}
	for _, g := range cmp.Or(s.state.VM(s.change.Tenant, *ref), s.state.Holder(parseAddr(ref.Name))).groups() {
		s.carries(GroupRef{ID: g})
	}
}

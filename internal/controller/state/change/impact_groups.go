package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// opensGroup counts the bulk of an edit's group: once for the change, and again for each list that is merged into it.
func (s *scale) opensGroup(kind editKind) {
	var ref model.GroupRef
	var merges bool
	switch e := kind.(type) {
	case *AddRule:
		ref = e.Group
	case *RemoveRule:
		ref = e.Group
	case *UpdateGroup:
		ref = e.Group
	case *deleteGroupEdit:
		ref = model.GroupRef(*e)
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
	if g == nil || g.Bulk() == 0 || s.opened[g.ID] && !merges {
		return
	}
	if s.opened == nil {
		s.opened = map[id.Group]bool{}
	}
	s.opened[g.ID] = true
	s.list(g.Bulk())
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
		s.carriesGroupsOf((*model.VMRef)(e))
	}
}

func (s *scale) carries(groups ...model.GroupRef) {
	for _, ref := range groups {
		s.list(len(s.state.Group(s.change.Tenant, ref).RulesOrNone()) / carriedPerEdit)
	}
}

func (s *scale) carriesGroupsOf(ref *model.VMRef) {
	if ref == nil {
		return
	}
	for _, g := range cmp.Or(s.state.VM(s.change.Tenant, *ref), s.state.Holder(model.ParseAddr(ref.Name))).GroupsOrNone() {
		s.carries(model.GroupRef{ID: g})
	}
}

package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// opensGroup counts the bulk of an edit's group: once for the change, and again for each list that is merged into it.
func (s *scale) opensGroup(ref model.GroupRef, merges bool) {
	if s.state == nil {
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

// carries counts the rules of the groups that an edit may bring to a VM's host, or take from it.
func (s *scale) carries(groups ...model.GroupRef) {
	if s.state == nil {
		return
	}
	for _, ref := range groups {
		s.list(len(s.state.Group(s.change.Tenant, ref).RulesOrNone()) / carriedPerEdit)
	}
}

func (s *scale) carriesGroupsOf(ref *model.VMRef) {
	if ref == nil || s.state == nil {
		return
	}
	for _, g := range cmp.Or(s.state.VM(s.change.Tenant, *ref), s.state.Holder(model.ParseAddr(ref.Name))).GroupsOrNone() {
		s.carries(model.GroupRef{ID: g})
	}
}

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
	key := s.tenant.GroupID(ref)
	if s.opened[key] && !merges {
		return
	}
	g := s.tenant.Group(key)
	if g == nil || g.Bulk() == 0 {
		return
	}
	if s.opened == nil {
		s.opened = map[id.Group]bool{}
	}
	s.opened[g.ID] = true
	s.list(g.Bulk())
}

// carriedPerEdit is about how many rules can be sent to a host, or taken from it, for the cost of one edit.
// An egress rule that names one address costs most, since the ledger looks for its VM.
const carriedPerEdit = 32

// carries counts the rules of the groups that an edit may bring to a VM's host, or take from it.
func (s *scale) carries(groups ...model.GroupRef) {
	if s.state == nil {
		return
	}
	for _, ref := range groups {
		s.list(s.carriedBy(s.tenant.GroupID(ref)))
	}
}

// carriedBy reads a large group only once for the change.
func (s *scale) carriedBy(key id.Group) int {
	if edits, known := s.carried[key]; known || key == 0 {
		return edits
	}
	edits := len(s.tenant.PackedGroup(key).Rules()) / carriedPerEdit
	if edits > 0 {
		if s.carried == nil {
			s.carried = map[id.Group]int{}
		}
		s.carried[key] = edits
	}
	return edits
}

// indexes counts VMs that are entered in every index or taken out of them, which is worth one more edit for each.
func (s *scale) indexes(vms int) {
	if s.state != nil {
		s.list(vms)
	}
}

func (s *scale) carriesGroupsOf(ref *model.VMRef) {
	if ref == nil || s.state == nil {
		return
	}
	for _, g := range cmp.Or(s.state.VM(s.change.Tenant, *ref), cmp.Or(s.state.HoldersIn(s.change.Tenant, model.ParseAddr(ref.Name))...)).GroupsOrNone() {
		s.carries(model.GroupRef{ID: g})
	}
}

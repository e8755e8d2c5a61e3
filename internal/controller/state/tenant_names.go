package state

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// LookUpName gives the zero target if the tenant has nothing of that name or id.
func (s *State) LookUpName(t id.Tenant, n names.Name) names.Target {
	if n.Group {
		key, _ := id.ParseGroup(n.Text)
		if g := s.Group(t, GroupRef{ID: key, Name: n.Text}); g != nil {
			return names.Target{Group: g.ID}
		}
		return names.Target{}
	}
	key, _ := id.ParseVM(n.Text)
	if v := s.VM(t, VMRef{ID: key, Name: n.Text}); v != nil {
		return names.Target{VM: v.ID, Addr: v.Addr}
	}
	return names.Target{}
}

// announceRenames has the tenant's hosts forget the names that a change takes from their VMs and groups.
func (ed *editor) announceRenames(e *effect) {
	if !ed.base.holds(revision.RenamesReachHosts) {
		return
	}
	ops := e.of(ed.tenant.ID)
	for _, d := range e.vms {
		if d.Before != nil && d.After != nil && d.Before.Name != d.After.Name {
			*ops = append(*ops, policy.Op{Kind: policy.Renamed, VM: policy.VM{Addr: d.After.Addr}})
		}
	}
	for _, d := range e.groups {
		if d.Before != nil && d.After != nil && d.Before.Name != d.After.Name {
			*ops = append(*ops, policy.Op{Kind: policy.Renamed, Group: d.After.ID})
		}
	}
}

// renames notes a new name, which costs hosts what a grant does.
func (s *scale) renames(was, now string) { s.Grants = s.Grants || now != was }

package state

import (
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// announceRenames tells the tenant's hosts what a change does to names, which their tables do not show.
func (ed *editor) announceRenames(e *effect) {
	if ed.base.holds(revision.RenamesReachHosts) {
		ed.announceVMNames(e)
		ed.announceGroupNames(e)
	}
}

func newName(text string) policy.NewName { return policy.NewName{Text: []byte(strings.ToLower(text))} }

func (ed *editor) announceVMNames(e *effect) {
	ops, created := e.of(ed.tenant.ID), map[id.VM]string{}
	for _, d := range e.vms {
		switch v := d.After; {
		case v == nil || d.Before != nil && d.Before.Name == v.Name:
		// A new VM with a dotted name takes it from the operator's resolvers.
		case d.Before != nil || ed.base.holds(revision.NamesStayKnown) && strings.Contains(v.Name, "."):
			*ops = append(*ops, policy.Op{Kind: policy.Renamed, VM: policy.VM{ID: v.ID, Addr: v.Addr}, Name: newName(v.Name)})
		default:
			created[v.ID] = v.Name
		}
	}
	for i := 0; i < len(*ops) && len(created) > 0; i++ {
		if op := &(*ops)[i]; op.Kind == policy.PutVM && created[op.VM.ID] != "" {
			op.Name = newName(created[op.VM.ID])
		}
	}
}

func (ed *editor) announceGroupNames(e *effect) {
	ops, exact := e.of(ed.tenant.ID), ed.base.holds(revision.NamesStayKnown)
	quarantined := slices.ContainsFunc(ed.quarantines, isProper)
	if exact && quarantined != slices.ContainsFunc(ed.tenant.Quarantines, isProper) {
		*ops = append(*ops, policy.QuarantineNotice(quarantined))
	}
	for _, d := range e.groups {
		if d.After == nil || d.Before != nil && d.Before.Name == d.After.Name {
			continue
		}
		if d.Before != nil || ed.base.ledger.Naming(ed.tenant.ID).GroupsSince != 0 { // Until then no host knows any group's name.
			name := newName(d.After.Name)
			name.First, name.Quarantined = d.Before == nil, quarantined
			*ops = append(*ops, policy.Op{Kind: policy.Renamed, Group: d.After.ID, Name: name})
		}
	}
	if exact {
		*ops = append(*ops, e.replacedGroups()...)
	}
}

// replacedGroups has an op for each deleted group whose name another takes. A mere deletion has none, since the op counts as a grant.
func (e *effect) replacedGroups() (ops []policy.Op) {
	taken := map[string]bool{}
	for _, d := range e.groups {
		if d.After != nil && (d.Before == nil || d.Before.Name != d.After.Name) {
			taken[strings.ToLower(d.After.Name)] = true
		}
	}
	for _, d := range e.groups {
		if d.Before != nil && d.After == nil && taken[strings.ToLower(d.Before.Name)] {
			ops = append(ops, policy.Op{Kind: policy.Renamed, Group: d.Before.ID})
		}
	}
	return ops
}

// renames notes a new name, which costs hosts what a grant does.
func (s *scale) renames(was, now string) { s.Grants = s.Grants || now != was }

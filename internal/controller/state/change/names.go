package change

import (
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// announceRenames tells the tenant's hosts what a change does to names, which their tables do not show.
func (ed *Editor) announceRenames(e *Effect) {
	ed.announceVMNames(e)
	ed.announceGroupNames(e)
}

func newName(text string) policy.NewName { return policy.NewName{Text: []byte(strings.ToLower(text))} }

func (ed *Editor) announceVMNames(e *Effect) {
	ops, created := e.Of(ed.Tenant.ID), map[id.VM]string{}
	for _, d := range e.VMs {
		switch v := d.After; {
		case v == nil || d.Before != nil && d.Before.Name == v.Name:
		// A new VM with a dotted name changes what is known of the names above it, so a host must find out if it misses that.
		case d.Before != nil || strings.Contains(v.Name, "."):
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

func (ed *Editor) announceGroupNames(e *Effect) {
	ops := e.Of(ed.Tenant.ID)
	quarantined := slices.ContainsFunc(ed.Quarantines, store.IsProper)
	if quarantined != slices.ContainsFunc(ed.Tenant.Quarantines, store.IsProper) {
		*ops = append(*ops, policy.QuarantineNotice(quarantined))
	}
	asked := ed.base.Ledger().Naming(ed.Tenant.ID).GroupsSince != 0 // Until then no host knows any group's name.
	for _, d := range e.Groups {
		switch was, g := d.Before, d.After; {
		case g == nil:
			if asked && strings.Contains(was.Name, ".") { // The names above it may end with it.
				*ops = append(*ops, policy.Op{Kind: policy.Renamed, Group: was.ID})
			}
		case was == nil && asked || was != nil && was.Name != g.Name:
			name := newName(g.Name)
			name.Quarantined = quarantined
			*ops = append(*ops, policy.Op{Kind: policy.Renamed, Group: g.ID, Name: name})
		}
	}
}

// renames notes a new name, which costs hosts what a grant does.
func (s *scale) renames(was, now string) { s.Grants = s.Grants || now != was }

// checkNotOperators refuses a VM's new name that would lead to the operator's machine.
func (ed *Editor) checkNotOperators(name string) *model.Error {
	d, text := ed.base.Network().Delegation, strings.ToLower(name)
	if d.IsOperators(ed.Tenant.ID, text) {
		return model.Refuse(model.CodeInvalid, "name", "the names in %s are the operator's, so no VM can be called %s", names.Domains([]string{d.ZoneOf(text)})[0], name)
	}
	return nil
}

package store

import (
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
)

// LookUpName says what has a name or an id at the state's version.
func (s *View) LookUpName(owner id.Tenant, n names.Name) names.Answer {
	t := s.TenantOrNone(owner)
	a := names.Answer{Fact: names.Fact{Target: s.TargetOf(owner, n), At: s.ledger.Version()}, Hosts: s.ledger.Reach(owner)}
	if a.Target.Group != 0 {
		a.MembersFrom, a.Quarantined = s.ledger.Naming(owner).GroupsSince, slices.ContainsFunc(t.Quarantines, IsProper)
		a.HasMembers = t.hasMembersInForce(a.Target.Group)
	}
	a.HasChildren = t.hasNamesBeneath(n)
	return a
}

// MustNameGroups reports whether the tenant's NamesGroups must be logged before a host is told of a name.
// That goes for an absent group too, or its first member would not wait for the host that denies it.
func (s *View) MustNameGroups(owner id.Tenant, n names.Name) bool {
	return n.Group && s.ledger.Naming(owner).GroupsSince == 0
}

func (t *TenantEntry) hasNamesBeneath(n names.Name) bool {
	below := nameKey(keyDotted, fromTheRoot(n))
	for range t.pages.Scan(below, append(below, 0)) {
		return true
	}
	return false
}

func (t *TenantEntry) hasMembersInForce(g id.Group) bool {
	for v := range t.Members(g).From(0) {
		if t.VM(v).GroupsInForce() != nil {
			return true
		}
	}
	return false
}

// IsProper leaves out a suspension and a restore's closure.
func IsProper(q model.Quarantine) bool { return !q.Suspends && !q.ByRestore }

// fromTheRoot spells a name so that it begins all those beneath it.
func fromTheRoot(n names.Name) string {
	labels := append(strings.Split(strings.ToLower(n.Text), "."), "vm")
	if n.Group {
		labels[len(labels)-1] = "group"
	}
	slices.Reverse(labels)
	return strings.Join(labels, ".") + "."
}

func (t *TenantEntry) countDotted(gen cow.Generation, group bool, name string, by int) {
	if strings.Contains(name, ".") {
		count(&t.pages, gen, nameKey(keyDotted, fromTheRoot(names.Name{Text: name, Group: group})), by)
	}
}

func (s *View) TargetOf(t id.Tenant, n names.Name) names.Target {
	if n.Group {
		key, _ := id.ParseGroup(n.Text)
		return names.Target{Group: s.TenantOrNone(t).GroupID(model.GroupRef{ID: key, Name: n.Text})}
	}
	key, _ := id.ParseVM(n.Text)
	if v := s.VM(t, model.VMRef{ID: key, Name: n.Text}); v != nil {
		return names.Target{VM: v.ID, Addr: v.Addr}
	}
	return names.Target{}
}

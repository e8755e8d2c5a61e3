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
	a := names.Answer{Fact: names.Fact{Target: s.TargetOf(owner, n), At: s.StoredLedger.Version()}, Hosts: s.StoredLedger.Reach(owner)}
	if a.Target.Group != 0 {
		a.MembersFrom, a.Quarantined = s.StoredLedger.Naming(owner).GroupsSince, slices.ContainsFunc(t.Quarantines, IsProper)
		a.HasMembers = s.hasMembersInForce(a.Target.Group)
	}
	a.HasChildren = t.hasNamesBeneath(n)
	return a
}

// MustNameGroups reports whether the tenant's NamesGroups must be logged before a host is told of a name.
// That goes for an absent group too, or its first member would not wait for the host that denies it.
func (s *View) MustNameGroups(owner id.Tenant, n names.Name) bool {
	return n.Group && s.StoredLedger.Naming(owner).GroupsSince == 0
}

func (t *TenantEntry) hasNamesBeneath(n names.Name) bool {
	below := fromTheRoot(n)
	for key := range t.dottedNames.From(below + "\x00") {
		return strings.HasPrefix(key, below)
	}
	return false
}

func (s *View) hasMembersInForce(g id.Group) bool {
	if use := s.GroupUses.Get(g); use != nil {
		for v := range use.Members.All() {
			if s.FindVM(v).GroupsInForce() != nil {
				return true
			}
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

// indexDotted follows the name of a VM or a group. It is empty for one that does not exist.
func (t *TenantEntry) indexDotted(gen cow.Generation, group bool, was, now string) {
	if was == now {
		return
	}
	count := func(text string, by int) {
		if !strings.Contains(text, ".") {
			return
		}
		key := fromTheRoot(names.Name{Text: text, Group: group})
		if n := t.dottedNames.Get(key) + by; n == 0 {
			t.dottedNames.Delete(gen, key)
		} else {
			t.dottedNames.Set(gen, key, n)
		}
	}
	count(was, -1)
	count(now, +1)
}

func (s *View) TargetOf(t id.Tenant, n names.Name) names.Target {
	if n.Group {
		key, _ := id.ParseGroup(n.Text)
		if g := s.Group(t, model.GroupRef{ID: key, Name: n.Text}); g != nil {
			return names.Target{Group: g.ID}
		}
		return names.Target{}
	}
	key, _ := id.ParseVM(n.Text)
	if v := s.VM(t, model.VMRef{ID: key, Name: n.Text}); v != nil {
		return names.Target{VM: v.ID, Addr: v.Addr}
	}
	return names.Target{}
}

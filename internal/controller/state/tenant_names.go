package state

import (
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/cow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/names"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// LookUpName says what has a name or an id at the state's version.
func (s *State) LookUpName(owner id.Tenant, n names.Name) names.Answer {
	t := s.tenantOrNone(owner)
	a := names.Answer{Fact: names.Fact{Target: s.targetOf(owner, n), At: s.ledger.Version()}, Hosts: s.ledger.Reach(owner)}
	if a.Target.Group != 0 {
		a.MembersFrom, a.Quarantined = s.ledger.Naming(owner).GroupsSince, slices.ContainsFunc(t.Quarantines, isProper)
		a.HasMembers = s.hasMembersInForce(a.Target.Group)
	}
	a.HasChildren = t.hasNamesBeneath(n)
	if stem := n.Stem(); stem != n {
		a.VacantStem = s.targetOf(owner, stem) == names.Target{} && !t.hasNamesBeneath(stem)
	}
	return a
}

// MustNameGroups reports whether the tenant's NamesGroups must be logged before a host is told of a name.
// That goes for an absent group too, or its first member would not wait for the host that denies it.
func (s *State) MustNameGroups(owner id.Tenant, n names.Name) bool {
	return n.Group && s.ledger.Naming(owner).GroupsSince == 0
}

func (t *tenant) hasNamesBeneath(n names.Name) bool {
	below := fromTheRoot(n)
	for key := range t.dottedNames.From(below + "\x00") {
		return strings.HasPrefix(key, below)
	}
	return false
}

func (s *State) hasMembersInForce(g id.Group) bool {
	if use := s.groupUses.Get(g); use != nil {
		for v := range use.members.All() {
			if s.FindVM(v).GroupsInForce() != nil {
				return true
			}
		}
	}
	return false
}

// isProper leaves out a suspension and a restore's closure.
func isProper(q Quarantine) bool { return !q.Suspends && !q.ByRestore }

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
func (t *tenant) indexDotted(gen cow.Generation, group bool, was, now string) {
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

func (s *State) targetOf(t id.Tenant, n names.Name) names.Target {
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

// announceRenames tells the tenant's hosts what a change does to names that their tables do not show.
func (ed *editor) announceRenames(e *effect) {
	if !ed.base.holds(revision.RenamesReachHosts) {
		return
	}
	ops := e.of(ed.tenant.ID)
	exact := ed.base.holds(revision.NamesStayKnown)
	for _, d := range e.vms {
		if d.After == nil || d.Before != nil && d.Before.Name == d.After.Name {
			continue
		}
		// A new VM with a dotted name takes it from the operator's resolvers.
		digest := names.Name{Text: strings.ToLower(d.After.Name)}.Digest()
		if d.Before != nil || exact && digest != 0 {
			*ops = append(*ops, policy.Op{Kind: policy.Renamed, VM: policy.VM{Addr: d.After.Addr}, Name: digest})
		}
	}
	if now := slices.ContainsFunc(ed.quarantines, isProper); exact && now != slices.ContainsFunc(ed.tenant.Quarantines, isProper) {
		*ops = append(*ops, policy.QuarantineNotice(now))
	}
	for _, d := range e.groups {
		if d.Before != nil && d.After != nil && d.Before.Name != d.After.Name {
			*ops = append(*ops, policy.Op{Kind: policy.Renamed, Group: d.After.ID})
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

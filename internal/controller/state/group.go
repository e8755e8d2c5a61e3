package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (ed *editor) createGroup(c *CreateGroup) *Error {
	name, err := cleanEndName(c.Name, id.ParseGroup)
	if err != nil {
		return err
	}
	g := ed.newGroup(ed.tenant.ID, "")
	if err := ed.nameGroup(g, name); err != nil {
		return err
	}
	if g.Description, err = cleanText("description", c.Description, MaxTextLength); err != nil {
		return err
	}
	ed.made.Groups = append(ed.made.Groups, g.ID)
	return ed.replaceRules(g, c.Rules)
}

func (ed *editor) updateGroup(u *UpdateGroup) *Error {
	g, err := ed.editGroup(u.Group)
	if err != nil {
		return err
	}
	if u.Description != nil {
		if g.Description, err = cleanText("description", *u.Description, MaxTextLength); err != nil {
			return err
		}
	}
	if u.Name == nil {
		return nil
	}
	name, err := cleanEndName(*u.Name, id.ParseGroup)
	if err != nil {
		return err
	}
	if g.ID == ed.tenant.DefaultGroup && name != g.Name {
		return refuse(CodeConflict, "name", "the default group cannot be renamed")
	}
	return ed.nameGroup(g, name)
}

func (ed *editor) deleteGroup(ref GroupRef) *Error {
	g, err := ed.editGroup(ref)
	if err != nil {
		return err
	}
	if g.ID == ed.tenant.DefaultGroup {
		return refuse(CodeConflict, "group", "the default group cannot be deleted; remove its rules instead")
	}
	ed.deleted = append(ed.deleted, deletedGroup{g.ID, g.Name})
	ed.groups.remove(g.ID, g)
	return ed.nameGroup(g, "")
}

func (ed *editor) addRule(a *AddRule) *Error {
	g, err := ed.editGroup(a.Group)
	if err != nil {
		return err
	}
	r, err := ed.rule(a.Rule)
	if err != nil {
		return err.within("rule")
	}
	if i, found := slices.BinarySearchFunc(g.Rules, r, policy.Rule.Compare); found {
		ed.regrants = true
	} else {
		g.Rules = slices.Insert(g.Rules, i, r)
	}
	description := a.Rule.Description
	if description == nil && a.KeepDescription && ed.removedDescription != "" {
		description = &ed.removedDescription
	}
	if description != nil {
		if err := g.describeRule(r, *description); err != nil {
			return err.within("rule")
		}
	}
	ed.made.Rules = append(ed.made.Rules, RuleID(g.ID, r))
	return nil
}

func (ed *editor) removeRule(rm *RemoveRule) *Error {
	g, err := ed.editGroup(rm.Group)
	if err != nil {
		return err
	}
	var i int
	if rm.Rule != nil {
		r, err := ed.rule(*rm.Rule)
		if err != nil {
			return err.within("rule")
		}
		if i = slices.Index(g.Rules, r); i < 0 {
			return refuse(CodeNotFound, "rule", "group %s has no rule for %s", g.Name, ed.describe(r))
		}
	} else if i = slices.IndexFunc(g.Rules, func(r policy.Rule) bool { return RuleID(g.ID, r) == rm.ID }); i < 0 {
		return refuse(CodeNotFound, "rule", "group %s has no rule %s", g.Name, rm.ID)
	}
	ed.removedDescription = g.RuleDescription(g.Rules[i])
	err = g.describeRule(g.Rules[i], "")
	g.Rules = slices.Delete(g.Rules, i, i+1)
	return err
}

func (ed *editor) setRules(s *SetRules) *Error {
	g, err := ed.editGroup(s.Group)
	if err != nil {
		return err
	}
	if s.Owner != nil {
		if g.RulesOwner, err = cleanText("rules_owner", *s.Owner, MaxTextLength); err != nil {
			return err
		}
	}
	return ed.replaceRules(g, s.Rules)
}

func (ed *editor) setMember(m *Member, in bool) *Error {
	g, err := ed.group("group", m.Group)
	if err != nil {
		return err
	}
	if m.IfGroup != 0 && m.IfGroup != g.Version {
		return mismatch("group "+g.Name, g.Version, m.IfGroup)
	}
	v, err := ed.editVM(m.VM)
	if err != nil {
		return err
	}
	switch i, found := slices.BinarySearch(v.Groups, g.ID); {
	case in && found:
		ed.regrants = true
	case in:
		v.Groups = slices.Concat(v.Groups[:i], []id.Group{g.ID}, v.Groups[i:])
	case found:
		v.Groups = slices.Concat(v.Groups[:i], v.Groups[i+1:])
	}
	return nil
}

// replaceRules gives a group a whole rule list.
func (ed *editor) replaceRules(g *Group, specs []RuleSpec) *Error {
	if ed.rulesRead += len(specs); ed.rulesRead > MaxRulesPerChange && !ed.whole {
		return refuse(CodeInvalid, "rules", "one change can list at most %d rules", MaxRulesPerChange)
	}
	rules := make([]policy.Rule, len(specs))
	for i, spec := range specs {
		var err *Error
		if rules[i], err = ed.rule(spec); err != nil {
			return err.within(fmt.Sprintf("rules[%d]", i))
		}
	}
	if err := g.describeRules(rules, specs); err != nil {
		return err
	}
	slices.SortFunc(rules, policy.Rule.Compare)
	g.Rules = slices.Compact(rules)
	return nil
}

func (ed *editor) rule(spec RuleSpec) (policy.Rule, *Error) {
	r := spec.Rule
	if r.Peer != 0 || spec.PeerName != "" {
		peer, err := ed.group("peer", GroupRef{ID: r.Peer, Name: spec.PeerName})
		if err != nil {
			return r, err
		}
		r.Peer = peer.ID
	}
	return r, checkRule(r)
}

func (ed *editor) describe(r policy.Rule) string {
	if r.Peer == 0 {
		return describeRule(r, r.CIDR.String())
	}
	if peer := cmp.Or(ed.groups.get(r.Peer, ed.base.findGroup), ed.base.findGroup(r.Peer)); peer != nil {
		return describeRule(r, peer.Name)
	}
	return describeRule(r, r.Peer.String())
}

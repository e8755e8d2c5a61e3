package state

import (
	"cmp"
)

// AddRule adds a rule to the group's own set, unless that has it.
type AddRule struct {
	Group GroupRef `cbor:"1,keyasint"`
	Rule  RuleSpec `cbor:"2,keyasint"`
	// KeepDescription gives a Rule that has none the description of the rule that the change last removed.
	KeepDescription bool `cbor:"80,keyasint,omitempty"`
}

func (a *AddRule) check() *Error {
	return cmp.Or(a.Group.check("group"), a.Rule.check().within("rule"))
}

func (a *AddRule) weigh(s *scale) {
	s.asks = true
	if s.state == nil {
		s.Grants = true
		return
	}
	r, ok := s.state.resolveRule(s.change.Tenant, a.Rule)
	s.editsRule(a.Group, r)
	s.add(ok && anyCovers(s.removedFrom(a.Group), r))
}

func (a *AddRule) apply(ed *editor) *Error {
	g, err := ed.editGroup(a.Group)
	if err != nil {
		return err
	}
	r, err := ed.rule(a.Rule)
	if err != nil {
		return err.within("rule")
	}
	if g.addOwnRule(r) {
		ed.regrants = true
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

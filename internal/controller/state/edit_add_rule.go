package state

import (
	"cmp"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// AddRule adds a rule, unless the group has it.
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

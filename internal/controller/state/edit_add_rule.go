package state

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// AddRule adds a rule to the group's own set, unless that has it. Either way that set then holds it for the spec's term.
type AddRule struct {
	Group GroupRef `cbor:"1,keyasint"`
	Rule  RuleSpec `cbor:"2,keyasint"`
	// KeepDescription gives a new Rule that has none the description of the rule that the change last removed.
	KeepDescription bool `cbor:"80,keyasint,omitempty"`
	// KeepExpiry does the same for its end. It never shortens a rule that the own set has.
	KeepExpiry bool `cbor:"465,keyasint,omitempty"`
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
	if g := a.retimes(s, r); g != nil {
		// It may be shortened. Only a rule that has an end can be extended, which only the time of the command can rule out.
		s.Revokes, s.Grants = true, s.Grants || g.Expires(r) != 0 && (a.Rule.Term.Life != 0 || a.Rule.Term.Expires > s.state.Calendar().Until(g.Expires(r)))
		return
	}
	s.add(ok && anyCovers(s.removedFrom(a.Group), r))
}

func (a *AddRule) apply(ed *editor) *Error {
	g, err := ed.editRules(a.Group)
	if err != nil {
		return err
	}
	r, err := ed.rule(a.Rule)
	if err != nil {
		return err.within("rule")
	}
	if err := ed.checkAhead(a.Rule.Term); err != nil {
		return err.within("rule")
	}
	holders := g.holdersOf(r)
	g.addOwnRule(r)
	end := ed.deadlineOf(a.Rule.Term)
	if end.expires == 0 && a.KeepExpiry {
		end = ed.removedExpiry
		if own := g.ExpiresIn(OwnRuleSet, r); holders&heldByOwn != 0 && policy.Time(end.expires).Before(policy.Time(own)) {
			end = deadline{expires: own} // That leaves it as it is.
		}
	}
	g.setDeadline(r, heldByOwn, end)
	description := a.Rule.Description
	if description == nil && a.KeepDescription && ed.removedDescription != "" && holders == 0 {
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

// retimes returns the group, if the edit gives a term to a rule that it has.
func (a *AddRule) retimes(s *scale, r policy.Rule) *Group {
	if a.Rule.Term == (Term{}) {
		return nil
	}
	if g := s.state.Group(s.change.Tenant, a.Group); g != nil && g.holdersOf(r) != 0 {
		return g
	}
	return nil
}

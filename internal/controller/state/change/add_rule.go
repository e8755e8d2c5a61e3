package change

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// AddRule adds a rule to the group's own set, unless that has it. Either way that set then holds it for the spec's term.
type AddRule struct {
	Group model.GroupRef `cbor:"1,keyasint"`
	Rule  model.RuleSpec `cbor:"2,keyasint"`
	// KeepDescription gives a new Rule that has none the description of the rule that the change last removed.
	KeepDescription bool `cbor:"80,keyasint,omitempty"`
	// KeepExpiry does the same for its end. It never shortens a rule that the own set has.
	KeepExpiry bool `cbor:"465,keyasint,omitempty"`
}

func (a *AddRule) check() *model.Error {
	return cmp.Or(a.Group.Check("group"), a.Rule.Check().Within("rule"))
}

func (a *AddRule) weigh(s *scale) {
	s.opensGroup(a.Group, false)
	s.Asks = true
	if s.state == nil {
		s.Revokes, s.Grants = s.Revokes || a.Rule.Term != (model.Term{}), true
		return
	}
	r, ok := s.state.ResolveRule(s.change.Tenant, a.Rule)
	s.editsRule(a.Group, r)
	if g := a.retimes(s, r); g != nil {
		// It may be shortened. Only a rule that has an end can be extended, which only the time of the command can rule out.
		s.Revokes, s.Grants = true, s.Grants || g.Expires(r) != 0 && (a.Rule.Term.Life != 0 || a.Rule.Term.Expires > s.state.Calendar().Until(g.Expires(r)))
		return
	}
	s.add(ok && anyCovers(s.removedFrom(a.Group), r))
}

func (a *AddRule) apply(ed *Editor) *model.Error {
	g, err := ed.editRules(a.Group)
	if err != nil {
		return err
	}
	r, err := ed.rule(a.Rule)
	if err != nil {
		return err.Within("rule")
	}
	if err := ed.checkAhead(a.Rule.Term); err != nil {
		return err.Within("rule")
	}
	holders := g.HoldersOf(r)
	g.AddOwnRule(r)
	end := ed.deadlineOf(a.Rule.Term)
	if end.Expires == 0 && a.KeepExpiry {
		end = ed.removedExpiry
		if own := g.ExpiresIn(model.OwnRuleSet, r); holders&model.HeldByOwn != 0 && policy.Time(end.Expires).Before(policy.Time(own)) {
			end = model.Deadline{Expires: own} // That leaves it as it is.
		}
	}
	g.SetDeadline(r, model.HeldByOwn, end)
	description := a.Rule.Description
	if description == nil && a.KeepDescription && ed.removedDescription != "" && holders == 0 {
		description = &ed.removedDescription
	}
	if description != nil {
		if err := g.DescribeRule(r, *description); err != nil {
			return err.Within("rule")
		}
	}
	ed.Made.Rules = append(ed.Made.Rules, model.RuleID(g.ID, r))
	return nil
}

// retimes returns the group, if the edit gives a term to a rule that it has.
func (a *AddRule) retimes(s *scale, r policy.Rule) *model.Group {
	if a.Rule.Term == (model.Term{}) {
		return nil
	}
	if g := s.state.Group(s.change.Tenant, a.Group); g != nil && g.HoldersOf(r) != 0 {
		return g
	}
	return nil
}

package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// SetRules replaces a group's rules. Those that stay are not interrupted, and remain in their sets.
type SetRules struct {
	Group GroupRef   `cbor:"1,keyasint"`
	Rules []RuleSpec `cbor:"2,keyasint,omitempty"`
}

func (set *SetRules) check() *Error {
	return cmp.Or(set.Group.check("group"), checkSpecs(set.Rules))
}

func (set *SetRules) weigh(s *scale) {
	s.replaces(set.Group, set.Rules, nil)
}

// replaces weighs a list that takes the place of all a group's rules, or of those that only one set holds.
func (s *scale) replaces(group GroupRef, list []RuleSpec, only *RuleSetID) {
	s.Revokes, s.asks = true, s.asks || len(list) > 0
	s.list(len(list))
	added, removed, ok := s.state.listChanges(s.change.Tenant, group, list, only)
	if !ok {
		s.Grants = true
		s.named += len(list)
		s.emptiesGroup()
		return
	}
	s.unnamedWork += 2 * s.RulesPerGroup
	s.named += len(added) + len(removed) - 1
	for _, r := range added {
		s.add(anyCovers(removed, r))
		s.editsRule(group, r)
	}
	for _, r := range removed {
		s.editsRule(group, r)
	}
	s.scoped = true
}

func (set *SetRules) apply(ed *editor) *Error {
	g, err := ed.editGroup(set.Group)
	if err != nil {
		return err
	}
	return ed.replaceRules(g, set.Rules)
}

// replaceRules gives a group a whole rule list.
func (ed *editor) replaceRules(g *Group, specs []RuleSpec) *Error {
	specs = ed.muteEnded(specs)
	rules, err := ed.rules(specs)
	if err != nil {
		return err
	}
	if err := g.describeRules(rules, specs); err != nil {
		return err
	}
	rules, ends, err := ed.unexpired(rules, specs)
	if err == nil {
		g.allowOnly(rules, ends)
	}
	return err
}

// muteEnded takes the peer and the description from each entry whose time has passed. It keeps the places, which refusals name.
func (ed *editor) muteEnded(specs []RuleSpec) []RuleSpec {
	ended := func(spec RuleSpec) bool { return spec.Term.Over(ed.date()) }
	if !slices.ContainsFunc(specs, ended) {
		return specs
	}
	specs = slices.Clone(specs)
	for i := range specs {
		if spec := &specs[i]; ended(*spec) {
			spec.Rule.Peer, spec.PeerName, spec.Description = 0, "", nil
		}
	}
	return specs
}

// rules resolves a list, in its order.
func (ed *editor) rules(specs []RuleSpec) ([]policy.Rule, *Error) {
	ed.rulesRead += len(specs)
	if ed.rulesRead > MaxRulesPerChange && !ed.whole {
		return nil, refuse(CodeInvalid, "rules", "one change can list at most %d rules", MaxRulesPerChange)
	}
	rules := make([]policy.Rule, len(specs))
	for i, spec := range specs {
		var err *Error
		if rules[i], err = ed.rule(spec); err != nil {
			return nil, err.within(fmt.Sprintf("rules[%d]", i))
		}
	}
	return rules, nil
}

// listChanges compares a list with its group's rules. It fails with no state, or if a group that it names is not there yet.
func (s *State) listChanges(t id.Tenant, group GroupRef, list []RuleSpec, only *RuleSetID) (added, removed []policy.Rule, ok bool) {
	if s == nil {
		return nil, nil, false
	}
	g := s.Group(t, group)
	if g == nil {
		return nil, nil, false
	}
	kept := make([]bool, len(g.Rules))
	for _, spec := range list {
		r, ok := s.resolveRule(t, spec)
		if !ok {
			return nil, nil, false
		}
		until := s.Calendar().Until(g.Expires(r))
		extends := policy.Time(until).Before(policy.Time(spec.Term.Expires))
		if i, has := slices.BinarySearchFunc(g.Rules, r, policy.Rule.Compare); has && !extends {
			kept[i] = spec.Term == Term{Expires: until}
		} else {
			added = append(added, r)
		}
	}
	var bit holders
	if only != nil {
		bit = g.sets.bit(*only)
	}
	for i, r := range g.Rules {
		if !kept[i] && (only == nil || g.holdersAt(i) == bit) {
			removed = append(removed, r)
		}
	}
	return added, removed, true
}

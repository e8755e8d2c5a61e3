package change

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// SetRules replaces a group's rules. Those that stay are not interrupted, and remain in their sets.
type SetRules struct {
	Group model.GroupRef   `cbor:"1,keyasint"`
	Rules []model.RuleSpec `cbor:"2,keyasint,omitempty"`
}

func (set *SetRules) check() *model.Error {
	return cmp.Or(set.Group.Check("group"), checkSpecs(set.Rules))
}

func (set *SetRules) weigh(s *scale) {
	s.opensGroup(set.Group, true)
	s.replaces(set.Group, set.Rules, nil)
}

// replaces weighs a list that takes the place of all a group's rules, or of those that only one set holds.
func (s *scale) replaces(group model.GroupRef, list []model.RuleSpec, only *model.RuleSetID) {
	s.Revokes, s.Asks = true, s.Asks || len(list) > 0
	s.list(len(list))
	var added, removed []policy.Rule
	ok := s.isFirstList(group, only)
	if ok {
		added, removed, ok = s.state.ListChanges(s.change.Tenant, group, list, only)
	}
	if !ok {
		s.Grants = true
		s.named += len(list)
		s.emptiesGroup()
		return
	}
	s.unnamedWork += 2 * s.RulesPerGroup
	s.named += len(added) + len(removed) - 1
	const comparedPerEdit = 2048 // Each added rule may be held against each removed one.
	s.list(len(added) * len(removed) / comparedPerEdit)
	for _, r := range added {
		s.add(anyCovers(removed, r))
		s.editsRule(group, r)
	}
	for _, r := range removed {
		s.editsRule(group, r)
	}
	s.scoped = true
}

// replacedSet is all of a group's rules if it names no set.
type replacedSet struct {
	group id.Group
	set   model.RuleSetID
}

// isFirstList reports whether a list replaces stored rules. A later one replaces those of an earlier edit, so to compare it tells nothing.
func (s *scale) isFirstList(group model.GroupRef, only *model.RuleSetID) bool {
	if s.state == nil || len(s.change.Edits) == 1 {
		return true
	}
	key := replacedSet{s.tenant.GroupID(group), *cmp.Or(only, new(model.RuleSetID))}
	if s.replaced[key] {
		return false
	}
	if s.replaced == nil {
		s.replaced = map[replacedSet]bool{}
	}
	s.replaced[key] = true
	return true
}

func (set *SetRules) apply(ed *Editor) *model.Error {
	g, err := ed.EditGroup(set.Group)
	if err != nil {
		return err
	}
	return ed.replaceRules(g, set.Rules)
}

// replaceRules gives a group a whole rule list.
func (ed *Editor) replaceRules(g *model.Group, specs []model.RuleSpec) *model.Error {
	specs = ed.muteEnded(specs)
	rules, err := ed.rules(specs)
	if err != nil {
		return err
	}
	if err := g.DescribeRules(rules, specs); err != nil {
		return err
	}
	rules, ends, err := ed.unexpired(rules, specs)
	if err == nil {
		g.AllowOnly(rules, ends)
	}
	return err
}

// muteEnded takes the peer and the description from each entry whose time has passed. It keeps the places, which refusals name.
func (ed *Editor) muteEnded(specs []model.RuleSpec) []model.RuleSpec {
	ended := func(spec model.RuleSpec) bool { return spec.Term.Over(ed.date()) }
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
func (ed *Editor) rules(specs []model.RuleSpec) ([]policy.Rule, *model.Error) {
	ed.rulesRead += len(specs)
	if ed.rulesRead > model.MaxRulesPerChange && !ed.whole {
		return nil, model.Refuse(model.CodeInvalid, "rules", "one change can list at most %d rules", model.MaxRulesPerChange)
	}
	rules := make([]policy.Rule, len(specs))
	for i, spec := range specs {
		var err *model.Error
		if rules[i], err = ed.rule(spec); err != nil {
			return nil, err.Within(fmt.Sprintf("rules[%d]", i))
		}
	}
	return rules, nil
}

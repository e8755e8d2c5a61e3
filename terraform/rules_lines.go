package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// This file relates the lines that a user writes to the rules that the cluster holds. Every line has passed lineValidator, or came from the cluster.

func ruleOf(line string) client.Rule {
	r, _ := ruletext.Parse(line)
	return r
}

// parseRules gives every rule a description, which may be empty. It leaves out those whose time has passed.
func parseRules(lines types.Map) (rules []client.Rule) {
	written := textsByKey(lines)
	for _, line := range slices.Sorted(maps.Keys(written)) {
		r := ruleOf(line)
		r.Description = new(written[line])
		if !isOver(r.Term) {
			rules = append(rules, r)
		}
	}
	return rules
}

func (s *ruleSet) parse() []client.Rule { return parseRules(s.Rules) }

func shownRules(written types.Map) shownLines {
	return shownLines{written.Elements(), map[string]attr.Value{}, func(line string) client.Term { return ruleOf(line).Term }}
}

// keyOf goes by the peer as the rule gives it, which for a rule of the cluster's is an id.
func keyOf(r client.Rule) ruletext.Key { return ruletext.Keys(r)[0] }

// peerName is empty unless the rule gives a peer group by name.
func peerName(r client.Rule) string {
	if _, isID := id.ParseGroup(string(r.PeerGroup)); isID {
		return ""
	}
	return string(r.PeerGroup)
}

func descriptionOf(r client.Rule) string {
	return strings.TrimSpace(types.StringPointerValue(r.Description).ValueString())
}

// descriptions has an entry for each distinct rule. Of the copies of one, that with a description counts.
func descriptions(rules []client.Rule) map[ruletext.Key]string {
	all := map[ruletext.Key]string{}
	for _, r := range rules {
		key := keyOf(r)
		all[key] = max(all[key], descriptionOf(r))
	}
	return all
}

// shown returns the rules that a state stands for, and those of them that are outside its set. Their peers' names may have passed on since.
func (s *ruleSet) shown() (_ map[ruletext.Key]string, outside map[ruletext.Key]bool) {
	byID := s.peersByID()
	outside = map[ruletext.Key]bool{}
	for _, line := range texts[string](s.Outside.Elements()) {
		outside[keyOf(byID(ruleOf(line)))] = true
	}
	return descriptions(s.shownRules()), outside
}

func (s *ruleSet) peersByID() func(client.Rule) client.Rule {
	peers := textsByKey(s.PeerIDs)
	return func(r client.Rule) client.Rule {
		if peer, known := peers[peerName(r)]; known {
			r.PeerGroup = client.GroupID(peer)
		}
		return r
	}
}

func (s *ruleSet) shownRules() []client.Rule {
	rules, byID := s.parse(), s.peersByID()
	for i, r := range rules {
		rules[i] = byID(r)
	}
	return rules
}

func ends(rules []client.Rule) map[ruletext.Key]time.Time {
	all := map[ruletext.Key]time.Time{}
	for _, r := range rules {
		all[keyOf(r)] = r.Expires
	}
	return all
}

// linesFor returns a way to find the lines that stand for a rule of the cluster's.
func linesFor(written types.Map) func(held client.Rule) []string {
	lines := map[ruletext.Key][]string{}
	for _, line := range slices.Sorted(maps.Keys(written.Elements())) {
		key := keyOf(ruleOf(line))
		lines[key] = append(lines[key], line)
	}
	return func(held client.Rule) (found []string) {
		for _, key := range ruletext.Keys(held) {
			found = append(found, lines[key]...)
		}
		return found
	}
}

// unlisted words the rules that some of a group's sets hold, and that the resource does not list, or not for so long.
func (s *ruleSet) unlisted(g *client.Group, sets ...client.RuleSet) (lines []string) {
	matching := linesFor(s.Rules)
	for _, held := range rulesIn(g, sets...) {
		if !slices.ContainsFunc(matching(held), func(line string) bool { return !outlasts(held.Expires, ruleOf(line).Expires) }) {
			lines = append(lines, ruletext.Format(held))
		}
	}
	return lines
}

// some quotes the first few lines.
func some(lines []string) string {
	const quoted = 5
	text := `"` + strings.Join(lines[:min(len(lines), quoted)], `", "`) + `"`
	if len(lines) > quoted {
		text += fmt.Sprintf(" and %d more", len(lines)-quoted)
	}
	return text
}

package main

import (
	"context"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/client"
)

// setsSeen is what one run has learnt of the tenant's rule sets.
type setsSeen struct {
	written    sync.Map // the ids of the sets that it writes
	planned    sync.Map // by a group's id, that of the set which is to stay in it
	ownAdopted sync.Map // the ids of the groups whose own set is a resource's

	mu      sync.Mutex
	earlier map[client.RuleSetID]client.GroupID
}

// leftEarlier returns the group in which an earlier run left a set, if any. It lists the groups once for all resources.
func (s *setsSeen) leftEarlier(ctx context.Context, c *connection, set client.RuleSetID) (_ client.GroupID, err error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.earlier == nil {
		s.earlier, err = groupsBySet(ctx, c)
	}
	return s.earlier[set], err
}

// outgoingRules has the rules of each own set that the plan found to be a resource's. Under create_before_destroy they are still there when its successor is made.
type outgoingRules struct{ runFolder }

func (o outgoingRules) note(g *client.Group, lines []string) error {
	return o.writeNote(o.file(string(g.ID)), lines)
}

func (o outgoingRules) of(g *client.Group) []string {
	lines, _ := noteIn[[]string](o.file(string(g.ID)))
	return lines
}

// deletedSets has the rules of the sets that this run deletes. A rule that has left a group in any other way was revoked by someone else.
type deletedSets struct{ runFolder }

func markOfRule(r client.Rule) string { return digest(fmt.Sprint(keyOf(r))) }

// note comes before each attempt to delete the set, so whoever finds a rule gone also finds the note.
func (d deletedSets) note(g *client.Group, set client.RuleSet) error {
	var marks []string
	held := heldBy([]client.RuleSet{set})
	for _, r := range g.Rules {
		if held[r.ID] {
			marks = append(marks, markOfRule(r))
		}
	}
	return d.write(d.file(string(g.ID))+digest(string(set.ID)), []byte(strings.Join(marks, "\n")))
}

// rulesOf returns the marks of the rules that this run has taken from a group.
func (d deletedSets) rulesOf(g *client.Group) (map[string]bool, error) {
	files, err := d.filesWithPrefix(d.file(string(g.ID)))
	marks := map[string]bool{}
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			return nil, err
		}
		for mark := range strings.FieldsSeq(string(data)) {
			marks[mark] = true
		}
	}
	return marks, err
}

// groupsBySet is of use only for drawn ids, which no two groups have.
func groupsBySet(ctx context.Context, c *connection) (map[client.RuleSetID]client.GroupID, error) {
	groups := map[client.RuleSetID]client.GroupID{}
	for g, err := range c.Groups(ctx) {
		if err != nil {
			return nil, err
		}
		for _, set := range g.RuleSets {
			groups[set.ID] = g.ID
		}
	}
	return groups, nil
}

func hasSet(g *client.Group, id client.RuleSetID) bool {
	return slices.ContainsFunc(g.RuleSets, func(set client.RuleSet) bool { return set.ID == id })
}

func heldBy(sets []client.RuleSet) map[client.RuleID]bool {
	rules := map[client.RuleID]bool{}
	for _, set := range sets {
		for _, r := range set.Rules {
			rules[r] = true
		}
	}
	return rules
}

// rulesIn returns the rules that some of a group's sets hold, each with the last end that those give it.
func rulesIn(g *client.Group, sets ...client.RuleSet) (rules []client.Rule) {
	ends := map[client.RuleID]time.Time{}
	for _, set := range sets {
		for _, r := range set.Rules {
			if other, twice := ends[r]; !twice || outlasts(set.Ends[r], other) {
				ends[r] = set.Ends[r]
			}
		}
	}
	for _, r := range g.Rules {
		if end, held := ends[r.ID]; held {
			r.Expires = end
			rules = append(rules, r)
		}
	}
	return rules
}

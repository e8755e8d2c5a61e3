package client

import (
	"context"
	"crypto/rand"
	"strings"
	"time"
)

// RuleSetID names a rule set within its group. Whoever makes the set chooses it: a word such as "office", or one from NewRuleSetID.
type RuleSetID string

// OwnRuleSet is the set that every group has. It takes the rules that are added with no set named.
const OwnRuleSet RuleSetID = "own"

// NewRuleSetID draws an id that no other set has. A program that stores it first can find its set even if an answer is lost.
func NewRuleSetID() RuleSetID { return RuleSetID("rs-" + strings.ToLower(rand.Text()[:16])) }

// RuleSet is some of a group's rules. The group allows the union of its sets.
type RuleSet struct {
	ID    RuleSetID `json:"id"`
	Rules []RuleID  `json:"rules" doc:"Of the group's rules."`
	// Ends may be earlier than a rule's Expires, which is the last of all its sets' ends.
	Ends map[RuleID]time.Time `json:"ends,omitempty" doc:"When this set ceases to hold a rule, by the rule's id. It holds the others for good."`
}

// RuleSetSpec is what a rule set is to hold.
type RuleSetSpec struct {
	Rules []Rule `json:"rules" doc:"All of the set's rules. One with no description keeps the one that it has in the group."`
}

// PutRuleSet gives a set its rules, and makes it if the group lacks it. A flow that the group allows before and after loses no packet.
type PutRuleSet struct {
	Group   GroupID   `json:"group"`
	Set     RuleSetID `json:"set"`
	IfMatch string    `json:"if_match,omitempty" doc:"The group's etag. The change is refused if the group has changed since."`
	RuleSetSpec
}

// DeleteRuleSet deletes a set, and so revokes the rules that no other set holds. The own set stays, empty.
type DeleteRuleSet struct {
	Group   GroupID   `json:"group"`
	Set     RuleSetID `json:"set"`
	IfMatch string    `json:"if_match,omitempty" doc:"The group's etag. The change is refused if the group has changed since."`
}

// Sets returns the group's sets, its own first, also if that is the only one.
func (g *Group) Sets() []RuleSet {
	if len(g.RuleSets) > 0 {
		return g.RuleSets
	}
	own := RuleSet{ID: OwnRuleSet, Rules: make([]RuleID, len(g.Rules)), Ends: map[RuleID]time.Time{}}
	for i, r := range g.Rules {
		own.Rules[i] = r.ID
		if !r.Expires.IsZero() {
			own.Ends[r.ID] = r.Expires
		}
	}
	return []RuleSet{own}
}

// PutRuleSet makes a rule set, or replaces its rules.
func (t *TenantClient) PutRuleSet(ctx context.Context, group GroupID, set RuleSetID, rules []Rule, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{PutRuleSet: &PutRuleSet{Group: group, Set: set, RuleSetSpec: RuleSetSpec{Rules: rules}}}}, opts...)
}

// DeleteRuleSet deletes a rule set.
func (t *TenantClient) DeleteRuleSet(ctx context.Context, group GroupID, set RuleSetID, opts ...WriteOption) (*Change, error) {
	return t.Change(ctx, []Edit{{DeleteRuleSet: &DeleteRuleSet{Group: group, Set: set}}}, opts...)
}

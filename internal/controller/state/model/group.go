package model

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Group is a security group. Membership is recorded on the VMs.
type Group struct {
	ID          id.Group   `cbor:"1,keyasint"`
	Tenant      id.Tenant  `cbor:"2,keyasint"`
	Name        string     `cbor:"3,keyasint" pack:"read"`
	Description string     `cbor:"4,keyasint,omitempty"`
	Created     Time       `cbor:"5,keyasint"`
	Version     id.Version `cbor:"6,keyasint" pack:"read"` // of the last change to this record
	// Rules are distinct, and in the order of policy.Rule.Compare.
	Rules []policy.Rule `cbor:"7,keyasint,omitempty" pack:"read"`
	// RuleDescriptions are of some of Rules, in the same order.
	RuleDescriptions []RuleDescription `cbor:"-"`
	// SetTable says which rule sets hold each of Rules, which is their union.
	SetTable *RuleSets `cbor:"-"`
	// Ends is in the order of Rules, and then of the sets.
	Ends []RuleDeadline `cbor:"-"`
}

func (g *Group) RulesOrNone() []policy.Rule {
	if g == nil {
		return nil
	}
	return g.Rules
}

// An edit may be small, and the groups that it goes through large.

// stepsPerEdit is about how many of a group's entries can be gone through for the cost of one edit.
const stepsPerEdit = 32

// Bulk is what it costs, in edits, to copy a group and to find what has changed in it, however little that is.
func (g *Group) Bulk() int {
	return (len(g.Rules)*(1+len(g.SetTable.named())) + len(g.Ends)) / stepsPerEdit
}

package model

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// GroupRef names a group by id or, if the id is zero, by the name that it has
// at that point of the change.
type GroupRef struct {
	ID   id.Group `cbor:"1,keyasint,omitempty"`
	Name string   `cbor:"2,keyasint,omitempty"`
}

// VMRef names a VM as GroupRef names a group.
type VMRef struct {
	ID   id.VM  `cbor:"1,keyasint,omitempty"`
	Name string `cbor:"2,keyasint,omitempty"`
}

// RuleSpec is a rule whose peer group may still be a name.
type RuleSpec struct {
	Rule policy.Rule `cbor:"1,keyasint"`
	// PeerName, if set, is looked up and becomes the rule's peer: a group, after policy.ListMark an address list, or after domain.Mark a pattern.
	PeerName string `cbor:"2,keyasint,omitempty"`
	// Description, if nil, lets AddRule keep the one that the rule has.
	Description *string `cbor:"3,keyasint,omitzero"`
	Term        Term    `cbor:"4,keyasint,omitzero"`
}

func (r GroupRef) Check(field string) *Error {
	if TooLong(r.Name) {
		return Missing(field, "group", r.ID, r.Name)
	}
	return nil
}

func (r *VMRef) Check() *Error {
	if r != nil && TooLong(r.Name) {
		return Missing("vm", "VM", r.ID, r.Name)
	}
	return nil
}

func (r *RuleSpec) Check() *Error {
	if r == nil {
		return nil
	}
	if pattern, isDomain := DomainNamed(r.PeerName); isDomain {
		return cmp.Or(r.checkDomain(pattern), CheckText("description", r.Description))
	}
	name, _ := ListNamed(r.PeerName)
	return cmp.Or(GroupRef{Name: name}.Check("peer"), CheckText("description", r.Description))
}

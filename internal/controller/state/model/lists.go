package model

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/maximum"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// AddressList is a tenant's name for some outside networks. A stored one is never written to.
// Rules have its ID as their peer, and so that is drawn with those of groups. Clients know only its name, which never changes.
type AddressList struct {
	ID          id.Group        `cbor:"1,keyasint"`
	Tenant      id.Tenant       `cbor:"2,keyasint"`
	Name        string          `cbor:"3,keyasint"` // folded
	Description string          `cbor:"4,keyasint,omitempty"`
	Version     id.Version      `cbor:"5,keyasint"` // of the last change to this record
	Entries     policy.Networks `cbor:"6,keyasint,omitempty"`
	// Keeper is a word by which a program knows the lists that are its own.
	Keeper string `cbor:"7,keyasint,omitempty"`
}

// EntriesOrNone is nil for no list.
func (l *AddressList) EntriesOrNone() policy.Networks {
	if l == nil {
		return nil
	}
	return l.Entries
}

// Holds reports whether some entry has the address.
func (l *AddressList) Holds(a policy.Addr) bool {
	_, held := l.Entries.Holding(a)
	return held
}

// SameList reports whether two forms of a list differ in nothing but their versions.
func SameList(a, b *AddressList) bool {
	return a.Description == b.Description && a.Keeper == b.Keeper && bytes.Equal(a.Entries, b.Entries)
}

// PeerName is how a rule names the list.
func (l *AddressList) PeerName() string { return policy.ListMark + l.Name }

// ListNamed returns the list's name, if a rule's peer is one.
func ListNamed(peerName string) (name string, isList bool) {
	return strings.CutPrefix(peerName, policy.ListMark)
}

// A quota allows up to MaxLists, and MaxListEntries in all of them together.
const defaultLists, MaxLists, MaxListEntries = 100, 1000, maximum.ListEntries

// ListLimit is how many address lists the tenant may have.
func (q Quotas) ListLimit() int { return *cmp.Or(q.Lists, new(defaultLists)) }

// EntryLimit is how many entries those may have together.
func (q Quotas) EntryLimit() int { return *cmp.Or(q.ListEntries, new(MaxListEntries)) }

// CountEntries sums those of some lists.
func CountEntries(lists []*AddressList) (n int) {
	for _, l := range lists {
		n += l.Entries.Len()
	}
	return n
}

// ListCounts say what one PutList did to entries.
type ListCounts struct {
	_              struct{} `cbor:",toarray"`
	Added, Removed int
}

// ListChange is how an address list changed.
type ListChange struct {
	ID          id.Group        `cbor:"1,keyasint"`
	Name        string          `cbor:"2,keyasint"`
	Created     bool            `cbor:"3,keyasint,omitempty"`
	Deleted     bool            `cbor:"4,keyasint,omitempty"`
	Description *string         `cbor:"5,keyasint,omitzero"` // if new
	Added       policy.Networks `cbor:"6,keyasint,omitempty"`
	Removed     policy.Networks `cbor:"7,keyasint,omitempty"`
	Keeper      *string         `cbor:"8,keyasint,omitzero"` // if new
	// Before, now and then, has all the entries that the list had, so that undoing need read no later change.
	Before *policy.Networks `cbor:"1280,keyasint,omitzero"`
}

// ChangesOfLists compares the two forms of each.
func ChangesOfLists(diffs []Diff[AddressList]) (changes []ListChange) {
	for _, d := range diffs {
		changes = append(changes, changeOfList(d))
	}
	return changes
}

func changeOfList(d Diff[AddressList]) ListChange {
	l, was, now := d.Either(), d.Before.EntriesOrNone(), d.After.EntriesOrNone()
	c := ListChange{ID: l.ID, Name: l.Name, Created: d.Before == nil, Deleted: d.After == nil, Added: now.Without(was), Removed: was.Without(now)}
	if d.After != nil && d.After.Description != cmp.Or(d.Before, &AddressList{}).Description {
		c.Description = new(l.Description)
	}
	if d.After != nil && d.After.Keeper != cmp.Or(d.Before, &AddressList{}).Keeper {
		c.Keeper = new(l.Keeper)
	}
	return c
}

// Len is what the change counts for among a record's details. An entry is only a word of one.
func (c *ListChange) Len() int {
	return 1 + (c.Added.Len()+c.Removed.Len()+cmp.Or(c.Before, new(policy.Networks)).Len()/8)/16
}

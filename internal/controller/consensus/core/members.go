package core

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
)

// NodeID names a replica. It is never 0, and a removed replica's is never used again.
type NodeID uint64

// Member is one replica of the cluster.
type Member struct {
	ID    NodeID `cbor:"1,keyasint" json:"id"`
	Addr  string `cbor:"2,keyasint" json:"address"`
	Voter bool   `cbor:"3,keyasint" json:"voter"`
}

// Membership is an immutable list of the cluster's replicas. Version 0 is the list that a replica was
// configured with; every later one was committed, and differs from the one before by at most one voter.
type Membership struct {
	Version uint64   `cbor:"1,keyasint" json:"version"`
	Members []Member `cbor:"2,keyasint" json:"members"` // ascending by ID
	Removed []NodeID `cbor:"3,keyasint" json:"removed,omitempty"`
}

// NewMembership checks a configured list and returns it as version 0.
func NewMembership(members []Member) (Membership, error) {
	m := Membership{Members: slices.SortedFunc(slices.Values(members), byID)}
	for i, member := range m.Members {
		if err := member.ID.check(); err != nil {
			return Membership{}, err
		}
		if i > 0 && member.ID == m.Members[i-1].ID {
			return Membership{}, fmt.Errorf("replica %d is listed twice", member.ID)
		}
	}
	if m.voters() == 0 {
		return Membership{}, errors.New("the member list has no voter")
	}
	return m, nil
}

func byID(a, b Member) int { return cmp.Compare(a.ID, b.ID) }

func (id NodeID) check() error {
	if id == 0 || uint64(id) >= proxy {
		return fmt.Errorf("%d is not a valid replica id", id)
	}
	return nil
}

// Find returns the member with the given id.
func (m Membership) Find(id NodeID) (Member, bool) {
	for _, member := range m.Members {
		if member.ID == id {
			return member, true
		}
	}
	return Member{}, false
}

// With returns the next version, in which member is added or replaces the entry with its id.
func (m Membership) With(member Member) (Membership, error) {
	if err := member.ID.check(); err != nil {
		return Membership{}, err
	}
	if slices.Contains(m.Removed, member.ID) {
		return Membership{}, fmt.Errorf("replica %d was removed; its successor needs a new id", member.ID)
	}
	next := m.omit(member.ID)
	next.Members = append(next.Members, member)
	slices.SortFunc(next.Members, byID)
	return next, next.keepsVoter()
}

// Without returns the next version, in which id is removed for good.
func (m Membership) Without(id NodeID) (Membership, error) {
	if _, ok := m.Find(id); !ok {
		return Membership{}, fmt.Errorf("replica %d is not a member", id)
	}
	return m.Excluding(id)
}

// Excluding is Without for an id that need not be a member yet.
func (m Membership) Excluding(id NodeID) (Membership, error) {
	next := m.omit(id)
	next.Removed = append(slices.Clone(m.Removed), id)
	return next, next.keepsVoter()
}

func (m Membership) omit(id NodeID) Membership {
	m.Version++
	m.Members = slices.DeleteFunc(slices.Clone(m.Members), func(member Member) bool { return member.ID == id })
	return m
}

func (m Membership) keepsVoter() error {
	if m.voters() == 0 {
		return errors.New("the cluster needs its last voter")
	}
	return nil
}

func (m Membership) isVoter(id NodeID) bool {
	member, _ := m.Find(id)
	return member.Voter
}

func (m Membership) voters() int {
	n := 0
	for _, member := range m.Members {
		if member.Voter {
			n++
		}
	}
	return n
}

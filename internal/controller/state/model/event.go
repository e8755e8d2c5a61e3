package model

import "github.com/palisade-cloud/palisade/internal/core/id"

// VMEvent is the status that a VM has come to by its host's word, or by that host's loss.
type VMEvent struct {
	_      struct{} `cbor:",toarray"`
	ID     id.VM
	Name   string
	Status Status
	Reason string `fingerprint:"-"`
}

// HostEvent says that a host has joined, or is left with no lease.
type HostEvent struct {
	_    struct{} `cbor:",toarray"`
	ID   id.Host
	Name string
	Lost bool
}

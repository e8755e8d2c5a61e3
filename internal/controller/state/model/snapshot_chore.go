package model

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Chore is work on a series of snapshots that no tenant waits for. It may outlive the series' snapshots and their tenant. A stored one is never written to.
type Chore struct {
	Series vm.Series `cbor:"1,keyasint"`
	VM     id.VM     `cbor:"2,keyasint"`
	Epoch  id.Epoch  `cbor:"3,keyasint"`
	// Writer is the last whose objects it sweeps. That snapshot was no longer being taken, so the order is as safe as its deletion.
	Writer id.Version `cbor:"4,keyasint,omitempty"`
	// Lasting says that a deleted snapshot may have had a write that got no answer. Nothing bounds when that is stored, so no sweep is the last.
	Lasting bool `cbor:"5,keyasint,omitempty"`
	// Plain, unless zero, is the last writer whose objects may have yet to be encrypted.
	Plain id.Version `cbor:"6,keyasint,omitempty"`
	// Seeks says that a host is to look for the series' snapshots, which comes before all else. This pass has judged those up to Judged.
	Seeks  bool       `cbor:"12,keyasint,omitempty"`
	Judged id.Version `cbor:"13,keyasint,omitempty"`
	// Due is when it is next done. The rest before that doubles with Rounds.
	Due    Time `cbor:"7,keyasint,omitempty"`
	Rounds int  `cbor:"8,keyasint,omitempty"`
	// Host is zero while it rests. Job is drawn for each round, so that no earlier round's outcome counts.
	Host id.Host        `cbor:"9,keyasint,omitempty"`
	Job  vm.SnapshotJob `cbor:"10,keyasint,omitzero"`
	// Problem is why its last round failed.
	Problem string `cbor:"11,keyasint,omitempty"`
}

const (
	FirstChoreRest, LongestChoreRest = time.Minute, 24 * time.Hour
	// LongestSeekRest bounds how long a snapshot stays in doubt once it has been copied after all.
	LongestSeekRest = time.Hour
	// MaxChoresInHand spares the repository. A host has only one, so that it has a turn left for its tenants' own work.
	MaxChoresInHand = 16
	// MaxLastingChores is for each tenant, who could otherwise grow the state without end by calling snapshots off.
	MaxLastingChores = 1000
)

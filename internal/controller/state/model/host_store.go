package model

import (
	"fmt"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Store is the folder in which a host keeps its disks.
type Store struct {
	ID         id.Store      `cbor:"1,keyasint,omitempty"`
	Generation vm.Generation `cbor:"2,keyasint,omitempty"`
	Adopt      vm.Adoption   `cbor:"3,keyasint,omitempty"`
	// HoldsMiB and Problem are the host's last word. Lost says that it does not find this very store.
	HoldsMiB int    `cbor:"4,keyasint,omitempty"`
	Problem  string `cbor:"5,keyasint,omitempty"`
	Lost     bool   `cbor:"6,keyasint,omitempty"`
	// OfferMiB is what the operator offers to disks, or zero for nine tenths of what it holds. With Overcommit it may be more than that.
	OfferMiB   int  `cbor:"7,keyasint,omitempty"`
	Overcommit bool `cbor:"8,keyasint,omitempty"`
	// Census and CensusAfter are its vm.StoreSpec's. CensusOf is how many hosts of guests the last restore asked, if it asked this one.
	Census      id.Version `cbor:"9,keyasint,omitempty"`
	CensusAfter id.Version `cbor:"1060,keyasint,omitempty"`
	CensusOf    int        `cbor:"1061,keyasint,omitempty"`
	// NotesLost is the host's last word. CensusBlind says that it was so in its last census, which therefore vouches for no disk.
	NotesLost   bool `cbor:"1062,keyasint,omitempty"`
	CensusBlind bool `cbor:"1063,keyasint,omitempty"`
	// Accepted is the version at which an operator last accepted a store. A disk from before then may lie in another.
	Accepted id.Version `cbor:"1020,keyasint,omitempty"`
	// Repository is the host's last word on the snapshot repository.
	Repository vm.RepositoryStatus `cbor:"420,keyasint,omitzero"`
	// Renewal is its last word on the guests that an earlier release started. It means nothing on a host of another kind.
	Renewal string `cbor:"1040,keyasint,omitempty"`
}

// OfferedMiB is how much of its store placement may reserve.
func (h *Host) OfferedMiB() int {
	switch s := h.Store; {
	case h.Kind != vm.Guests:
		return 0
	case s.OfferMiB == 0:
		return s.HoldsMiB * 9 / 10
	case s.Overcommit:
		return s.OfferMiB
	default:
		return min(s.OfferMiB, s.HoldsMiB)
	}
}

// StoreProblem says why a host of real guests can take no new one, or could not keep its promises to those that it has.
func (h *Host) StoreProblem() string {
	switch s := h.Store; {
	case h.Kind != vm.Guests:
		return ""
	case s.Problem != "":
		return s.Problem
	case s.HoldsMiB > 0 && h.ReservedMiB > s.HoldsMiB && !s.Overcommit:
		return fmt.Sprintf("its store holds %d MiB, and its disks may grow to %d MiB", s.HoldsMiB, h.ReservedMiB)
	}
	return ""
}

// ReachesStore reports whether the host can be expected to act on its disks now.
func (h *Host) ReachesStore() bool { return h.Live && !h.Store.Lost }

// AwaitsNotes reports whether its host is to be sent all notes again. A restored log does that only after the census, which must show the loss.
func (s Store) AwaitsNotes() bool { return s.NotesLost && s.Census == 0 }

// Heard returns the store as a host's word on it leaves it.
func (s Store) Heard(status vm.StoreStatus) Store {
	switch {
	case status == vm.StoreStatus{}:
		return s
	case status.ID == 0:
		s.Lost = true
	case s.Adopt == vm.AdoptAnything && status.Accepted != s.Accepted:
		return s
	case s.Adopt != 0:
		s.ID, s.Generation, s.Adopt = status.ID, status.Generation, 0
		fallthrough
	case status.ID == s.ID:
		s.Generation, s.HoldsMiB, s.Lost = max(s.Generation, status.Generation), int(min(status.HoldsMiB, MaxStoreMiB)), false
	default: // the host has yet to hear which store is its own
		return s
	}
	s.NotesLost, s.CensusBlind = status.NotesLost, s.CensusBlind || status.NotesLost && s.Census != 0
	if status.Census == s.Census {
		s.Census = 0
	}
	s.Problem, s.Renewal = Shorten(status.Problem, MaxReasonLength), Shorten(status.Renewal, MaxReasonLength)
	if found := status.Repository; found.Version != 0 {
		s.Repository = vm.RepositoryStatus{Version: found.Version, Problem: Shorten(found.Problem, MaxReasonLength), ReadOnly: found.ReadOnly}
	}
	return s
}

const MaxStoreMiB = 1 << 40

func (s Store) Offer() string {
	switch {
	case s.OfferMiB == 0:
		return "offer nine tenths of its store"
	case s.Overcommit:
		return fmt.Sprintf("offer %d MiB of disk, whatever its store holds", s.OfferMiB)
	}
	return fmt.Sprintf("offer %d MiB of disk", s.OfferMiB)
}

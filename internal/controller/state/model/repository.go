package model

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Repository is where the cluster keeps snapshots. It is zero until the operator has named a place.
type Repository struct {
	vm.Repository `cbor:"1,keyasint"`
	// Marked says that the mark is there. Until then only Marker, the host that is to put it there, is told of the repository.
	Marked bool    `cbor:"2,keyasint,omitempty"`
	Marker id.Host `cbor:"3,keyasint,omitempty"`
	// Shared says that another host has found the mark too, and Missed that one has not.
	Shared bool `cbor:"4,keyasint,omitempty"`
	Missed bool `cbor:"5,keyasint,omitempty"`
}

// SeemsLocal reports whether the marker may be the very host that lacks the mount. A snapshot there would die with that host.
func (r *Repository) SeemsLocal() bool { return r.Location.IsFolder() && r.Missed && !r.Shared }

func (h *Host) TakesSnapshotWork() bool { return h.Kind == vm.Guests && h.ReachesStore() && !h.Revoked }

// Values leaves out the secret key.
func (r *Repository) Values() Values {
	return Values{"address": r.Location.Address, "region": r.Location.Region, "access_key": r.Location.AccessKey}
}

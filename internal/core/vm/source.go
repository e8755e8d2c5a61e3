package vm

import "github.com/palisade-cloud/palisade/internal/core/id"

// Source says where a staged disk's content comes from.
type Source struct {
	// Disk is the one to copy, from the store of Host. It is zero for content that a client uploads.
	Disk id.Disk `cbor:"1,keyasint,omitempty"`
	Host id.Host `cbor:"2,keyasint,omitempty"`
}

package vm

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// HostKey is the fingerprint of a host's public key.
type HostKey = [32]byte

// Upload names a file that a client has sent to a host, and that the host has made a disk of.
type Upload uint64

// Source says where a staged disk's content comes from: either an Upload, or a Disk in the store of Host.
type Source struct {
	Disk   id.Disk `cbor:"1,keyasint,omitempty"`
	Host   id.Host `cbor:"2,keyasint,omitempty"`
	Upload Upload  `cbor:"3,keyasint,omitempty"`
	// Frozen says that no guest runs on Disk, and that none will while this order stands.
	// Until then the copy is only prepared: the target shows that it reaches Host, and gets the disk's image.
	Frozen bool `cbor:"4,keyasint,omitempty"`

	// The log does not store the rest, but fills it in for the target. Addr is zero while Host is down.
	Addr policy.Endpoint `cbor:"5,keyasint,omitzero"`
	Key  HostKey         `cbor:"6,keyasint,omitzero"`
	// Generation is the least that Disk's files may have.
	Generation Generation `cbor:"7,keyasint,omitempty"`
	// Guest is set once the log allows the disk's running guest to come with it.
	Guest Arrival `cbor:"8,keyasint,omitzero"`
}

package model

import (
	"encoding/hex"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Image is a disk image that hosts fetch and verify.
type Image struct {
	Name   string   `cbor:"1,keyasint"`
	URL    string   `cbor:"2,keyasint"`
	SHA256 [32]byte `cbor:"3,keyasint"`
	// DiskMiB is the size of the disk in it, and FileMiB the room that it takes in a store. Both are zero until a host has fetched it.
	DiskMiB int `cbor:"4,keyasint,omitempty"`
	FileMiB int `cbor:"5,keyasint,omitempty"`
}

// ForHosts is the image as a host is told of it.
func (i *Image) ForHosts() *vm.Image {
	return &vm.Image{URL: i.URL, SHA256: hex.EncodeToString(i.SHA256[:])}
}

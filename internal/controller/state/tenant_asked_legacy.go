package state

import (
	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Asked is always zero.
type Asked struct {
	First, Last id.Version
	Between     cbor.ByteString `cbor:",omitempty"`
}

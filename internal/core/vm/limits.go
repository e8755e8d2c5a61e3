package vm

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/flow"
)

// Limits bound what a VM takes of its host's network and disk.
type Limits struct {
	Bandwidth flow.Bandwidth `cbor:"1,keyasint,omitempty"`
	// DiskIOPS and DiskMiB are for each second, and count reads and writes together.
	DiskIOPS uint32 `cbor:"2,keyasint,omitempty"`
	DiskMiB  uint32 `cbor:"3,keyasint,omitempty"`
}

// Or takes each limit that is zero from others.
func (l Limits) Or(others Limits) Limits {
	return Limits{cmp.Or(l.Bandwidth, others.Bandwidth), cmp.Or(l.DiskIOPS, others.DiskIOPS), cmp.Or(l.DiskMiB, others.DiskMiB)}
}

package model

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// DiskReport is what a host says about one of its disks.
type DiskReport struct {
	Host   id.Host       `cbor:"1,keyasint"`
	Status vm.DiskStatus `cbor:"2,keyasint"`
	// Session is the host's when it said so. A word from an earlier one may be of a store that it no longer has.
	Session id.Session `cbor:"3,keyasint,omitempty"`
}

const MaxReasonLength = 512

// Sent orders what a host says, which may reach the log late, or twice.
type Sent struct {
	Session id.Session `cbor:"1,keyasint"`
	// At is on the host's clock, which runs on through a session, in nanoseconds.
	At int64 `cbor:"2,keyasint"`
}

// KeptFaults bounds what a host can have the state keep.
func (n *HostNote) KeptFaults() (faults []string) {
	for _, text := range n.Faults[:min(len(n.Faults), wire.MaxFaults)] {
		faults = append(faults, Shorten(text, MaxReasonLength))
	}
	return faults
}

// VMReport is what a host says about one of its VMs.
type VMReport struct {
	Host   id.Host   `cbor:"1,keyasint"`
	Status vm.Status `cbor:"2,keyasint"`
	Sent   Sent      `cbor:"70,keyasint,omitzero"`
}

// HostNote is what a host's agent says of itself.
type HostNote struct {
	Host      id.Host          `cbor:"1,keyasint"`
	Release   string           `cbor:"2,keyasint"`
	CutOff    bool             `cbor:"3,keyasint,omitempty"`
	Sent      Sent             `cbor:"70,keyasint,omitzero"`
	Kind      vm.Kind          `cbor:"72,keyasint,omitempty"`
	Store     vm.StoreStatus   `cbor:"73,keyasint,omitzero"`
	Exposed   *[]policy.Addr   `cbor:"370,keyasint,omitzero"` // nil leaves them as they are, and Sheltered too
	Sheltered []policy.Addr    `cbor:"511,keyasint,omitempty"`
	Page      wire.AddressPage `cbor:"590,keyasint,omitzero"` // of those two
	Faults    []string         `cbor:"380,keyasint,omitempty"`
	Resolvers []policy.Addr    `cbor:"371,keyasint,omitempty"`

	CertificateEnds Date `cbor:"730,keyasint,omitempty"`
}

// Slowness is zero unless the leader has found a host slow.
type Slowness struct {
	Since Time          `cbor:"1,keyasint"`
	Delay time.Duration `cbor:"2,keyasint"`
}

// SlowHosts replaces the set of slow hosts, which placement passes over.
type SlowHosts struct {
	Hosts []rollout.SlowHost `cbor:"1,keyasint,omitempty"`
}

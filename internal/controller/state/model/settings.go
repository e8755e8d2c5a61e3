package model

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Settings are what the cluster has only one of. They are saved, loaded and fingerprinted as one record, and a frozen copy has its own.
// So replace a list here or append to it, and never change one in place. Pools is the exception: each frozen copy clones it.
type Settings struct {
	Issued Counters `cbor:"2,keyasint"`
	// FormerEpochs have issued ids too, by which history, usage or disks may still be kept. They are in order.
	FormerEpochs []id.Epoch `cbor:"1090,keyasint,omitempty"`
	Addresses
	Network            Network         `cbor:"370,keyasint,omitzero"`
	Clock              Clock           `cbor:"1080,keyasint,omitzero"`
	Controllers        []*Controller   `cbor:"6,keyasint,omitempty"` // by Node
	ControllersChanged id.Version      `cbor:"7,keyasint,omitempty"`
	APICertificate     *APICertificate `cbor:"1180,keyasint,omitzero"`
	Repository         Repository      `cbor:"420,keyasint,omitzero"`
	DefaultLimits      vm.Limits       `cbor:"520,keyasint,omitzero"`  // those that the operator has set
	DefaultQuotas      *Quotas         `cbor:"1380,keyasint,omitzero"` // of new tenants, or nil for those that are built in
	RemovedImages      [][32]byte      `cbor:"75,keyasint,omitempty"`  // the latest
	// UnsettledAt is when something last ruled out automatic recoveries. Their waits count from then at the earliest.
	UnsettledAt Time `cbor:"1340,keyasint,omitempty"`
	// ServedSince is when the clock last started, a hold ended, or an outage that mattered to a timer.
	ServedSince Time `cbor:"1341,keyasint,omitempty"`
	// IdentitiesForgotten is when the last restore was. ForgetsIdentities says that the clock has yet to start after that, and to say so.
	IdentitiesForgotten Time `cbor:"1360,keyasint,omitempty"`
	ForgetsIdentities   bool `cbor:"1361,keyasint,omitempty"`
	// ForgottenFailure is the newest failed operation, of any tenant, that is no longer kept.
	ForgottenFailure id.Version `cbor:"61,keyasint,omitempty"`
}

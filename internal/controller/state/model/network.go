package model

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// MaxNetworks bounds the operator's list, since every host is sent all of it.
const MaxNetworks = 1024

// DefaultFloatingRest outlasts TCP's retransmissions, and the lifetime of most DNS records.
const DefaultFloatingRest = time.Hour

// OutsideNetwork is the operator's word on whether rules can reach a block of addresses. policy.Outside says how such words combine.
type OutsideNetwork struct {
	Prefix policy.Prefix `cbor:"1,keyasint"`
	Open   bool          `cbor:"2,keyasint,omitempty"`
	Since  id.Version    `cbor:"3,keyasint,omitempty"`
	// Suspended says that a restore has closed it, and that the backup had it open.
	Suspended bool `cbor:"4,keyasint,omitempty"`
	// ClosesPools says that the floating pools which it held when it was closed no longer count as opened.
	ClosesPools bool `cbor:"510,keyasint,omitempty"`
}

// ReportedAddr is an address that some host has named since a version: as a resolver for its guests, or as a further one of its own.
type ReportedAddr struct {
	Addr  policy.Addr `cbor:"1,keyasint"`
	Since id.Version  `cbor:"2,keyasint"`
}

// Former is an item that a version ended, which is kept for questions about the past.
type Former[T any] struct {
	Item  T          `cbor:"1,keyasint"`
	Until id.Version `cbor:"2,keyasint"`
}

// Network holds the network's settings. Its present lists are replaced whole, and the former ones only appended to.
type Network struct {
	Networks        []OutsideNetwork         `cbor:"1,keyasint,omitempty"`
	Resolvers       []ReportedAddr           `cbor:"2,keyasint,omitempty"`
	FormerNetworks  []Former[OutsideNetwork] `cbor:"3,keyasint,omitempty"`
	FormerResolvers []Former[ReportedAddr]   `cbor:"4,keyasint,omitempty"`
	FloatingRest    *time.Duration           `cbor:"5,keyasint,omitzero"`
	rests
	// Public has the floating pools, each since VMs could call it.
	Public       []OutsideNetwork         `cbor:"440,keyasint,omitempty"`
	FormerPublic []Former[OutsideNetwork] `cbor:"441,keyasint,omitempty"`
	// Reported has the hosts' further addresses, which are closed.
	Reported       []ReportedAddr         `cbor:"512,keyasint,omitempty"`
	FormerReported []Former[ReportedAddr] `cbor:"513,keyasint,omitempty"`

	DefaultBlocks []DefaultBlock `cbor:"465,keyasint,omitempty"`

	Delegation   policy.Delegation `cbor:"1170,keyasint,omitzero"`
	ZonesUnnamed bool              `cbor:"1171,keyasint,omitempty"`
}

// At returns the lists that held at a version.
func (n *Network) At(v id.Version) Network {
	since := func(n OutsideNetwork) id.Version { return n.Since }
	return Network{
		Networks:  itemsAt(n.Networks, n.FormerNetworks, v, since),
		Public:    itemsAt(n.Public, n.FormerPublic, v, since),
		Resolvers: itemsAt(n.Resolvers, n.FormerResolvers, v, func(r ReportedAddr) id.Version { return r.Since }),
		Reported:  itemsAt(n.Reported, n.FormerReported, v, func(r ReportedAddr) id.Version { return r.Since }),
	}
}

func itemsAt[T any](present []T, ended []Former[T], v id.Version, since func(T) id.Version) []T {
	items := slices.Clone(present)
	for _, f := range ended {
		if v < f.Until {
			items = append(items, f.Item)
		}
	}
	return slices.DeleteFunc(items, func(item T) bool { return since(item) > v })
}

// rests is what is known of addresses' last uses, beyond the releases in their present pools. Its lists are replaced whole.
type rests struct {
	// Unpooled has, in order, the former NAT addresses, and the floating ones whose pool was removed.
	Unpooled []Release `cbor:"6,keyasint,omitempty"`
	// OfVMs has what each removed pool had given to VMs, at which outsiders may have called them.
	OfVMs []RestingRange `cbor:"510,keyasint,omitempty"`
	// Restored is when hosts last served what a restore has undone. Any address may have been in use until then.
	Restored Time `cbor:"511,keyasint,omitempty"`
	// PoolsAfter is the version of the first of the restores whose rests have run into one another. It is zero if 0.4.0 made the last.
	PoolsAfter id.Version `cbor:"583,keyasint,omitempty"`
	// Doubts says that some floating address may be Doubted.
	Doubts bool `cbor:"580,keyasint,omitempty"`
}

type RestingRange struct {
	_           struct{} `cbor:",toarray"`
	First, Last policy.Addr
	At          Time
}

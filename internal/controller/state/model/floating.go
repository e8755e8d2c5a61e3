package model

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Floating is an address that a tenant has taken. VM.Floating says where it is attached.
//
// Within the tenant, the window keeps two VMs from holding it at once. Between tenants, Release does.
type Floating struct {
	Addr   policy.Addr `cbor:"1,keyasint"`
	Tenant id.Tenant   `cbor:"2,keyasint"`
	Taken  Time        `cbor:"3,keyasint"`
	// Attached is the version that last gave it to a VM, or zero if that was before release 0.3.1.
	Attached id.Version `cbor:"256,keyasint,omitempty"`
	// Detached is the version that last took it from a VM.
	Detached id.Version `cbor:"257,keyasint,omitempty"`
	// Doubted says that another tenant may have had it before a restore. Returns, unless zero, is the VM that gets it back after its rest.
	Doubted bool  `cbor:"580,keyasint,omitempty"`
	Returns id.VM `cbor:"581,keyasint,omitempty"`
}

// Release is a floating address that has been given back. Some host may know it as the
// tenant's until all of that tenant's changes up to Version are confirmed.
type Release struct {
	Addr    policy.Addr `cbor:"1,keyasint"`
	Tenant  id.Tenant   `cbor:"2,keyasint"`
	Version id.Version  `cbor:"3,keyasint"`
	// At is when its rest began, or zero if it needs none.
	At Time `cbor:"370,keyasint,omitempty"`
	// NAT says that it was no tenant's, but one that a host masqueraded as. Host is that host, unless another use was still resting.
	NAT  bool    `cbor:"510,keyasint,omitempty"`
	Host id.Host `cbor:"511,keyasint,omitempty"`
	// Doubted says that another tenant may have had it before a restore, and keeps it from its own tenant too.
	Doubted bool `cbor:"580,keyasint,omitempty"`
}

// Private reports whether the pool lies in the ranges of RFC 1918.
func (p Pool) Private() bool { return p.Prefix.Addr.IP().IsPrivate() }

// Free counts the addresses of a floating pool that no tenant holds.
func (p Pool) Free() int { return p.Size() - p.Issued + len(p.Released) }

package model

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// These reads are for the record of usage. They work on frozen copies, and cost the applier nothing.

// Asset is what usage is counted for: a tenant's VM with its snapshots, which may outlive it, or a floating address that is attached to none.
type Asset struct {
	VM     id.VM
	Tenant id.Tenant
	Addr   policy.Addr
}

// Compare orders assets by tenant, with VMs first.
func (a Asset) Compare(b Asset) int {
	return cmp.Or(cmp.Compare(a.Tenant, b.Tenant), cmp.Compare(a.Addr, b.Addr), cmp.Compare(a.VM, b.VM))
}

// Holds is what an asset takes at some moment. It is zero for one that does not exist.
type Holds [6]uint32

// The places in a Holds.
const (
	HeldCPUs = iota
	HeldMemoryMiB
	HeldDiskMiB
	HeldAddresses
	HeldFloating
	HeldSnapshotMiB
)

// Holding is an asset as one state has it. A VM holds its size only while its host is HostLit too.
type Holding struct {
	Asset
	TenantName, Name string
	TenantLabels     TenantLabels
	Host             id.Host
	Holds            Holds
}

// Presence is what is known of a host's lease.
type Presence uint8

// The presences.
const (
	HostLit    Presence = iota // It has lately said that it has one.
	HostDark                   // It has none.
	HostUnseen                 // It may have one from the witnesses.
)

func (v *VM) Holds() Holds {
	holds := Holds{HeldDiskMiB: uint32(v.DiskMiB), HeldAddresses: 1}
	if v.Floating != 0 {
		holds[HeldFloating] = 1
	}
	// A guest runs on after it is told to stop or reboot, though its host has yet to report on that.
	obeying := v.Reported == 0 && v.MayRun() && !v.IsHeldOff()
	if v.Reported == vm.Running || v.Reported == vm.Ignored || obeying {
		size := cmp.Or(v.Held, v.Size)
		holds[HeldCPUs], holds[HeldMemoryMiB] = uint32(size.CPUs), uint32(size.MemoryMiB)
	}
	return holds
}

package model

import (
	"cmp"
	"time"
)

// A stored *VM, *Group, *Token, *Image or *Controller is never written to: an
// edit replaces it. Frozen copies of the state rely on that: see store/freeze.go.
// Tenants, hosts and pools are handed out as copies.

// TimeOf is the inverse of Reading.
func TimeOf(t time.Time) Time { return Time(t.UnixMilli()) }

// Reading is for code that counts in time.Time. It is no date.
func (t Time) Reading() time.Time {
	if t == 0 {
		return time.Time{}
	}
	return time.UnixMilli(int64(t)).UTC()
}

// Size is an amount of CPU and memory.
type Size struct {
	CPUs      int `cbor:"1,keyasint,omitempty"`
	MemoryMiB int `cbor:"2,keyasint,omitempty"`
}

func (a Size) Or(b Size) Size { return Size{cmp.Or(a.CPUs, b.CPUs), cmp.Or(a.MemoryMiB, b.MemoryMiB)} }

func (a Size) Plus(b Size) Size   { return Size{a.CPUs + b.CPUs, a.MemoryMiB + b.MemoryMiB} }
func (a Size) Minus(b Size) Size  { return Size{a.CPUs - b.CPUs, a.MemoryMiB - b.MemoryMiB} }
func (a Size) Within(b Size) bool { return a.CPUs <= b.CPUs && a.MemoryMiB <= b.MemoryMiB }

// Quotas bound what one tenant may hold. Zero means none allowed.
type Quotas struct {
	VMs             int `cbor:"1,keyasint"`
	CPUs            int `cbor:"2,keyasint"`
	MemoryMiB       int `cbor:"3,keyasint"`
	Groups          int `cbor:"4,keyasint"`
	Rules           int `cbor:"5,keyasint"` // in all its groups together
	RulesPerGroup   int `cbor:"6,keyasint"` // each way
	GroupsPerVM     int `cbor:"7,keyasint"`
	MembersPerGroup int `cbor:"8,keyasint"`
	// These are nil for the default, which is how tenants of earlier releases get that.
	Floating *int `cbor:"9,keyasint,omitzero"`
	TextMiB  *int `cbor:"10,keyasint,omitzero"`
	DiskMiB  *int `cbor:"70,keyasint,omitzero"`

	Snapshots   *int `cbor:"420,keyasint,omitzero"`
	SnapshotMiB *int `cbor:"421,keyasint,omitzero"`
	Blocks      *int `cbor:"460,keyasint,omitzero"`
	Lists       *int `cbor:"1280,keyasint,omitzero"`
	ListEntries *int `cbor:"1281,keyasint,omitzero"`
	Domains     *int `cbor:"1300,keyasint,omitzero"`
	Ranges      *int `cbor:"1320,keyasint,omitzero"`
}

// Usage is what a tenant holds.
type Usage struct {
	VMs, Groups, Rules, Floating int
	Blocks, OperatorBlocks       int
	Size
	DiskMiB, Snapshots, SnapshotMiB int
	// TextBytes are those of its VMs' labels, SSH keys and user data, which every controller holds in memory.
	TextBytes int
}

// TextMiB rounds up.
func (u Usage) TextMiB() int { return (u.TextBytes + 1<<20 - 1) >> 20 }

// Counts sizes up the whole state.
type Counts struct {
	SlowHosts, VMsCrashed, VMsFailed   int
	Tenants, VMs, Groups, Rules, Hosts int
	// RangedVMs have their addresses from their tenants' ranges.
	RangedVMs int
	// Addresses = VMs - RangedVMs + AddressesFree + AddressesWaiting. Floating pools do not count.
	Addresses, AddressesFree int
	// AddressesWaiting have lost their VM, but some host may still know them as its.
	AddressesWaiting int
	VMsAtFlowLimit   int
}

// Page is part of a list. Next, unless empty, is the cursor that continues it.
type Page[T any] struct {
	Items []T
	Next  string
}

func (a Size) Times(n int) Size { return Size{n * a.CPUs, n * a.MemoryMiB} }

package vm

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Disk names all that one VM keeps on one host, from its placement there until it is deleted or moved.
// A VM's id would not do: a log that is rolled back issues it again, and a VM can leave a host and return.
// The zero value stands for one that an earlier release left unnamed.
type Disk struct {
	Tenant id.Tenant `cbor:"1,keyasint" json:"tenant"`
	Serial uint64    `cbor:"2,keyasint" json:"serial"`
}

// Named reports whether it is not the zero value.
func (d Disk) Named() bool { return d != Disk{} }

// Fits reports whether two disks of one VM id are taken for the same.
func (d Disk) Fits(other Disk) bool { return d == other || !d.Named() || !other.Named() }

// Disk returns the VM's.
func (s Spec) Disk() Disk {
	if s.Serial == 0 {
		return Disk{}
	}
	return Disk{s.Tenant, s.Serial}
}

// Stored is a disk with the VM that it is of.
type Stored struct {
	VM   id.VM `cbor:"1,keyasint"`
	Disk Disk  `cbor:"2,keyasint"`
}

// Assignment is all that a host is told of its VMs.
type Assignment struct {
	Specs []Spec
	// Discards are the disks that the log has ordered it to delete. It deletes no other.
	Discards []Stored
	// Unloaded are the tenants of Specs that the host's filter still denies, in order. The agent fills it in.
	Unloaded []id.Tenant
}

// Waits reports whether a VM may not start yet. Grants wait only so long for a host that loads their tenant,
// so one that started now could be denied what has been confirmed.
func (a *Assignment) Waits(s Spec) bool {
	_, unloaded := slices.BinarySearch(a.Unloaded, s.Tenant)
	return unloaded && !s.Stopped
}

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

// Discard is an order to delete a disk.
type Discard struct {
	Stored
	// LastBoot is the VM's Boot when it left the disk. Any disk that it has had since has run under higher ones.
	LastBoot uint32 `cbor:"130,keyasint"`
}

// Covers reports whether the order is for the disk of a VM that a driver lists. An unnamed disk is told by the boot that last ran on it:
// agents of 0.3.0 never say that they have deleted a disk, so an order may be older than the one that they have made since.
func (d Discard) Covers(s Status) bool {
	if s.Disk.Named() {
		return d.Stored == Stored{s.ID, s.Disk}
	}
	return d.VM == s.ID && s.Boot != 0 && s.Boot <= d.LastBoot
}

// Assignment is all that a host is told of its VMs.
type Assignment struct {
	Specs []Spec
	// Discards are the disks that the log has ordered it to delete. It deletes no other.
	Discards []Discard
	// Disks are all that the log has in its store, by id.
	Disks []DiskSpec
	Store StoreSpec
	// Unloaded are the tenants of Specs that the host's filter still denies, in order. The agent fills it in.
	Unloaded []id.Tenant
}

// Waits reports whether a VM may not start yet. Grants wait only so long for a host that loads their tenant,
// so one that started now could be denied what has been confirmed.
func (a *Assignment) Waits(s Spec) bool {
	_, unloaded := slices.BinarySearch(a.Unloaded, s.Tenant)
	return unloaded && !s.Stopped
}

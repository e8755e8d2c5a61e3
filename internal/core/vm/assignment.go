package vm

import (
	"cmp"
	"slices"
	"sort"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Instance names one stay of a VM on a host, with one disk if it has any. A VM's id would not do: a log that is
// rolled back issues it again, and a VM can leave a host and return. The zero value stands for one that is not known.
type Instance struct {
	Tenant id.Tenant `cbor:"1,keyasint" json:"tenant"`
	Serial uint64    `cbor:"2,keyasint" json:"serial"`
}

// Fits reports whether two instances of one VM id are taken for the same.
func (i Instance) Fits(other Instance) bool {
	return i == other || i == Instance{} || other == Instance{}
}

// Instance returns the VM's.
func (s Spec) Instance() Instance {
	if s.Serial == 0 {
		return Instance{}
	}
	return Instance{s.Tenant, s.Serial}
}

// Assignment is all that a host is told of its VMs and their disks.
type Assignment struct {
	// Specs are in the order of their ids.
	Specs []Spec `cbor:"1220,keyasint,omitempty"`
	// Disks are all that the log has in its store, in the order of their ids.
	Disks     []DiskSpec   `cbor:"1221,keyasint,omitempty"`
	Store     StoreSpec    `cbor:"1222,keyasint,omitzero"`
	Snapshots SnapshotWork `cbor:"1223,keyasint,omitzero"`
	// Notes are those that it must have.
	Notes []Note `cbor:"1224,keyasint,omitempty"`
	// RemovedImages are the checksums of some images that the host need no longer keep.
	RemovedImages [][32]byte `cbor:"1225,keyasint,omitempty"`
	// Drained says that the host is cordoned, and has no VM.
	Drained bool `cbor:"1226,keyasint,omitempty"`
	// Unloaded are the tenants of Specs, and of arriving guests, that the host's filter still denies, or has only from before one of Specs was placed. They are in order. The agent fills it in.
	Unloaded []id.Tenant `cbor:"-"`
}

// Spec returns nil for a VM that the host should not have.
func (a *Assignment) Spec(v id.VM) *Spec { return FindSpec(a.Specs, v) }

// FindSpec searches a list that is in the order of its ids.
func FindSpec(specs []Spec, v id.VM) *Spec {
	if i, ok := searchSpecs(specs, v); ok {
		return &specs[i]
	}
	return nil
}

// searchSpecs goes by indexes, since a search by values would copy a large Spec at each step.
func searchSpecs(specs []Spec, v id.VM) (int, bool) {
	return sort.Find(len(specs), func(i int) int { return cmp.Compare(v, specs[i].ID) })
}

// Disk returns nil for a disk that the log does not have in the host's store.
func (a *Assignment) Disk(disk id.Disk) *DiskSpec {
	if i, ok := slices.BinarySearchFunc(a.Disks, disk, func(d DiskSpec, disk id.Disk) int { return cmp.Compare(d.ID, disk) }); ok {
		return &a.Disks[i]
	}
	return nil
}

// Waits reports whether a VM may not start yet. Grants wait only so long for a host that loads their tenant,
// so one that started now could be denied what has been confirmed.
func (a *Assignment) Waits(s Spec) bool {
	_, unloaded := slices.BinarySearch(a.Unloaded, s.Tenant)
	return unloaded && !s.Stopped
}

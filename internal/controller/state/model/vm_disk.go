package model

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Instance names the VM's stay on its host. One that was placed before release 0.3.1 has no Serial, and is told by when that was.
func (v *VM) Instance() vm.Instance {
	return vm.Instance{Tenant: v.Tenant, Serial: cmp.Or(v.Serial, Mix(Mix(uint64(v.Created))^uint64(v.Placed))|1)}
}

// HasDisk reports whether the VM is a real guest.
func (v *VM) HasDisk() bool { return v.Image != "" || v.Snapshot != 0 }

// BlankDisk has the VM start again from its image, or from the snapshot that it is Recovering from, on a disk that is made when the draft is stored.
func (v *VM) BlankDisk() { v.Disk, v.NextDisk, v.Transfer, v.HasRun = 0, 0, Transfer{}, false }

// DiskLost is why a VM whose data was discarded stays off.
const DiskLost = "its data is gone, since an operator has moved it off its host without its disk; " +
	"restore a snapshot (`palisade vm restore`), import a disk, or ask for a blank one (`palisade disk reset`), and then start it"

func (v *VM) CheckHasData() *Error {
	if v.DiskLost {
		return Refuse(CodeConflict, "vm", "VM %s cannot start: %s", v.Name, DiskLost)
	}
	return nil
}

// DiskChange is what a change did to the disk of a VM that lives on.
type DiskChange struct {
	// Erased, unless zero, is the disk whose data the VM has lost. Kept says that this stays on its host for the operator.
	Erased id.Disk `cbor:"1,keyasint,omitempty"`
	Kept   bool    `cbor:"2,keyasint,omitempty"`
	// FromMiB and ToMiB are its sizes, if they differ.
	FromMiB int `cbor:"3,keyasint,omitempty"`
	ToMiB   int `cbor:"4,keyasint,omitempty"`
}

// RecoverFrom is BlankDisk for a disk that is to be made of a snapshot.
func (v *VM) RecoverFrom(s *DiskSnapshot) {
	v.BlankDisk()
	v.Recovering, v.DiskMiB, v.MakesDisk = s.ID, max(v.DiskMiB, s.SizeMiB), v.Stopped
}

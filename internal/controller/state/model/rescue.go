package model

import (
	"reflect"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Rescue is the log's record of a vm.Rescue. A stored one is never written to.
type Rescue struct {
	ID           vm.RescueID `cbor:"1,keyasint"`
	Image        string      `cbor:"2,keyasint"`
	SSHKeys      []string    `cbor:"3,keyasint,omitempty"`
	UserData     string      `cbor:"4,keyasint,omitempty"`
	AttachAtBoot bool        `cbor:"5,keyasint,omitempty"`
	// SizeMiB, BaseMiB and Shared are as a Disk's, and count as those do. The sizes are zero until a host has fetched the image.
	SizeMiB int         `cbor:"6,keyasint,omitempty"`
	BaseMiB int         `cbor:"7,keyasint,omitempty"`
	Shared  vm.ImageKey `cbor:"8,keyasint,omitempty"`
	// Refusal is why it got no room once its size was known.
	Refusal string `cbor:"9,keyasint,omitempty"`
}

func (r *Rescue) TakeSizeOf(image *Image) {
	r.SizeMiB, r.BaseMiB, r.Shared = image.DiskMiB, image.FileMiB, image.BaseFile().Image
}

// Disk is what it reserves of its host's store, or nil.
func (r *Rescue) Disk() *Disk {
	if r == nil || r.SizeMiB == 0 {
		return nil
	}
	return &Disk{SizeMiB: r.SizeMiB, BaseMiB: r.BaseMiB, Shared: r.Shared}
}

// RoomMiB is the most that it takes of any store.
func (r *Rescue) RoomMiB() int {
	if r.Disk() == nil {
		return 0
	}
	return vm.LayerRoomMiB(r.SizeMiB) + r.BaseMiB
}

// Elsewhere is the rescue of a VM that has been moved. Its new host has copied the rescue disk, or makes one, and claims its room.
func (r *Rescue) Elsewhere() *Rescue {
	if r == nil {
		return nil
	}
	moved := *r
	moved.SizeMiB, moved.BaseMiB, moved.Refusal = 0, 0, ""
	return &moved
}

func (r *Rescue) textBytes() (n int) {
	if r == nil {
		return 0
	}
	for _, key := range r.SSHKeys {
		n += len(key)
	}
	return n + len(r.UserData)
}

// AddValues adds to those of its VM.
func (r *Rescue) AddValues(out Values) {
	if r == nil {
		return
	}
	out["rescue_image"], out["rescue_ssh_keys"] = r.Image, Joined(Fingerprints(r.SSHKeys))
	out.Number("rescue_user_data_bytes", len(r.UserData))
	out.Flag("rescue_attach_at_boot", r.AttachAtBoot)
}

// AllDisksMiB is what the VM counts for in its tenant's quota of disks.
func (v *VM) AllDisksMiB() int {
	if v.Rescue == nil {
		return v.DiskMiB
	}
	return v.DiskMiB + v.Rescue.SizeMiB
}

// Equal compares two rescues, of which either may be nil.
func (r *Rescue) Equal(other *Rescue) bool { return r == other || reflect.DeepEqual(r, other) }

// Package vm describes a VM as controllers and hosts speak of it to each other.
package vm

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// Spec is a VM as its host should run it.
type Spec struct {
	ID       id.VM       `cbor:"1,keyasint"`
	Tenant   id.Tenant   `cbor:"2,keyasint"`
	Addr     policy.Addr `cbor:"3,keyasint"`
	Name     string      `cbor:"4,keyasint,omitempty"`
	CPUs     uint32      `cbor:"5,keyasint,omitempty"`
	MemoryMB uint32      `cbor:"6,keyasint,omitempty"`
	// Ranged says that Addr is in one of its tenant's own ranges, and so means nothing to its host or to other tenants.
	Ranged bool `cbor:"1320,keyasint,omitempty"`
	// Stopped says that the VM should be off, and keep its disk.
	Stopped bool `cbor:"7,keyasint,omitempty"`
	// MakesDisk says that its disk is to be made though it is Stopped. The host reports it as Stopped only once the log has that disk as ready.
	MakesDisk bool `cbor:"1060,keyasint,omitempty"`
	// Boot rises with each start, stop, reboot and move. A VM running under another number is restarted.
	Boot uint32 `cbor:"8,keyasint,omitempty"`
	// Force says that a guest which runs under an earlier Boot has its power cut, and is not asked to shut down.
	Force bool `cbor:"12,keyasint,omitempty"`
	// Resumes says that Boot asks for no restart: a guest that runs under an earlier number, at the same size, runs on.
	Resumes bool `cbor:"13,keyasint,omitempty"`

	Image    *Image   `cbor:"9,keyasint,omitempty"`
	SSHKeys  []string `cbor:"10,keyasint,omitempty"`
	UserData string   `cbor:"11,keyasint,omitempty"`

	// Placed is the version that put it on this host.
	Placed id.Version `cbor:"16,keyasint,omitempty"`
	// Serial is that of its Instance.
	Serial uint64 `cbor:"70,keyasint,omitempty"`
	// Disk is the only one from which it may boot, and DiskMiB is the size of that. Both are zero for a VM with no image.
	Disk    id.Disk `cbor:"14,keyasint,omitempty"`
	DiskMiB uint32  `cbor:"15,keyasint,omitempty"`
	// Restored says that Boot is a backup's. A VM that runs under a higher number has no restart to make up.
	Restored bool `cbor:"73,keyasint,omitempty"`
	// Rescue, unless nil, is what it boots in place of Disk.
	Rescue *Rescue `cbor:"410,keyasint,omitempty"`
	// Limits may change while it runs.
	Limits Limits `cbor:"520,keyasint,omitzero"`
}

// Size is what a VM runs with.
type Size struct {
	CPUs     uint32 `json:"cpus"`
	MemoryMB uint32 `json:"memory_mb"`
}

// Size returns the VM's.
func (s Spec) Size() Size { return Size{s.CPUs, s.MemoryMB} }

// OverheadMiB is the memory that placement counts for a guest's QEMU, beside the guest's own.
// It allows for translated code, the caches of the disk's tables, each CPU's thread, and page tables.
func OverheadMiB(cpus, memoryMiB int) int { return 160 + 8*cpus + memoryMiB/128 }

// TextSize is the length of its keys and user data.
func (s Spec) TextSize() int {
	size := len(s.UserData)
	for _, key := range s.SSHKeys {
		size += len(key)
	}
	return size
}

// Image is a disk that guests boot from.
type Image struct {
	URL    string `cbor:"1,keyasint"`
	SHA256 string `cbor:"2,keyasint"` // lower-case hexadecimal
}

// Phase is what a VM is doing. The numbers are stored and sent, and never change.
type Phase uint8

// The phases.
const (
	Running Phase = 1
	Stopped Phase = 2
	Failed  Phase = 3 // it could not be started
	Crashed Phase = 4 // it ended without being asked to
	// The numbers 5 and 6 are no longer used.

	// Ignored is said only by agents. The guest of an earlier boot has not obeyed its power button, and still runs.
	Ignored Phase = 7
	// Paused is a guest that stands still until its host's store has room for what it writes.
	Paused Phase = 8
)

// Status is what became of one boot of a VM.
type Status struct {
	ID       id.VM    `cbor:"1,keyasint"`
	Boot     uint32   `cbor:"2,keyasint,omitempty"`
	Phase    Phase    `cbor:"3,keyasint"`
	Reason   string   `cbor:"4,keyasint,omitempty"`
	Signs    Signs    `cbor:"5,keyasint,omitempty"`
	Instance Instance `cbor:"70,keyasint,omitzero"`
	// Since is when the agent came to this status, on the host's clock, in nanoseconds. Agents before 0.3.1 do not say.
	Since int64 `cbor:"71,keyasint,omitempty"`
	// Size is what the VM was started with, if its driver knows. Agents leave it out of their reports.
	Size Size `cbor:"72,keyasint,omitzero"`
	// Rescue is the one that the VM was started in, if any. Agents leave that out too.
	Rescue RescueID `cbor:"410,keyasint,omitempty"`
}

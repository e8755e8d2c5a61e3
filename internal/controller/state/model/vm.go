package model

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// VM is a virtual machine. View.Seen says how it is doing. Each read unpacks a new one, so its small fields lie where they fill padding.
type VM struct {
	ID         id.VM             `cbor:"1,keyasint"`
	Tenant     id.Tenant         `cbor:"2,keyasint"`
	Safeguards Safeguards        `cbor:"1340,keyasint,omitzero"`
	Name       string            `cbor:"3,keyasint" pack:"read"`
	Created    Time              `cbor:"4,keyasint"`
	Version    id.Version        `cbor:"5,keyasint"` // of the last edit; reports do not count
	Addr       policy.Addr       `cbor:"6,keyasint" pack:"read"`
	Host       id.Host           `cbor:"7,keyasint" pack:"read"`
	Groups     []id.Group        `cbor:"8,keyasint,omitempty" pack:"read"` // ascending
	Size       Size              `cbor:"9,keyasint"`
	Labels     map[string]string `cbor:"10,keyasint,omitempty"`
	Image      string            `cbor:"11,keyasint,omitempty"`
	SSHKeys    []string          `cbor:"12,keyasint,omitempty"`
	UserData   string            `cbor:"13,keyasint,omitempty"`
	Stopped    bool              `cbor:"14,keyasint,omitempty"` // what is wanted: its owner has stopped it, or it has crashed
	// Suspended says that only its tenant's suspension has stopped it.
	Suspended bool `cbor:"440,keyasint,omitempty"`
	// DiskLost says that an operator has discarded its data. It is Stopped, and stays so until its owner resets, restores or imports its disk.
	DiskLost bool `cbor:"1062,keyasint,omitempty"`
	// HasUnlistedDisk says that it may have another disk on a host that has been removed, or that a restore has not heard.
	HasUnlistedDisk bool `cbor:"1061,keyasint,omitempty"`
	// Boot grows with every start, stop, reboot and move, and so outdates earlier reports.
	Boot uint32 `cbor:"15,keyasint"`
	// Force and Resumes are those of this Boot's vm.Spec.
	Force   bool `cbor:"61,keyasint,omitempty"`
	Resumes bool `cbor:"62,keyasint,omitempty"`
	// MakesDisk says that it was created stopped, and that its host has yet to make its disk. It has not obeyed until then.
	MakesDisk bool `cbor:"1060,keyasint,omitempty"`
	// LastOff says that its host's last report, on this Boot or an earlier one, was that no guest runs.
	LastOff bool `cbor:"540,keyasint,omitempty"`
	Pinned  bool `cbor:"17,keyasint,omitempty"` // an operator chose Host
	HasRun  bool `cbor:"18,keyasint,omitempty"` // on Host, with its present disk if it has one
	// Restored says that Boot has not changed since a restore.
	Restored bool `cbor:"72,keyasint,omitempty"`
	// ExpiryDoubted says that Expires is from a backup, and may have been put off since.
	ExpiryDoubted bool `cbor:"1381,keyasint,omitempty"`
	// KeepDoubted and RecoveryDoubted say the same of Safeguards.Keep and Safeguards.RecoverAfter. Neither is acted on until it has been set again.
	KeepDoubted     bool `cbor:"1342,keyasint,omitempty"`
	RecoveryDoubted bool `cbor:"1343,keyasint,omitempty"`
	// Held is the size of a guest that may still run from before the VM was resized. See taken.
	Held Size `cbor:"63,keyasint,omitzero"`
	// Placed is the version that put it on Host. Its network opens when that is enforced, unless it was moved live.
	Placed id.Version `cbor:"16,keyasint"`
	// Zone is the one that its owner has asked for, or empty. Host is always in it.
	Zone   string `cbor:"840,keyasint,omitempty"`
	Spread Spread `cbor:"841,keyasint,omitzero"`
	// Reported, Reason and Signs are Host's last word on this Boot.
	Reported vm.Phase `cbor:"19,keyasint,omitempty"`
	Reason   string   `cbor:"20,keyasint,omitempty"`
	Signs    vm.Signs `cbor:"545,keyasint,omitempty"`

	Floating    policy.Addr  `cbor:"21,keyasint,omitempty" pack:"read"`
	Quarantines []Quarantine `cbor:"22,keyasint,omitempty"`

	// Disk is the only one from which it may boot. NextDisk, unless zero, is being filled to take that one's place.
	Disk     id.Disk    `cbor:"74,keyasint,omitempty"`
	NextDisk id.Disk    `cbor:"75,keyasint,omitempty"`
	Transfer Transfer   `cbor:"77,keyasint,omitzero"`
	Second   SecondHost `cbor:"90,keyasint,omitzero"`
	// Recovering, unless zero, is the snapshot of which its Disk is still to be made, since its former host is dead. It goes with the VM to any other.
	Recovering id.Snapshot `cbor:"1341,keyasint,omitempty"`
	// Snapshot, unless zero, is the one that it was created from, in place of an Image. It may have been deleted since.
	Snapshot id.Snapshot `cbor:"420,keyasint,omitempty"`
	// DiskMiB is zero if it has no disk, or if that has its image's size and no host has fetched the image yet.
	DiskMiB int `cbor:"76,keyasint,omitempty"`
	// Serial is that of its Instance, and is the id of its Disk if it has one. It is random, so that no other history of the log repeats it.
	Serial uint64 `cbor:"70,keyasint,omitempty"`

	// Expires, unless zero, is when it is deleted.
	Expires Time `cbor:"1380,keyasint,omitempty"`

	// Limits are those that the operator has given it. See LimitsOf.
	Limits vm.Limits `cbor:"520,keyasint,omitzero"`
	// LimitsMark is left by the program that keeps its Limits, and means nothing to the cluster.
	LimitsMark string `cbor:"1121,keyasint,omitempty"`
	// Rescue, unless nil, is what it boots in place of Disk.
	Rescue  *Rescue         `cbor:"410,keyasint,omitempty"`
	Console *ConsoleSession `cbor:"411,keyasint,omitempty" pack:"read"`

	// Heard is of the last report that was applied.
	Heard Sent `cbor:"73,keyasint,omitzero"`
}

// Taken is what the VM counts for, on its host and in its tenant's quota. A guest that ignores its power button keeps its former size.
func (v *VM) Taken() Size {
	return Size{max(v.Size.CPUs, v.Held.CPUs), max(v.Size.MemoryMiB, v.Held.MemoryMiB)}
}

func (v *VM) TextBytes() int {
	n := len(v.UserData) + v.Rescue.textBytes()
	for _, key := range v.SSHKeys {
		n += len(key)
	}
	for key, value := range v.Labels {
		n += len(key) + len(value)
	}
	return n
}

func (v *VM) GroupsOrNone() []id.Group {
	if v == nil {
		return nil
	}
	return v.Groups
}

// Footprint is the VM's size with what its QEMU takes.
func (v *VM) Footprint() Size {
	if v.Disk == 0 {
		return v.Taken()
	}
	return v.Taken().WithOverhead()
}

func (a Size) WithOverhead() Size {
	return Size{a.CPUs, a.MemoryMiB + vm.OverheadMiB(a.CPUs, a.MemoryMiB)}
}

// Open reports whether placement may choose the host.
func (h *Host) Open() bool {
	return h.Live && !h.CutOff && !h.Cordoned && !h.Revoked && h.Slow.Delay == 0
}

func (v *VM) IsDown() bool {
	return v.HasCrashed() || v.Reported == vm.Failed && (v.Stopped || !v.Halted())
}

package state

import (
	"maps"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// VM is a virtual machine. State.Seen says how it is doing.
type VM struct {
	ID       id.VM             `cbor:"1,keyasint"`
	Tenant   id.Tenant         `cbor:"2,keyasint"`
	Name     string            `cbor:"3,keyasint"`
	Created  Time              `cbor:"4,keyasint"`
	Version  id.Version        `cbor:"5,keyasint"` // of the last edit; reports do not count
	Addr     policy.Addr       `cbor:"6,keyasint"`
	Host     id.Host           `cbor:"7,keyasint"`
	Groups   []id.Group        `cbor:"8,keyasint,omitempty"` // ascending
	Size     Size              `cbor:"9,keyasint"`
	Labels   map[string]string `cbor:"10,keyasint,omitempty"`
	Image    string            `cbor:"11,keyasint,omitempty"`
	SSHKeys  []string          `cbor:"12,keyasint,omitempty"`
	UserData string            `cbor:"13,keyasint,omitempty"`
	Stopped  bool              `cbor:"14,keyasint,omitempty"` // what is wanted: its owner has stopped it, or it has crashed
	// Suspended says that only its tenant's suspension has stopped it.
	Suspended bool `cbor:"440,keyasint,omitempty"`
	// Boot grows with every start, stop, reboot and move, and so outdates earlier reports.
	Boot uint32 `cbor:"15,keyasint"`
	// Force and Resumes are those of this Boot's vm.Spec.
	Force   bool `cbor:"61,keyasint,omitempty"`
	Resumes bool `cbor:"62,keyasint,omitempty"`
	// MakesDisk says that it was created stopped, and that its host has yet to make its disk. It has not obeyed until then.
	MakesDisk bool `cbor:"1060,keyasint,omitempty"`
	// LastOff says that its host's last report, on this Boot or an earlier one, was that no guest runs.
	LastOff bool `cbor:"540,keyasint,omitempty"`
	// Held is the size of a guest that may still run from before the VM was resized. See taken.
	Held Size `cbor:"63,keyasint,omitzero"`
	// Placed is the version that put it on Host. Its network opens when that is enforced, unless it was moved live.
	Placed id.Version `cbor:"16,keyasint"`
	Pinned bool       `cbor:"17,keyasint,omitempty"` // an operator chose Host
	HasRun bool       `cbor:"18,keyasint,omitempty"` // on Host, with its present disk if it has one
	// Zone is the one that its owner has asked for, or empty. Host is always in it.
	Zone   string `cbor:"840,keyasint,omitempty"`
	Spread Spread `cbor:"841,keyasint,omitzero"`
	// Reported, Reason and Signs are Host's last word on this Boot.
	Reported vm.Phase `cbor:"19,keyasint,omitempty"`
	Reason   string   `cbor:"20,keyasint,omitempty"`
	Signs    vm.Signs `cbor:"545,keyasint,omitempty"`

	Floating    policy.Addr  `cbor:"21,keyasint,omitempty"`
	Quarantines []Quarantine `cbor:"22,keyasint,omitempty"`

	// Disk is the only one from which it may boot. NextDisk, unless zero, is being filled to take that one's place.
	Disk     id.Disk    `cbor:"74,keyasint,omitempty"`
	NextDisk id.Disk    `cbor:"75,keyasint,omitempty"`
	Transfer Transfer   `cbor:"77,keyasint,omitzero"`
	Second   SecondHost `cbor:"90,keyasint,omitzero"`
	// DiskLost says that an operator has discarded its data. It is Stopped, and stays so until its owner resets, restores or imports its disk.
	DiskLost bool `cbor:"1062,keyasint,omitempty"`
	// HasUnlistedDisk says that it may have another disk on a host that has been removed, or that a restore has not heard.
	HasUnlistedDisk bool `cbor:"1061,keyasint,omitempty"`
	// Snapshot, unless zero, is the one that it was created from, in place of an Image. It may have been deleted since.
	Snapshot id.Snapshot `cbor:"420,keyasint,omitempty"`
	// DiskMiB is zero if it has no disk, or if that has its image's size and no host has fetched the image yet.
	DiskMiB int `cbor:"76,keyasint,omitempty"`
	// Serial is that of its Instance, and is the id of its Disk if it has one. It is random, so that no other history of the log repeats it.
	Serial uint64 `cbor:"70,keyasint,omitempty"`
	// Restored says that Boot has not changed since a restore.
	Restored bool `cbor:"72,keyasint,omitempty"`

	// Limits are those that the operator has given it. See LimitsOf.
	Limits vm.Limits `cbor:"520,keyasint,omitzero"`
	// LimitsMark is left by the program that keeps its Limits, and means nothing to the cluster.
	LimitsMark string `cbor:"1121,keyasint,omitempty"`
	// Rescue, unless nil, is what it boots in place of Disk.
	Rescue  *Rescue         `cbor:"410,keyasint,omitempty"`
	Console *ConsoleSession `cbor:"411,keyasint,omitempty"`

	// Heard is of the last report that was applied.
	Heard Sent `cbor:"73,keyasint,omitzero"`
}

// taken is what the VM counts for, on its host and in its tenant's quota. A guest that ignores its power button keeps its former size.
func (v *VM) taken() Size {
	return Size{max(v.Size.CPUs, v.Held.CPUs), max(v.Size.MemoryMiB, v.Held.MemoryMiB)}
}

func (v *VM) textBytes() int {
	n := len(v.UserData) + v.Rescue.textBytes()
	for _, key := range v.SSHKeys {
		n += len(key)
	}
	for key, value := range v.Labels {
		n += len(key) + len(value)
	}
	return n
}

func (v *VM) groups() []id.Group {
	if v == nil {
		return nil
	}
	return v.Groups
}

func sameVM(a, b *VM) bool {
	return sameSpec(a, b) && samePlace(a, b) && slices.Equal(a.Groups, b.Groups) && maps.Equal(a.Labels, b.Labels) &&
		a.LimitsMark == b.LimitsMark && a.Floating == b.Floating && a.Suspended == b.Suspended && a.Second == b.Second && slices.Equal(a.Quarantines, b.Quarantines)
}

// sameSpec reports whether the VM's host has nothing new to learn of how to run it.
func sameSpec(a, b *VM) bool {
	return a.Host == b.Host && a.Name == b.Name && a.Size == b.Size && a.Boot == b.Boot && a.Stopped == b.Stopped &&
		a.Disk == b.Disk && a.NextDisk == b.NextDisk && a.Transfer == b.Transfer && a.DiskMiB == b.DiskMiB && a.Rescue == b.Rescue && a.Limits == b.Limits
}

// FindVM returns a VM of any tenant, or nil.
func (s *tenancy) FindVM(target id.VM) *VM { return s.vms.Get(target) }

// VM returns one of a tenant's VMs, or nil.
func (s *tenancy) VM(owner id.Tenant, ref VMRef) *VM {
	if ref.ID == 0 {
		ref.ID = s.tenantOrNone(owner).vmNames.Get(fold.Text(ref.Name))
	}
	if v := s.FindVM(ref.ID); v != nil && v.Tenant == owner {
		return v
	}
	return nil
}

// VMAt returns the tenant's VM that has the address, or nil.
func (s *State) VMAt(owner id.Tenant, addr policy.Addr) *VM {
	if v := s.Holder(addr); v != nil && v.Tenant == owner && v.Addr == addr {
		return v
	}
	return nil
}

// VMs lists a tenant's VMs, or those of them that keep accepts if it is not nil.
func (s *State) VMs(owner id.Tenant, cursor string, limit int, keep func(*VM) bool) Page[*VM] {
	t := s.tenants.Get(owner)
	if t == nil {
		return Page[*VM]{}
	}
	return pageByName(s, &t.vmNames, &t.vmRenames, cursor, limit, func(_ string, key id.VM) (*VM, bool) {
		v := s.FindVM(key)
		return v, v != nil && (keep == nil || keep(v))
	})
}

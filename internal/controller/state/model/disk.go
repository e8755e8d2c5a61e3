package model

import (
	"cmp"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Disk is one copy of a VM's data, in one host's store. Package vm says what its states mean. A stored one is never written to.
type Disk struct {
	ID   id.Disk `cbor:"1,keyasint"`
	Host id.Host `cbor:"2,keyasint"`
	// Tenant, VM and VMName are those that it is for, or was last for.
	Tenant     id.Tenant     `cbor:"3,keyasint,omitempty"`
	VM         id.VM         `cbor:"4,keyasint,omitempty"`
	VMName     string        `cbor:"5,keyasint,omitempty"`
	State      vm.DiskState  `cbor:"6,keyasint"`
	Created    Time          `cbor:"7,keyasint,omitempty"`
	Generation vm.Generation `cbor:"8,keyasint,omitempty"`
	// SizeMiB is what its guest sees, and BaseMiB is the room that the image beneath it takes. Each is zero until it is known.
	SizeMiB int `cbor:"9,keyasint,omitempty"`
	BaseMiB int `cbor:"10,keyasint,omitempty"`
	// SeenMiB is the size at which its host last found it, which is behind SizeMiB until it has grown.
	SeenMiB int `cbor:"18,keyasint,omitempty"`
	// GrowthFault is why its host last failed to grow it under its running guest.
	GrowthFault string `cbor:"19,keyasint,omitempty"`
	// Shared, unless zero, names the image whose file it shares with the host's other disks on that image.
	Shared vm.ImageKey `cbor:"17,keyasint,omitempty"`
	// Fault is why its host last found that it could not boot, or could not fill it.
	Fault string   `cbor:"11,keyasint,omitempty"`
	Signs vm.Signs `cbor:"41,keyasint,omitempty"`
	// Refusal is why the claim of a new disk was not granted.
	Refusal string `cbor:"12,keyasint,omitempty"`
	// Inherited says that an earlier release may have made it, and that its host has yet to report on it.
	Inherited bool `cbor:"13,keyasint,omitempty"`
	// Discarded says that its VM lives on without its data, of which it is therefore the only copy.
	Discarded bool `cbor:"14,keyasint,omitempty"`
	// MayBeOccupied says that its VM left it while a guest may have run on it, and that its host has yet to say whether one still does.
	MayBeOccupied bool `cbor:"43,keyasint,omitempty"`
	// Stray says that a host found it, and the log had no record. Tenant and VM are then only what its folder says.
	Stray  bool       `cbor:"15,keyasint,omitempty"`
	Source *vm.Source `cbor:"16,keyasint,omitempty"`
	// Prepared and Filled are its host's word on a staged disk: that only the frozen source is lacking, and that the disk is whole.
	Prepared bool `cbor:"30,keyasint,omitempty"`
	Filled   bool `cbor:"31,keyasint,omitempty"`
	// Handover is the staged disk of the last handover that the log has allowed from this disk, or to it. Verdict is its host's word on that.
	Handover id.Disk    `cbor:"32,keyasint,omitempty"`
	Verdict  vm.Verdict `cbor:"33,keyasint,omitzero"`
	// Reclaimed is vm.Departure's Reclaim.
	Reclaimed bool `cbor:"34,keyasint,omitempty"`
	// Unproved says that a staged disk is made of a file that may not have been whole, or replaces a disk that may be later than its successors.
	Unproved bool `cbor:"35,keyasint,omitempty"`
	// Replaced says that it is kept for its VM's owner, since an Unproved disk has taken its place.
	Replaced bool `cbor:"36,keyasint,omitempty"`
	// Since is the version of its newest note, or else that at which it became its VM's. It is zero in a backup from before release 0.6.0.
	Since id.Version `cbor:"1060,keyasint,omitempty"`
	// Unnoted is its vm.DiskSpec's. Noting is set once hosts have been asked for the note, and until they have it.
	// A disk that its VM leaves meanwhile stays Unnoted.
	Unnoted bool    `cbor:"1061,keyasint,omitempty"`
	Noting  *Noting `cbor:"1062,keyasint,omitempty"`
	// Doubted says that a restored backup names it as its VM's, and that nothing has confirmed that since. The next five are set only then.
	Doubted bool        `cbor:"37,keyasint,omitempty"`
	Later   *LaterDisks `cbor:"1063,keyasint,omitempty"`
	// RanOn says that its guest has been seen running since the restore. Unvouched says that the census has ended without most hosts.
	RanOn     bool `cbor:"1066,keyasint,omitempty"`
	Unvouched bool `cbor:"1064,keyasint,omitempty"`
	// AwaitsCensus and Superseded are its vm.DiskSpec's.
	AwaitsCensus bool   `cbor:"38,keyasint,omitempty"`
	Superseded   string `cbor:"1065,keyasint,omitempty"`
	// Force and Accepted are its vm.DiskSpec's.
	Force    bool `cbor:"40,keyasint,omitempty"`
	Accepted bool `cbor:"1020,keyasint,omitempty"`
	// Snapshot, unless zero, is the one that it is made of, or was.
	Snapshot id.Snapshot `cbor:"420,keyasint,omitempty"`
	// RecoveredTo, unless zero, says that a recovery has made it of that snapshot, which was asked for at this time.
	RecoveredTo Time `cbor:"1340,keyasint,omitempty"`
}

func (d *Disk) MayHoldData() bool { return d.State != vm.DiskNew || d.Inherited }

// IsMade is for a disk that is InUse.
func (d *Disk) IsMade() bool { return d.State == vm.DiskReady }

// Problem is why the disk cannot boot, be made or grow, if it cannot.
func (d *Disk) Problem() string {
	if d.Fault == "" && d.GrowthFault != "" {
		return "it cannot grow: " + d.GrowthFault
	}
	return cmp.Or(d.Refusal, d.Fault)
}

// InUse reports whether it is the disk from which its VM boots.
func (d *Disk) InUse() bool {
	return d.State == vm.DiskNew || d.State == vm.DiskClaimed || d.State == vm.DiskReady
}

// IsLeft reports whether no VM boots from it, or will.
func (d *Disk) IsLeft() bool { return d.State == vm.DiskKept || d.State == vm.DiskDeleting }

// BaseFile is an image in a store. All disks that share one reserve its room once.
type BaseFile struct {
	Image   vm.ImageKey
	SizeMiB int
}

func (i *Image) BaseFile() BaseFile { return BaseFile{vm.KeyOfImage(i.SHA256[:]), i.FileMiB} }

func (d *Disk) BaseFile() BaseFile { return BaseFile{d.Shared, d.BaseMiB} }

// Retired returns the record as an order to delete the disk.
func (d *Disk) Retired(discarded bool) *Disk {
	retired := d.BeyondDoubt()
	retired.State, retired.Discarded, retired.Source, retired.Refusal = vm.DiskDeleting, discarded, nil, ""
	retired.Replaced, retired.Unnoted, retired.Noting = false, d.Noting != nil, nil
	return retired
}

// Noting is how far hosts have come with a disk's note. Each list is in order.
type Noting struct {
	Awaited []id.Host `cbor:"1,keyasint,omitempty"`
	Synced  []id.Host `cbor:"2,keyasint,omitempty"`
	Failed  []id.Host `cbor:"3,keyasint,omitempty"`
}

func (d *Disk) AwaitedHosts() []id.Host {
	switch {
	case d == nil || d.Noting == nil:
		return nil
	case d.Noting.Awaited == nil:
		return []id.Host{0}
	}
	return d.Noting.Awaited
}

func (d *Disk) Note() vm.Note {
	return vm.Note{Tenant: d.Tenant, VM: d.VM, Disk: d.ID, Host: d.Host, Version: d.Since}
}

// Standing is the part of a record on which notes depend.
func (d *Disk) Standing() Disk {
	return Disk{
		State: d.State, Fault: d.Fault, Since: d.Since, Unnoted: d.Unnoted, Noting: d.Noting,
		Doubted: d.Doubted, AwaitsCensus: d.AwaitsCensus, RanOn: d.RanOn, Unvouched: d.Unvouched, Later: d.Later,
	}
}

// TakesNotes reports whether the host can be expected to sync a note now, or to say that it cannot.
func (h *Host) TakesNotes() bool {
	return h.Kind == vm.Guests && h.Live && !h.CutOff && h.Store.Problem != vm.StoreHangs
}

// A restore takes a census: each host reports its notes since the backup, and the disks that the backup lacks. No disk of the backup
// boots or is copied until all have, or are declared off. It then stays off for as long as a later disk of its VM may exist.

// LaterDisks are the notes that outrank a Doubted disk's own, newest first.
type LaterDisks struct {
	Notes []vm.Note `cbor:"1,keyasint"`
}

func (l *LaterDisks) All() []vm.Note {
	if l == nil {
		return nil
	}
	return l.Notes
}

func (d *Disk) BeyondDoubt() *Disk {
	plain := *d
	plain.Doubted, plain.AwaitsCensus, plain.RanOn, plain.Unvouched, plain.Later, plain.Superseded = false, false, false, false, nil, ""
	return &plain
}

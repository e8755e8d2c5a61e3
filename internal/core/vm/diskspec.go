package vm

import (
	"encoding/binary"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A disk is one copy of a VM's data, in one host's store. It never changes hosts, and its content is never replaced.
// A reset, an import or a move makes another disk, and one command of the log then switches the VM to it.
// So the only copy that may boot is the one that the VM's record names. journal/details/disks.md has the whole design.

// DiskState is what the log has decided about a disk. The numbers are stored and sent, and never change.
type DiskState uint8

// The states of a disk.
const (
	// DiskNew holds no data, so its VM may still be given to another host. Its host reserves a place for it, and boots nothing.
	DiskNew DiskState = 1
	// DiskClaimed may be made from its image, once, in the place that its host has reserved. It may have run since.
	DiskClaimed DiskState = 2
	// DiskReady holds its VM's data. It is never made again.
	DiskReady DiskState = 3
	// DiskStaged is being filled from its Source. It boots only once the log has switched its VM to it.
	DiskStaged DiskState = 4
	// DiskKept belongs to no VM, and stays until the operator deletes it or gives it to one.
	DiskKept DiskState = 5
	// DiskDeleting is an order. The record ends when the host says that the disk is gone.
	DiskDeleting DiskState = 6
)

// Generation counts a disk's or a store's uses. The host raises it in the files first, and the log keeps the highest that it
// has heard. Files that are behind the log are therefore an old copy.
type Generation uint64

// DiskSpec is a disk as its host is told of it.
type DiskSpec struct {
	ID id.Disk `cbor:"1,keyasint"`
	// Tenant and VM are those that it is for, or was last for.
	Tenant     id.Tenant  `cbor:"2,keyasint,omitempty"`
	VM         id.VM      `cbor:"3,keyasint,omitempty"`
	State      DiskState  `cbor:"4,keyasint"`
	Generation Generation `cbor:"5,keyasint,omitempty"`
	// SizeMiB is what the guest sees. It only grows.
	SizeMiB uint32 `cbor:"6,keyasint,omitempty"`
	// Inherited says that a release which had no stores placed it, and that its folder may not say whose it is.
	Inherited bool `cbor:"7,keyasint,omitempty"`
	// Unmeasured says that no host has seen its image yet. The host fetches that before it reserves the disk, and reports its size.
	Unmeasured bool `cbor:"8,keyasint,omitempty"`
	// Refusal is why the log has not granted the host's reservation. The VM fails with it.
	Refusal string `cbor:"9,keyasint,omitempty"`
	// Source is set while it is DiskStaged.
	Source *Source `cbor:"10,keyasint,omitempty"`
	// Limits and Ranged are those of a guest that arrives with the disk, of which the host has no Spec yet.
	Limits Limits `cbor:"520,keyasint,omitzero"`
	Ranged bool   `cbor:"1320,keyasint,omitempty"`
	// Reader is the one other host that may copy it, if there is any.
	Reader    HostKey   `cbor:"20,keyasint,omitzero"`
	Departure Departure `cbor:"21,keyasint,omitzero"`
	// AwaitsCensus keeps it from booting after a restore, while some host may yet report a later disk of its VM.
	AwaitsCensus bool `cbor:"22,keyasint,omitempty"`
	// Superseded, unless empty, is why the census does not let it boot.
	Superseded string `cbor:"1060,keyasint,omitempty"`
	// EndsGuest has a guest shut down that has run on through the restore, on a disk that is Superseded.
	EndsGuest bool `cbor:"1063,keyasint,omitempty"`
	// Unnoted keeps it from booting until hosts have noted that its VM has been switched to it.
	Unnoted bool `cbor:"1061,keyasint,omitempty"`
	// Spared puts off its deletion until the host has all of the assignment's notes.
	Spared bool `cbor:"1062,keyasint,omitempty"`
	// Force has the power cut of a guest that runs on a DiskKept.
	Force bool `cbor:"24,keyasint,omitempty"`
	// Accepted has the host raise an old copy above Generation. It stands until the log has heard that the disk is not old, and the disk does not boot until then.
	Accepted bool `cbor:"1020,keyasint,omitempty"`
	// Snapshot is set while the disk is still to be made of one. It takes the place of its VM's image, or of its Source's content.
	Snapshot *SnapshotRef `cbor:"420,keyasint,omitempty"`
}

// LayerRoomMiB is the most that a disk of a size takes in its store, without its image. It allows for the file's tables, the seed and the logs.
func LayerRoomMiB(sizeMiB int) int { return sizeMiB + sizeMiB/1024 + 3 }

// ImageKey is the start of an image's checksum, which is enough to count the room of a file that disks share.
type ImageKey uint64

// KeyOfImage is zero for a checksum that is not known.
func KeyOfImage(checksum []byte) ImageKey {
	if len(checksum) < 8 {
		return 0
	}
	return ImageKey(binary.BigEndian.Uint64(checksum))
}

// DiskCondition is what a host finds of a disk. The numbers are stored and sent, and never change.
type DiskCondition uint8

// The conditions of a disk.
const (
	// DiskReserved has a folder and no data.
	DiskReserved DiskCondition = 1
	// DiskPresent is whole and synced.
	DiskPresent DiskCondition = 2
	// DiskUnusable has files that must not boot: an old copy, a damaged one, or one that the store did not make.
	DiskUnusable DiskCondition = 3
	// DiskAbsent is not in the store. A host says so only of a store that it knows to be the right one.
	DiskAbsent DiskCondition = 4
	// DiskVacant has no guest running on it. That is all that a host which lacks its store can say of a kept disk.
	DiskVacant DiskCondition = 5
	// DiskNoted and DiskUnnoted say that the host has a Note of the disk, and that it cannot write that. The disk may be on any host.
	DiskNoted   DiskCondition = 6
	DiskUnnoted DiskCondition = 7
)

// DiskStatus is a host's word on a disk.
type DiskStatus struct {
	ID         id.Disk       `cbor:"1,keyasint"`
	Condition  DiskCondition `cbor:"2,keyasint"`
	Generation Generation    `cbor:"3,keyasint,omitempty"`
	// SizeMiB is what a guest would see. For a disk that is only reserved it is its image's, if the host has measured that.
	SizeMiB uint32 `cbor:"4,keyasint,omitempty"`
	// BaseMiB is the room that the image beneath it takes. It is zero for a disk that stands alone.
	BaseMiB uint32 `cbor:"5,keyasint,omitempty"`
	// Shared is zero unless other disks on that image can have the same file of it.
	Shared ImageKey `cbor:"10,keyasint,omitempty"`
	// Reason says why it is unusable, or why the last attempt to fill a staged disk failed.
	Reason string `cbor:"6,keyasint,omitempty"`
	Signs  Signs  `cbor:"14,keyasint,omitempty"`
	// GrowthFault says why the last attempt to grow it under its running guest failed.
	GrowthFault string `cbor:"11,keyasint,omitempty"`
	// Verdict and Rescue are its Folder's.
	Verdict Verdict    `cbor:"12,keyasint,omitzero"`
	Rescue  RescueDisk `cbor:"410,keyasint,omitzero"`
	// Kept says that the host knows the disk to be DiskKept, so that its Signs show any guest on it.
	Kept bool `cbor:"17,keyasint,omitempty"`
	// Stray says that the host was told of no such disk. Tenant and VM are then what its folder says, which proves
	// nothing, since a log that is rolled back issues their ids again.
	Stray  bool      `cbor:"7,keyasint,omitempty"`
	Tenant id.Tenant `cbor:"8,keyasint,omitempty"`
	VM     id.VM     `cbor:"9,keyasint,omitempty"`
	// Note goes with DiskNoted and DiskUnnoted.
	Note Note `cbor:"1060,keyasint,omitzero"`
}

// PrecedesCensus reports whether the log must have this word before its host's census is complete.
func (s DiskStatus) PrecedesCensus() bool { return s.Stray || s.ID != 0 && s.Condition != DiskPresent }

// InheritedDisk is the id of a disk from before release 0.4.0, which the log and the host each work out.
// The serial alone would not do, since VMs that release 0.3.0 created together share one.
func InheritedDisk(of id.VM, serial uint64) id.Disk {
	return id.Disk((serial ^ uint64(of)<<1*0x9e3779b97f4a7c15) | 1)
}

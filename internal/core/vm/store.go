package vm

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// Kind is what a host runs VMs as. The numbers are stored and sent, and never change. Zero is a host that has yet to say.
type Kind uint8

// The kinds of host.
const (
	Processes  Kind = 1
	Namespaces Kind = 2
	// Guests are real machines under QEMU. Only they have an image and a disk.
	Guests Kind = 3
)

// String gives the name by which an agent's flag and the API know the kind.
func (k Kind) String() string {
	return map[Kind]string{Processes: "process", Namespaces: "netns", Guests: "qemu"}[k]
}

// Adoption is the log's leave for a host to take what it finds as its store. The numbers are stored and sent, and never change.
type Adoption uint8

// The grounds of an adoption.
const (
	// AdoptEarlier is for the folder of a release that had no stores. The host refuses one that seems to lack its mount.
	AdoptEarlier Adoption = 1
	// AdoptAnything is the operator's word. The host makes a store if it finds none.
	AdoptAnything Adoption = 2
)

// StoreSpec is a host's store as the log has it. A host that finds another, or an old copy, makes and boots nothing.
type StoreSpec struct {
	ID         id.Store   `cbor:"1,keyasint,omitempty"`
	Generation Generation `cbor:"2,keyasint,omitempty"`
	// Adopt stands until the host has reported a store.
	Adopt Adoption `cbor:"3,keyasint,omitempty"`
	// Overcommit says that the operator lets its disks be promised more room than it has.
	Overcommit bool `cbor:"4,keyasint,omitempty"`
	// Census, unless zero, is the version of a restore since which the host has yet to report all its disks.
	Census id.Version `cbor:"5,keyasint,omitempty"`
	// CensusAfter is the version of the backup. The host reports its notes since then.
	CensusAfter id.Version `cbor:"1060,keyasint,omitempty"`
	// AllNotes says that the assignment has all the notes that the log can give a host which has lost its own.
	AllNotes bool `cbor:"1061,keyasint,omitempty"`
	// Accepted is the version at which an operator last accepted a store.
	Accepted id.Version `cbor:"1020,keyasint,omitempty"`
}

// Admits reports whether what a host finds is its store. Any other may be a bare mount point, or an old copy beneath one.
func (s StoreSpec) Admits(found *Inventory) bool {
	return found.ID != 0 && (s.Adopt != 0 || found.ID == s.ID && found.Generation >= s.Generation)
}

// StoreStatus is a host's word on its store.
type StoreStatus struct {
	// ID and Generation are zero unless the store is the right one.
	ID         id.Store   `cbor:"1,keyasint,omitempty"`
	Generation Generation `cbor:"2,keyasint,omitempty"`
	// HoldsMiB is what it has stored, and its free room. Guests' writes do not change that sum, but other programs' files do.
	HoldsMiB uint64 `cbor:"3,keyasint,omitempty"`
	// Problem is why the host cannot start a new guest.
	Problem string `cbor:"4,keyasint,omitempty"`
	// Repository is zero until the host has looked at that.
	Repository RepositoryStatus `cbor:"5,keyasint,omitzero"`
	// Census repeats the StoreSpec's. An agent holds it back until its reports of strays and notes are confirmed. It cannot wait
	// to be told of those disks, since a copy of one that is recorded on another host stays a stray.
	Census id.Version `cbor:"6,keyasint,omitempty"`
	// NotesLost says that the host has had notes that it no longer has.
	NotesLost bool `cbor:"1060,keyasint,omitempty"`
	// Renewal is empty unless a guest still runs in a QEMU that an earlier release started. It is Renewing, or says what has failed.
	Renewal string `cbor:"1040,keyasint,omitempty"`
	// Accepted repeats the StoreSpec's. A report from before the host heard of an acceptance may be of the store that is to be replaced.
	Accepted id.Version `cbor:"1020,keyasint,omitempty"`
}

// Renewing is the Renewal of a host on which none has failed.
const Renewing = "they run as an earlier release started them, and the agent renews one at a time"

// A store that has not answered for StorePatience has the Problem StoreHangs.
const (
	StorePatience = 30 * time.Second
	StoreHangs    = "its store does not answer"
)

// NotesUnread begins the Problem of a host that cannot complete a census.
const NotesUnread = "it cannot read its notes of disks: "

// Inventory is what a host finds where its store should be.
type Inventory struct {
	// ID is zero if it finds no store.
	ID         id.Store
	Generation Generation
	// Fresh says that the generation has not been raised since this agent found the store in its present place,
	// or since a disk there came, went, booted or stopped.
	Fresh bool
	// Unreadable is why the folder could not be read. Nothing else of it is set then.
	Unreadable string
	// Problem is why a store that is there can take no new guest.
	Problem  string
	Renewal  string // see StoreStatus
	HoldsMiB uint64
	Folders  []Folder
	// Incomplete says that some folder could not be read, and may be a disk that the log lacks.
	Incomplete bool
	// Notes are set even if there is no store. NotesUnread is why they could not be read.
	Notes       Notes
	NotesUnread string
	NotesLost   bool // see StoreStatus
	// Repository is what the host last found of the snapshot repository.
	Repository RepositoryStatus
}

// Folder is what a store has of one disk.
type Folder struct {
	Disk id.Disk
	// Tenant and VM are those that it was last for, if it says.
	Tenant id.Tenant
	VM     id.VM
	// Attached says that it is in the place from which VM boots.
	Attached bool
	// InRun says that a guest runs on it, or did until its host lost power.
	InRun bool
	// Blank says that it has never held data.
	Blank bool
	// Prepared says that a blank folder has all that a copy needs of its source but the layer.
	Prepared   bool
	Generation Generation
	// CopiedInRun says that it is a copy which was taken while a guest ran on the disk, and so is old whatever its Generation.
	CopiedInRun bool
	// Outdated says that its host has seen a higher generation of the disk, whether or not the log has.
	Outdated bool
	// SizeMiB is that of its image while it is blank, and zero if it has none yet.
	SizeMiB, BaseMiB uint32
	Shared           ImageKey // see DiskStatus
	// Verdict is on the last handover from this disk or, as the source told it, on the one to this disk.
	Verdict Verdict
	// Heir, unless zero, is a disk with which a release before 0.6.0 found that its VM may go on.
	Heir id.Disk
	// Rescue is zero unless the folder also holds a rescue disk.
	Rescue RescueDisk
	// Damage is why its files cannot boot.
	Damage string
}

// IsOld reports whether the host can tell by itself that the folder is an old copy. Its Generation is then zero.
func (f *Folder) IsOld() bool { return f.CopiedInRun || f.Outdated }

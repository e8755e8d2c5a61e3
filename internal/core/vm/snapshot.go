package vm

import (
	"cmp"
	"fmt"
	"net/url"
	"path"
	"slices"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// A snapshot is a disk at one instant, as a tree of objects in the cluster's repository. The snapshots of a series share the
// objects that have not changed between them. journal/details/snapshots.md has the whole design.

// Secret is text that no log or message may show.
type Secret string

func (Secret) String() string { return "(secret)" }

// MarshalJSON keeps it out of structured logs too.
func (Secret) MarshalJSON() ([]byte, error) { return []byte(`"(secret)"`), nil }

// Location is where snapshots are kept, and what it takes to get at them.
type Location struct {
	// Address is a folder's absolute path, or a URL whose path is a bucket and then any prefix.
	Address   string `cbor:"1,keyasint"`
	Region    string `cbor:"2,keyasint,omitempty"`
	AccessKey string `cbor:"3,keyasint,omitempty"`
	SecretKey Secret `cbor:"4,keyasint,omitempty"`
}

// IsFolder reports whether it is no bucket.
func (l Location) IsFolder() bool { return l.Address != "" && l.Address[0] == '/' }

// Bucket splits the address of one. The prefix may be empty, and all is if the address is no URL.
func (l Location) Bucket() (server url.URL, name, prefix string) {
	address, err := url.Parse(l.Address)
	if err != nil {
		return url.URL{}, "", ""
	}
	name, prefix, _ = strings.Cut(strings.Trim(path.Clean("/"+address.Path), "/"), "/")
	return url.URL{Scheme: address.Scheme, Host: address.Host}, name, prefix
}

// The keys of marks, and of the objects by which hosts try writing, begin so.
const (
	MarksFolder = "marks/"
	TrialPrefix = MarksFolder + "trial-"
)

// RepositoryRights is what a host's present work needs.
type RepositoryRights struct {
	// Read has the beginnings of the names that it may read and list, and Write of those that it may write and delete.
	Read, Write []string
	Keys        map[Series]KeyRights
}

// KeyRights has the last writers of a series whose manifests and indexes a host may decrypt, and whose chunks. So it gets no key that a later snapshot will use.
type KeyRights struct{ Tables, Chunks id.Version }

// Repository is the cluster's. It is zero if the operator has named none. Hosts are told of it without its keys.
type Repository struct {
	Location Location `cbor:"1,keyasint"`
	// Mark names an object that one host has put there. A host that does not find it has some other place, such as a bare mount point.
	Mark uint64 `cbor:"2,keyasint"`
	// Version is that of the last change to the rest.
	Version id.Version `cbor:"3,keyasint"`
}

// RepositoryStatus is a host's word on the Repository of one Version.
type RepositoryStatus struct {
	Version id.Version `cbor:"1,keyasint"`
	// Problem is empty if the host has found the mark, and can write.
	Problem string `cbor:"2,keyasint,omitempty"`
	// ReadOnly says that the Problem is only with writing. A repository that is full can still be swept.
	ReadOnly bool `cbor:"3,keyasint,omitempty"`
}

// Unreached reports whether the host has looked for the mark in vain.
func (s RepositoryStatus) Unreached() bool { return s.Problem != "" && !s.ReadOnly }

// Series names the snapshots that may share objects. They are all of one VM, and are taken one after another.
type Series struct {
	_      struct{} `cbor:",toarray"`
	Tenant id.Tenant
	First  id.Snapshot
}

// Folder is where its objects are.
func (s Series) Folder() string { return s.Tenant.String() + "/" + s.First.String() }

// Object names one in a series. Only one snapshot ever writes it, so one that has become garbage stays garbage.
type Object struct {
	_ struct{} `cbor:",toarray"`
	// Writer is the version at which that snapshot was asked for.
	Writer id.Version
	// Sum is the SHA-256 of its content.
	Sum [32]byte
}

// SnapshotRef is all that it takes to read a snapshot, and to check every byte of it.
type SnapshotRef struct {
	Series   Series `cbor:"1,keyasint"`
	Manifest Object `cbor:"2,keyasint"`
}

// SnapshotTask is a kind of order. The numbers are stored and sent, and never change.
type SnapshotTask uint8

// The tasks. All but the first are run as sweeps, and are apart so that the outcome of one never passes for that of another.
const (
	TakeSnapshot SnapshotTask = 1
	SweepFailed  SnapshotTask = 2
	SweepDeleted SnapshotTask = 3
	// SweepAgain looks for writes that have been stored since the sweep of their snapshot.
	SweepAgain SnapshotTask = 4
	// EncryptSeries first encrypts what releases before 0.6.0 have stored.
	EncryptSeries SnapshotTask = 5
	// FindSnapshots deletes nothing. It reads the kept manifests that are later than its Writer, in order, and blames the first that it lacks.
	FindSnapshots SnapshotTask = 6
)

// SnapshotJob names one order.
type SnapshotJob struct {
	// ID is the snapshot's. An order about a whole series has one of its own.
	ID   id.Snapshot  `cbor:"1,keyasint"`
	Task SnapshotTask `cbor:"7,keyasint"`
}

// SnapshotOrder has a host take a snapshot of Disk, or sweep up what only that snapshot needed.
type SnapshotOrder struct {
	SnapshotJob
	Series Series `cbor:"2,keyasint"`
	// Writer is that of the objects to write. A sweep spares those of any later one.
	Writer id.Version `cbor:"3,keyasint"`
	Disk   id.Disk    `cbor:"4,keyasint,omitempty"`
	// Parent, unless zero, is the manifest whose objects it may share.
	Parent Object `cbor:"5,keyasint,omitzero"`
	// Title goes in the manifest, for an operator who has only the repository.
	Title string `cbor:"6,keyasint,omitempty"`
}

// SnapshotWork is a host's part in snapshots.
type SnapshotWork struct {
	Repository Repository `cbor:"1,keyasint"`
	// Marks says that this host is the one to put the repository's mark there.
	Marks bool `cbor:"2,keyasint,omitempty"`
	// Orders are in the order of their ids.
	Orders []SnapshotOrder `cbor:"3,keyasint,omitempty"`
	// Kept has the manifests that the sweeps must leave whole, by the First of their series.
	Kept map[id.Snapshot][]Object `cbor:"4,keyasint,omitempty"`
}

// Order returns nil if the host has none for the snapshot.
func (w *SnapshotWork) Order(s id.Snapshot) *SnapshotOrder {
	if i, ok := slices.BinarySearchFunc(w.Orders, s, func(o SnapshotOrder, s id.Snapshot) int { return cmp.Compare(o.ID, s) }); ok {
		return &w.Orders[i]
	}
	return nil
}

// Stored describes a snapshot that is whole in the repository.
type Stored struct {
	// Sum is its manifest's.
	Sum [32]byte `cbor:"1,keyasint"`
	// Bytes is the room that its data takes, and SentBytes the part that its parent did not have.
	Bytes     int64 `cbor:"2,keyasint,omitempty"`
	SentBytes int64 `cbor:"3,keyasint,omitempty"`
	// ParentDamaged says that the host found a part of the parent missing or changed, and so sent that part again.
	ParentDamaged bool `cbor:"4,keyasint,omitempty"`
	// ParentUnread says that the repository gave neither a part of the parent nor proof that it lacks that, though it took every write.
	ParentUnread bool `cbor:"5,keyasint,omitempty"`
	// Settled says that every write that was ever made for it has succeeded, so none can arrive later.
	Settled bool `cbor:"1140,keyasint,omitempty"`
}

// SnapshotStatus is what became of a SnapshotOrder.
type SnapshotStatus struct {
	SnapshotJob
	// Failure is empty if it succeeded.
	Failure string `cbor:"3,keyasint,omitempty"`
	Stored  Stored `cbor:"4,keyasint,omitzero"`
	// Blamed is the writer of a Failure that is a KeptDamagedError.
	Blamed id.Version `cbor:"5,keyasint,omitempty"`
	Signs  Signs      `cbor:"1340,keyasint,omitempty"` // of a Failure
}

// KeptDamagedError says that a sweep cannot tell what the snapshot of that writer needs.
type KeptDamagedError id.Version

func (e KeptDamagedError) Error() string {
	return fmt.Sprintf("the snapshot that was asked for at version %d is damaged or gone", id.Version(e))
}

func (KeptDamagedError) Unwrap() error { return SignError(SnapshotDamaged) }

package vm

import "github.com/palisade-cloud/palisade/internal/core/id"

// A Note says that a VM has been switched to a disk. Hosts keep their notes for good, so that they can tell a restored log
// of the switches that it has forgotten. A note is made only of a switch that is decided, and of a disk that is whole.
type Note struct {
	_      struct{} `cbor:",toarray"`
	Tenant id.Tenant
	VM     id.VM
	Disk   id.Disk
	// Host has the disk. It is zero if an earlier release made the note.
	Host id.Host
	// Version orders the notes of one VM, through any restores.
	Version id.Version
}

// Undated is the Version of all that happened to a disk before release 0.6.0, which made no notes.
const Undated id.Version = 1

// Notes has the newest of each disk. One that has been handed out is never written to.
type Notes map[id.Disk]Note

// Has reports whether the note, or a newer one of its disk, is among them.
func (all Notes) Has(n Note) bool { return all[n.Disk].Version >= n.Version }

// Note returns what the folder shows of a switch away from its disk. It is zero if that is nothing.
func (f *Folder) Note() Note {
	switch {
	case f.GivenUp():
		return Note{Tenant: f.Tenant, VM: f.VM, Disk: f.Verdict.On, Host: f.Verdict.To, Version: max(f.Verdict.At, Undated)}
	case f.Heir != 0:
		return Note{Tenant: f.Tenant, VM: f.VM, Disk: f.Heir, Version: Undated}
	}
	return Note{}
}

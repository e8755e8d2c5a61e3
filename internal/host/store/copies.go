package store

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Whatever stands in the place of a running guest's files is an old copy, however it came there. That can be told only while
// the guest runs, so the copy is given generation zero there and then. It then stays behind the log, whatever becomes of the agent.

// disownCopies does that to the copies of the layer, and of the whole store, that are in their places now. The caller holds the store's lock.
func (r *Run) disownCopies() {
	s := r.store
	root, err := pin(s.dir) // The real store may be back at any moment, and must not be written to.
	if err != nil {
		return
	}
	defer root.Close()
	copied := false
	for _, name := range []string{LayerFile, runningFile} {
		copied = r.disownFile(root.in(filepath.Join(guestsDir, r.vm.String(), name))) || copied
	}
	here, err := root.Stat()
	if !copied || err != nil || os.SameFile(here, r.within) || s.isDisowned(here) || !missing(s.replacedPath(r.disk)) {
		return
	}
	store, generation, err := readIdentity(root.path())
	if err != nil || generation != 0 && writeIn(root.path(), identityFile, identity{format, store.String(), 0}) != nil {
		s.disowned = append(s.disowned, here)
	}
}

// displacedBy is vm.Folder's Displaces. The caller holds the store's lock.
func (s *Store) displacedBy(d *Disk) vm.Generation {
	for r := range s.runs {
		if r.disk == d.Disk && !sameFile(r.layer.path(), d.Path(LayerFile)) {
			return r.last.Generation
		}
	}
	return 0
}

// displacement is empty unless a guest writes to a file that the store lacks.
func displacement(folders []vm.Folder) string {
	for _, f := range folders {
		if f.Displaces != 0 {
			return "its store has only an old copy of the disk on which " + f.VM.String() + " runs (if that disk was deleted or replaced, " +
				"a stop destroys it, so save it as docs/disks.md says; otherwise stop that VM, and then put its disk back or accept the store)"
		}
	}
	return ""
}

// replacedPath is an empty file while a disk's guest runs in a store that the operator has replaced. That guest disowns no store.
func (s *Store) replacedPath(of id.Disk) string { return s.pulsePath(of) + ".replaced" }

// noteAcceptance is for this agent and the next. It need not outlast the guest, and so is not synced.
func (r *Run) noteAcceptance() error {
	path := r.store.replacedPath(r.disk)
	if !r.isInHiddenStore() {
		return os.RemoveAll(path)
	}
	return errors.Join(os.MkdirAll(r.store.pulsesDir(), 0o700), os.WriteFile(path, nil, 0o600))
}

func (s *Store) isDisowned(folder os.FileInfo) bool {
	return slices.ContainsFunc(s.disowned, func(other os.FileInfo) bool { return os.SameFile(folder, other) })
}

// disownFile reports whether there is a file at path that is not the guest's.
func (r *Run) disownFile(path string) bool {
	file, err := pin(path)
	if err != nil {
		return false
	}
	defer file.Close()
	theirs, errTheirs := file.Stat()
	ours, errOurs := r.layer.Stat()
	if errTheirs != nil || errOurs != nil || os.SameFile(theirs, ours) {
		return false
	}
	r.markAsOld(file)
	return true
}

// markAsOld leaves a file alone that does not claim to be the disk. One that cannot be written cannot boot either.
func (p *pulser) markAsOld(file pinned) {
	if generationOf(file.path(), p.disk) != 0 {
		_ = putMark(file.path(), mark{disk: p.disk})
	}
}

// generationOf is zero for a file that is no copy of the disk.
func generationOf(path string, disk id.Disk) vm.Generation {
	if h, err := readHeader(path); err == nil && h.mark.disk == disk {
		return h.mark.generation
	}
	return 0
}

var errDisplaced = errors.New("its file " + LayerFile + " is not the one that its guest last ran on")

// isDisplaced reports whether the file that a guest runs on, or ran on, has lost its first name.
func (d *Disk) isDisplaced() bool {
	ranOn, err := os.Stat(d.Path(runningFile))
	if err != nil {
		return false
	}
	layer, err := os.Stat(d.Path(LayerFile))
	return errors.Is(err, fs.ErrNotExist) || err == nil && !os.SameFile(ranOn, layer)
}

// putBack undoes that. The caller holds the store's lock.
func (s *Store) putBack(d *Disk) error {
	// A store that is copied twice, once while its guests run and once after, has a second name that is the older file.
	if generationOf(d.Path(LayerFile), d.Disk) > generationOf(d.Path(runningFile), d.Disk) {
		return os.Remove(d.Path(runningFile))
	}
	if !missing(d.Path(LayerFile)) {
		if err := s.keepIntruder(d); err != nil {
			return err
		}
	}
	return errors.Join(os.Link(d.Path(runningFile), d.Path(LayerFile)), s.syncDir(d.Dir))
}

// keepIntruder makes a disk that no VM has of the file in a layer's place, since that may be somebody's only backup.
func (s *Store) keepIntruder(in *Disk) error {
	kept := &Disk{Folder: vm.Folder{Disk: id.Disk(randomID()), Tenant: in.Tenant, VM: in.VM}, manifest: in.manifest}
	kept.Dir, kept.manifest.Blank, kept.manifest.Unmarked = s.detachedPath(kept), true, true
	if err := errors.Join(os.MkdirAll(kept.Dir, 0o700), kept.save()); err != nil {
		return errors.Join(err, os.RemoveAll(kept.Dir))
	}
	_ = os.Link(in.Path(BaseFile), kept.Path(BaseFile)) // A disk that stands alone has none.
	if err := os.Rename(in.Path(LayerFile), kept.Path(LayerFile)); err != nil {
		return errors.Join(err, os.RemoveAll(kept.Dir))
	}
	if h, err := readHeader(kept.Path(LayerFile)); err == nil && h.mark.disk == in.Disk {
		if err := putMark(kept.Path(LayerFile), mark{kept.Disk, 1}); err != nil {
			return err
		}
	}
	return errors.Join(kept.Settle(), s.syncDir(filepath.Dir(kept.Dir)), s.syncDir(s.dir))
}

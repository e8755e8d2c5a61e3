package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// pendingDir holds a folder that is being made, which no survey sees.
const pendingDir = "pending"

func (s *Store) detachedPath(d *Disk) string {
	return filepath.Join(s.dir, detachedDir, d.VM.String()+"-"+d.Disk.String())
}

// Stage returns a disk's folder, and makes a blank one if it has none. What the caller leaves there is kept for the next call.
func (s *Store) Stage(spec vm.DiskSpec) (*Disk, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if d, err := s.find(spec.ID); !errors.Is(err, ErrAbsent) {
		return d, err
	}
	if store, _, err := s.identity(); store == 0 {
		return nil, cmp.Or(err, errors.New("the host's store has gone"))
	}
	d := &Disk{
		Dir: filepath.Join(s.dir, pendingDir, spec.ID.String()), manifest: manifest{Blank: true}, listed: true, unconfirmed: s.unconfirmed,
		Folder: vm.Folder{Disk: spec.ID, Tenant: spec.Tenant, VM: spec.VM, Blank: true},
	}
	err := cmp.Or(os.RemoveAll(d.Dir), os.MkdirAll(filepath.Dir(d.Dir), 0o700), MakeLayersDir(d.Dir))
	if err == nil {
		err = d.save()
	}
	if err != nil {
		return nil, errors.Join(err, os.RemoveAll(d.Dir))
	}
	if s.unconfirmed.has(factFolder, d.Disk) { // It is blank, or it would have been found.
		if err := os.RemoveAll(s.detachedPath(d)); err != nil {
			return nil, err
		}
	}
	return d, s.unconfirmed.change(factFolder, d.Disk, 0, func() error { return s.move(d, s.detachedPath(d)) })
}

// move renames a folder durably. An empty folder is no disk, and gives way.
func (s *Store) move(d *Disk, to string) error {
	from := d.Dir
	if err := os.MkdirAll(filepath.Dir(to), 0o700); err != nil {
		return err
	}
	_ = unix.Rmdir(to) // the rename says what is in the way
	if err := os.Rename(from, to); err != nil {
		return err
	}
	d.Dir = to
	return errors.Join(s.syncDir(filepath.Dir(to)), s.syncDir(s.dir), s.syncDir(filepath.Dir(from)))
}

// TakeIncoming makes a whole file of the store a blank disk's IncomingFile, which only Commit may change from then on.
// It may be repeated after an agent's end, when the file is where that left it: even under the layer's name, if no sync has confirmed that.
func (d *Disk) TakeIncoming(path string) error {
	err := os.Rename(path, d.Path(IncomingFile))
	if errors.Is(err, fs.ErrNotExist) && d.Blank {
		err = os.Rename(d.Path(LayerFile), d.Path(IncomingFile))
	}
	if errors.Is(err, fs.ErrNotExist) && !missing(d.Path(IncomingFile)) {
		return nil
	}
	return err
}

// Commit makes a blank disk's IncomingFile its layer. The caller has checked that file, and has synced the BaseFile that
// it lies on. With no base the disk stands alone. image is the base's checksum, or empty if that is not known.
func (s *Store) Commit(disk id.Disk, image string) error {
	d, err := s.Label(disk, image)
	if err != nil {
		return err
	}
	if err := s.Complete(d); err != nil {
		return err
	}
	return d.Settle()
}

// Label is the first step of Commit. A QEMU may then fill the IncomingFile, since nothing else writes to it again.
func (s *Store) Label(disk id.Disk, image string) (*Disk, error) {
	d, err := s.Find(disk)
	if err != nil {
		return nil, err
	}
	if !d.Blank {
		return nil, fmt.Errorf("disk %s has held data, and cannot be given other content", disk)
	}
	incoming := d.Path(IncomingFile)
	err = writeMark(incoming, mark{disk, 1})
	d.manifest.Unmarked = errors.Is(err, errNoPlace)
	if d.manifest.Unmarked {
		err = syncFile(incoming)
	}
	if err != nil {
		return nil, err
	}
	d.manifest.Standalone, d.manifest.Image = missing(d.Path(BaseFile)), image
	// The manifest describes the layer before that appears, and the folder stays blank until it has.
	return d, d.save()
}

// Complete is the second step. The disk counts as whole only if it succeeds. The caller has synced all that was written since the first.
func (s *Store) Complete(d *Disk) error {
	s.mu.Lock() // A survey that has read the blank folder's manifest must not go on to find the layer.
	defer s.mu.Unlock()
	return s.unconfirmed.change(factLayer, d.Disk, 0, func() error {
		return errors.Join(os.Rename(d.Path(IncomingFile), d.Path(LayerFile)), s.syncDir(d.Dir))
	})
}

// Settle is the last step, after which the folder would not count as blank even if it lost its layer.
func (d *Disk) Settle() error {
	d.manifest.Blank = false
	return d.save()
}

func syncFile(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// Advance raises a disk's generation from the one that it was found with, which exposes every earlier copy.
// It comes before a guest's boot and after its end, while no QEMU has the disk.
func (d *Disk) Advance() error {
	if d.Damage != "" {
		return errors.New(d.Damage)
	}
	layer, err := readHeader(d.Path(LayerFile))
	if err != nil {
		return err
	}
	was, next := layer.mark.generation, d.Generation+1
	if d.unconfirmed.has(factGeneration, d.Disk) && !d.IsOld() { // A copy may have the generation that was never confirmed.
		next = max(next, was+1)
	}
	err = d.unconfirmed.change(factGeneration, d.Disk, was, func() error { return writeMark(d.Path(LayerFile), mark{d.Disk, next}) })
	switch {
	case errors.Is(err, errNoPlace) && d.manifest.Unmarked:
		return nil
	case err != nil:
		return err
	}
	d.Generation = next
	if !d.manifest.Blank && !d.manifest.Unmarked {
		return nil
	}
	d.manifest.Blank, d.manifest.Unmarked = false, false
	return d.save()
}

// Attach puts a disk in the place from which its VM boots. A disk that was another VM's brings only its data along.
func (s *Store) Attach(spec vm.DiskSpec) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	d, err := s.find(spec.ID)
	if err != nil {
		return err
	}
	if d.unread != nil {
		return errors.New(d.Damage)
	}
	if d.Tenant != spec.Tenant || d.VM != spec.VM || !d.listed {
		d.Tenant, d.VM = spec.Tenant, spec.VM
		if err := d.removeAllBut(manifestFile, LayerFile, BaseFile); err != nil {
			return err
		}
		if err := d.save(); err != nil {
			return err
		}
	}
	return s.move(d, filepath.Join(s.dir, guestsDir, spec.VM.String()))
}

func (d *Disk) removeAllBut(kept ...string) error {
	entries, err := os.ReadDir(d.Dir)
	for _, entry := range entries {
		if !slices.Contains(kept, entry.Name()) {
			err = errors.Join(err, os.RemoveAll(d.Path(entry.Name())))
		}
	}
	return err
}

// Detach takes a disk out of its VM's place, and keeps it. No guest may be running on it.
func (s *Store) Detach(disk id.Disk) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	d, err := s.find(disk)
	if err != nil || !d.Attached {
		return err
	}
	if err := d.DropRescue(); err != nil {
		return err
	}
	if !d.listed { // its id may rest on its place
		if err := d.save(); err != nil {
			return err
		}
	}
	return s.move(d, s.detachedPath(d))
}

// Delete removes a disk, if the store has it. It needs no free room. The layer goes first and the manifest last, so that
// a deletion which is cut short leaves a folder that still says which disk it was.
func (s *Store) Delete(disk id.Disk) error {
	d, err := s.Find(disk)
	if errors.Is(err, ErrAbsent) {
		return nil
	} else if err != nil {
		return err
	}
	// Freeing a large file is slow, and no survey waits for that.
	if err := errors.Join(os.RemoveAll(d.Path(runningFile)), os.RemoveAll(d.Path(LayerFile))); err != nil {
		return err
	}
	if err := errors.Join(d.removeAllBut(manifestFile), s.syncDir(d.Dir)); err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if err := errors.Join(os.RemoveAll(d.Dir), s.syncDir(filepath.Dir(d.Dir))); err != nil {
		return err
	}
	return s.unconfirmed.forget(disk, factGeneration, factFolder, factLayer, factRescue)
}

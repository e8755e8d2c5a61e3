package store

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
)

// Releases up to 0.3.1 had no store, and no manifests. Their folders become disks where they lie, and no layer is touched
// until its guest has ended, so guests run on throughout.

// What those releases left.
const (
	keptDir   = "kept"
	sparesDir = "spares" // in imagesDir: second copies of the images, to which bases were linked
	// labelFormat is the name of an empty file, by which 0.3.1 said whose a folder was.
	labelFormat = "owner-t-%06x-%016x"
	unusedFile  = "unused" // 0.3.1 had claimed the folder, and had yet to boot it
	consoleFile = "console.log"
	// These header extensions of 0.3.1 hold the checksum of the image that it made a layer on, or found it linked to.
	stampExtension, noteExtension = diskfile.StampExtension, diskfile.NoteExtension
)

func (s *Store) mountNote() string { return s.beside(".mounted") }

// isEarlier reports whether an earlier release has kept guests here.
func (s *Store) isEarlier() bool {
	return !missing(filepath.Join(s.dir, guestsDir)) || !missing(filepath.Join(s.dir, keptDir)) || !missing(s.mountNote())
}

// inferManifest works out what a folder with no sound manifest is. It reports whether the folder holds anything.
func (d *Disk) inferManifest() (bool, error) {
	entries, err := os.ReadDir(d.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil || len(entries) == 0 {
		return false, err
	}
	var label id.Disk
	for _, entry := range entries {
		var owner vm.Instance
		if _, err := fmt.Sscanf(entry.Name(), labelFormat, &owner.Tenant, &owner.Serial); err == nil {
			d.Tenant, label = owner.Tenant, vm.InheritedDisk(d.VM, owner.Serial)
			break
		}
	}
	d.manifest = manifest{Unmarked: true}
	layer, err := readHeader(d.Path(LayerFile))
	if err == nil {
		image := layer.bytes.Extension(stampExtension)
		if image == nil {
			image = layer.bytes.Extension(noteExtension)
		}
		d.manifest.Image = hex.EncodeToString(image)
	}
	neverBooted := missing(d.Path(consoleFile)) && (label == 0 || !missing(d.Path(unusedFile)))
	d.manifest.Blank = errors.Is(err, fs.ErrNotExist) && neverBooted && missing(d.Path(manifestFile))
	d.Disk = cmp.Or(layer.mark.disk, label, d.idByPlace())
	return true, nil
}

var errNotMounted = errors.New("qemu/ seems to lack its mount")

// Adopt makes the folder a store, with every disk that it holds. It can be run again after any interruption.
func (s *Store) Adopt(want *vm.Assignment) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	disks, err := s.listAll()
	if err != nil {
		return err
	}
	if want.Store.Adopt != vm.AdoptAnything {
		if err := s.checkMounted(want, disks); err != nil {
			return err
		}
	}
	if err := s.dropSpares(disks); err != nil {
		return err
	}
	for _, d := range disks {
		if err := s.adoptDisk(d, want, disks); err != nil {
			return fmt.Errorf("%s: %w", d.Dir, err)
		}
	}
	_ = os.Remove(filepath.Join(s.dir, keptDir)) // it stays if it holds what is no disk
	if _, err := s.create(); err != nil {
		return err
	}
	return os.RemoveAll(s.mountNote())
}

// dropSpares comes before anything is written, so that a full store has room for its manifests.
func (s *Store) dropSpares(disks []*Disk) error {
	for _, d := range disks {
		if d.listed {
			continue
		}
		if err := s.relinkBase(d); err != nil {
			return fmt.Errorf("%s: %w", d.Dir, err)
		}
	}
	// No base is linked to a spare any more, unless the spare is all that is left of its image.
	return errors.Join(os.RemoveAll(filepath.Join(s.dir, imagesDir, sparesDir)), os.RemoveAll(filepath.Join(s.dir, "obeyed.json")))
}

// checkMounted refuses a bare mount point: one that 0.3.1 had seen mounted, or that has none of the disks that should be there.
func (s *Store) checkMounted(want *vm.Assignment, disks []*Disk) error {
	if !missing(s.mountNote()) && !isMountPoint(s.place) {
		return fmt.Errorf("%w, which it had before the upgrade", errNotMounted)
	}
	claimed := func(spec vm.DiskSpec) bool { return spec.State == vm.DiskClaimed || spec.State == vm.DiskReady }
	if len(disks) == 0 && slices.ContainsFunc(want.Disks, claimed) {
		return fmt.Errorf("%w, since it holds none of its VMs' disks", errNotMounted)
	}
	return nil
}

func (s *Store) adoptDisk(d *Disk, want *vm.Assignment, all []*Disk) error {
	if !d.listed {
		// Before 0.3.1 a folder was known by its VM's id alone.
		for _, spec := range want.Disks {
			unclaimed := !slices.ContainsFunc(all, func(other *Disk) bool { return other.Disk == spec.ID })
			if d.Attached && d.Disk == d.idByPlace() && spec.VM == d.VM && spec.Inherited && unclaimed {
				d.Disk, d.Tenant = spec.ID, spec.Tenant
			}
		}
		if err := d.save(); err != nil {
			return err
		}
	}
	labels, _ := fs.Glob(os.DirFS(d.Dir), "owner-*") // the pattern is sound
	for _, obsolete := range append(labels, unusedFile, "replaced") {
		if err := os.RemoveAll(d.Path(obsolete)); err != nil {
			return err
		}
	}
	if d.Attached || d.Dir == s.detachedPath(d) {
		return nil
	}
	return s.move(d, s.detachedPath(d))
}

// relinkBase makes a base the file that QEMU has been reading, which under 0.3.1 was the original behind its spare.
// A base that is a link into the cache also says which image it is.
func (s *Store) relinkBase(d *Disk) error {
	images := filepath.Join(s.dir, imagesDir)
	cached, _ := os.ReadDir(images) // with no cache, each base is a file of its own
	for _, entry := range cached {
		original, base := filepath.Join(images, entry.Name()), d.Path(BaseFile)
		if sameFile(base, filepath.Join(images, sparesDir, entry.Name())) {
			if d.manifest.Image == "" && !d.Blank {
				return os.Remove(base) // 0.3.1 noted each layer that it linked, so this one was put there by hand
			}
			link := base + ".new"
			if err := errors.Join(os.RemoveAll(link), os.Link(original, link), os.Rename(link, base)); err != nil {
				return err
			}
		}
		if !sameFile(base, original) {
			continue
		}
		d.manifest.Image = cmp.Or(d.manifest.Image, entry.Name())
		if d.manifest.Image != entry.Name() {
			return os.Remove(base) // the layer was put there by hand, and was made on another image
		}
	}
	return nil
}

func sameFile(a, b string) bool {
	x, errX := os.Stat(a)
	y, errY := os.Stat(b)
	return errX == nil && errY == nil && os.SameFile(x, y)
}

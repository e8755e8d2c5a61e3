package store

import (
	"cmp"
	"encoding/hex"
	"errors"
	"fmt"
	"hash/fnv"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// The files of a disk's folder.
const (
	manifestFile = "disk.json"
	// LayerFile holds what the guest has written. It names no other file: QEMU's command line joins it to its base.
	LayerFile = "disk.qcow2"
	// BaseFile is the image beneath the layer, as a rule a hard link into the cache. A disk that stands alone has none.
	BaseFile = "base"
	// IncomingFile is where a layer is written until Commit takes it.
	IncomingFile = "incoming.qcow2"
	// AliveFile has a lock that every release's agent hands to the guest's QEMU.
	AliveFile = "alive"
)

// manifest says what a folder is. The disk's generation is in the layer's own header, so that it stays with the data.
type manifest struct {
	Format int    `json:"format"`
	Disk   string `json:"disk"`
	Tenant string `json:"tenant,omitempty"`
	VM     string `json:"vm,omitempty"`
	// CopyOf is only in the manifests of release 0.5.0, and is of no use any more.
	CopyOf string `json:"copy_of,omitempty"`
	// Blank is set until the folder first has a layer. No other folder is ever given one.
	Blank bool `json:"blank,omitempty"`
	// Standalone says that the layer is the whole disk.
	Standalone bool `json:"standalone,omitempty"`
	// Image is the checksum of the image that the layer was made on, if that is known.
	Image string `json:"image,omitempty"`
	// Unmarked says that the layer is an earlier release's, and has yet to get its mark or has no place for one.
	Unmarked bool `json:"unmarked,omitempty"`
}

// Disk is one folder, as it was when it was found.
type Disk struct {
	vm.Folder
	Dir string
	// Bytes is the size that SizeMiB rounds up.
	Bytes    int64
	manifest manifest
	// seenAt is the path of its folder beneath the store's place, which unlike Dir is the same for every agent.
	seenAt string
	// listed says that the folder has its manifest. Otherwise that was worked out from its other files.
	listed bool
	// unread is why that manifest could not be read. It may be sound, and must not be replaced.
	unread      error
	unconfirmed unconfirmed
}

// Path is that of a file in its folder.
func (d *Disk) Path(file string) string { return filepath.Join(d.Dir, file) }

// Listed reports whether the folder has its manifest. That of an earlier release has none until it is adopted.
func (d *Disk) Listed() bool { return d.listed }

// Standalone reports whether the layer is the whole disk.
func (d *Disk) Standalone() bool { return d.manifest.Standalone }

// Image is the checksum of the image that it was made on. It is empty if it stands alone, or if no release noted that.
func (d *Disk) Image() string { return d.manifest.Image }

// ErrAbsent says that the store has no folder for a disk.
var ErrAbsent = errors.New("the disk is not in its host's store")

// Find reads a disk's folder afresh.
func (s *Store) Find(disk id.Disk) (*Disk, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.find(disk)
}

func (s *Store) find(disk id.Disk) (*Disk, error) {
	disks, unread, err := s.list()
	if i := slices.IndexFunc(disks, func(d *Disk) bool { return d.Disk == disk }); i >= 0 {
		return disks[i], nil
	}
	return nil, cmp.Or(err, doubt(unread, vm.DiskSpec{ID: disk, VM: s.logged[disk].VM}), ErrAbsent)
}

// Attached reads the folder from which a VM boots.
func (s *Store) Attached(of id.VM) (*Disk, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	d, err := s.read(guestsDir, of.String())
	if d == nil {
		return nil, cmp.Or(err, ErrAbsent)
	}
	return d, nil
}

// list gives every folder an id of its own. Of two that claim one, the attached one keeps it, or else the newer.
func (s *Store) list() (disks []*Disk, unread []unreadFolder, _ error) {
	taken := map[id.Disk]bool{}
	known := s.readHighest()
	for _, parent := range []string{guestsDir, detachedDir, keptDir} {
		entries, err := os.ReadDir(filepath.Join(s.dir, parent))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return nil, nil, err
		}
		for _, entry := range slices.Backward(entries) { // the names in keptDir end with a time
			d, err := s.read(parent, entry.Name())
			if err != nil {
				of, _ := vmOfFolder(entry.Name())
				unread = append(unread, unreadFolder{parent, entry.Name(), of, err})
			}
			if d == nil {
				continue
			}
			if taken[d.Disk] {
				d.Disk, d.listed = d.idByPlace(), false
			}
			d.CopiedInRun, d.Outdated = s.isCopiedInRun(d), d.Generation < known.Disks[d.Disk.String()]
			if d.IsOld() {
				d.Generation = 0
			}
			taken[d.Disk], disks = true, append(disks, d)
		}
	}
	return disks, unread, nil
}

func vmOfFolder(name string) (id.VM, bool) {
	const vmIDLength = len("vm-") + id.VMBits/4
	return id.ParseVM(name[:min(len(name), vmIDLength)])
}

// read returns nil for what is no disk's folder.
func (s *Store) read(parent, name string) (*Disk, error) {
	vmID, ok := vmOfFolder(name)
	if !ok || parent == guestsDir && name != vmID.String() {
		return nil, nil
	}
	d := &Disk{Dir: filepath.Join(s.dir, parent, name), seenAt: filepath.Join(s.place, parent, name), Folder: vm.Folder{VM: vmID, Attached: parent == guestsDir}}
	d.unconfirmed = s.unconfirmed
	if info, err := os.Stat(d.Dir); err == nil && !info.IsDir() {
		return nil, nil
	}
	err := settings.Read(d.Path(manifestFile), format, &d.manifest)
	d.Disk, d.listed = id.ParseDisk(d.manifest.Disk)
	if isUnread(err) && !d.identifyByMark(err) {
		return nil, err
	}
	if d.listed {
		d.Tenant, _ = id.ParseTenant(d.manifest.Tenant)
	} else if found, err := d.inferManifest(); !found {
		return nil, err
	}
	if d.inspect(); d.Blank && s.unconfirmed.has(factFolder, d.Disk) {
		return nil, nil
	}
	d.InRun = !missing(d.Path(runLink)) || !missing(d.Path(runningFile))
	if err := d.readRescue(); err != nil {
		d.Damage = unreadable(rescueFile, err)
	}
	if d.unread != nil {
		d.Damage = unreadable(manifestFile, d.unread)
	}
	d.Verdict, err = readVerdict(d.Dir)
	if err != nil {
		return nil, err
	}
	d.Heir, err = readHeir(d.Dir)
	if err != nil {
		return nil, err
	}
	return d, nil
}

// identifyByMark keeps a manifest that cannot be read from hiding the store's other disks. Nothing may guess which disk a folder is, or that would seem to be absent.
func (d *Disk) identifyByMark(unread error) bool {
	layer, _ := readHeader(d.Path(LayerFile))
	d.Disk, d.listed, d.unread = layer.mark.disk, true, unread
	return d.Disk != 0
}

// unreadable leaves the path out, since the VM's tenant may come to see it.
func unreadable(file string, err error) string {
	return fmt.Sprintf("its file %s cannot be read: %v", file, withoutPath(err))
}

func withoutPath(err error) error {
	if ofFile, ok := errors.AsType[*fs.PathError](err); ok {
		return ofFile.Err
	}
	return err
}

// isUnread reports whether a file is there, but could not be read. Such a file may be sound, and must not be taken for a missing or a damaged one.
func isUnread(err error) bool {
	_, ofFile := errors.AsType[*fs.PathError](err)
	return ofFile && !errors.Is(err, fs.ErrNotExist)
}

// idByPlace names a folder that does not say which disk it is.
func (d *Disk) idByPlace() id.Disk {
	h := fnv.New64a()
	host, _ := os.Hostname()
	info, _ := statOf(d.Dir)
	fmt.Fprint(h, host, d.seenAt, info.Ino)
	return id.Disk(h.Sum64() | 1)
}

// inspect reads only headers, so it is cheap enough for every survey.
func (d *Disk) inspect() {
	var image header
	base, baseErr := statOf(d.Path(BaseFile))
	if baseErr == nil && !d.manifest.Standalone {
		image.size = uint64(base.Size)
		d.BaseMiB = toMiB(image.size)
		if checksum, err := hex.DecodeString(d.manifest.Image); err == nil && base.Nlink > 1 {
			d.Shared = vm.KeyOfImage(checksum)
		}
	}
	layer, err := readHeader(d.Path(LayerFile))
	if d.manifest.Blank && d.unconfirmed.has(factLayer, d.Disk) {
		err = fs.ErrNotExist
	}
	switch {
	case d.isDisplaced():
		d.Damage = displaced
	case errors.Is(err, fs.ErrNotExist) && d.manifest.Blank:
		if packed, err := readHeader(d.Path(BaseFile)); err == nil {
			image = packed
		}
		d.Blank, d.Prepared, d.SizeMiB = true, !missing(d.Path(IncomingFile)), toMiB(image.size)
		return
	case errors.Is(err, fs.ErrNotExist):
		d.Damage = "its file " + LayerFile + " is gone"
	case err != nil:
		d.Damage = unreadable(LayerFile, err)
	case layer.mark.disk == d.Disk:
		d.Generation = d.unconfirmed.confirmed(d.Disk, layer.mark.generation)
	case layer.mark.disk != 0 || !d.manifest.Unmarked:
		d.Damage = "its file " + LayerFile + " was replaced by one that Palisade did not make for it"
	}
	if d.Damage == "" && baseErr != nil && !d.manifest.Standalone && d.manifest.Image == "" {
		d.Damage = "its file " + BaseFile + " is gone, and nothing says which image that was"
	}
	d.SizeMiB, d.Bytes = toMiB(layer.size), int64(layer.size)
}

func toMiB(bytes uint64) uint32 { return uint32(min((bytes+1<<20-1)>>20, 1<<31)) }

func (d *Disk) save() error {
	d.manifest.Format, d.manifest.Disk, d.manifest.VM, d.manifest.Tenant = format, d.Disk.String(), d.VM.String(), ""
	if d.Tenant != 0 {
		d.manifest.Tenant = d.Tenant.String()
	}
	return writeIn(d.Dir, manifestFile, d.manifest)
}

package store

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
	"github.com/palisade-cloud/palisade/internal/node/settings"
)

// A rescue disk lies in a folder within that of its VM's own disk, and so never outlives it. It has a LayerFile and a BaseFile.
const (
	rescueDir = "rescue"
	// rescueFile is written last, and so says that the rest is whole.
	rescueFile = "rescue.json"
)

type rescueManifest struct {
	Format int `json:"format"`
	vm.RescueDisk
}

// RescuePath is that of a file of its VM's rescue disk.
func (d *Disk) RescuePath(file string) string { return filepath.Join(d.Dir, rescueDir, file) }

func (d *Disk) readRescue() error {
	if missing(d.Path(rescueDir)) {
		return nil
	}
	var saved rescueManifest
	err := settings.Read(d.RescuePath(rescueFile), format, &saved)
	if isUnread(err) {
		return err
	}
	if err != nil || d.unconfirmed.has(factRescue, d.Disk) {
		saved.RescueDisk = vm.RescueDisk{ID: vm.UnfinishedRescue}
	}
	d.Rescue = saved.RescueDisk
	return nil
}

// BeginRescue makes the empty folder of a rescue disk.
func (d *Disk) BeginRescue() error { return MakeLayersDir(d.Path(rescueDir)) }

// CommitRescue follows once that has its files. The sizes are those of the disk and of its image's file.
func (d *Disk) CommitRescue(rescue vm.RescueID, size, baseLength int64) error {
	if err := syncFile(d.RescuePath(LayerFile)); err != nil {
		return err
	}
	made := vm.RescueDisk{ID: rescue, SizeMiB: toMiB(uint64(size)), BaseMiB: toMiB(uint64(baseLength))}
	return d.unconfirmed.change(factRescue, d.Disk, 0, func() error {
		return errors.Join(fsync.Dir(d.Dir), writeIn(d.Path(rescueDir), rescueFile, rescueManifest{format, made}))
	})
}

// DropRescue deletes its VM's rescue disk, if there is one.
func (d *Disk) DropRescue() error {
	return errors.Join(os.RemoveAll(d.RescuePath(rescueFile)), os.RemoveAll(d.Path(rescueDir)))
}

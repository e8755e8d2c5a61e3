package transfer

import (
	"cmp"
	"errors"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"

	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile"
	"github.com/palisade-cloud/palisade/internal/node/bulk"
)

// A stillFile is one that must not change while it is read.
type stillFile struct {
	*os.File
	opened fs.FileInfo
}

var errInUse = bulk.Refuse(http.StatusConflict, "a guest is using the disk; if that is a kept disk, `palisade disk cut-power` ends the guest")

// openStill trusts nothing that the log has said of a guest: it looks at the file.
func openStill(path string) (stillFile, error) {
	file, err := os.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return stillFile{}, bulk.Refuse(http.StatusUnprocessableEntity, "the disk has lost its file %s", filepath.Base(path))
	} else if err != nil {
		return stillFile{}, err
	}
	f := stillFile{File: file}
	f.opened, err = file.Stat()
	if err == nil {
		err = f.confirm()
	}
	if err != nil {
		file.Close()
	}
	return f, err
}

// A stillDisk is a layer and its base, if it has one.
type stillDisk struct {
	*diskfile.Disk
	layer, base stillFile
}

func openStillDisk(d *store.Disk) (_ *stillDisk, err error) {
	disk := new(stillDisk)
	disk.layer, err = openStill(d.Path(store.LayerFile))
	if err == nil && !d.Standalone() {
		disk.base, err = openStill(d.Path(store.BaseFile))
	}
	if err != nil {
		disk.close()
		return nil, err
	}
	disk.Disk, err = diskfile.Open(disk.layer.File, disk.base.File)
	if err != nil {
		disk.close()
		return nil, refuseFor(http.StatusUnprocessableEntity, err)
	}
	return disk, nil
}

func (d *stillDisk) close() {
	d.layer.Close()
	d.base.Close()
}

// confirm fails if the file has changed since it was opened, or if a QEMU may change it.
// Each boot changes a layer before its QEMU starts, since it raises the generation in the header.
func (f stillFile) confirm() error {
	written, err := store.HasWriter(f.File)
	if err != nil {
		return err
	}
	now, err := f.Stat()
	if err != nil {
		return err
	}
	if written || !now.ModTime().Equal(f.opened.ModTime()) || now.Size() != f.opened.Size() {
		return errInUse
	}
	return nil
}

// ReadData passes on only what was read while the disk stood still.
func (d *stillDisk) ReadData(p []byte, at int64) (bool, error) {
	filled, err := d.Disk.ReadData(p, at)
	return filled, cmp.Or(d.layer.confirm(), err)
}

package qemu

import (
	"context"
	"encoding/json"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// An operator may copy a guest's folder back in place, in any order of files, and the copy may break off.

var (
	errBeingCopied = errors.New("its folder on its host is still being written by another program")
	errHalfCopied  = errors.New("its folder is only partly back on its host: " + recordFile + " is missing, or " + diskFile + " is shorter than that says")
)

// closePatience is how long a QEMU that has dropped its lock may take to close its other files.
const closePatience = time.Second

// checkCopy refuses a folder that is not yet whole.
func (g *guest) checkCopy(ctx context.Context, of vm.Stored) error {
	for start := time.Now(); !g.alive() && beingWritten(g.dir); {
		if time.Since(start) > closePatience {
			return errBeingCopied
		}
		if err := pause.For(ctx, 10*time.Millisecond); err != nil {
			return err
		}
	}
	// Only a folder that has been away is measured, since an operator may give any other a different disk.
	if _, awaited := g.driver.awaited.Load(of); awaited && missing(g.path(unusedFile)) {
		var r record
		data, err := os.ReadFile(g.path(recordFile))
		_ = json.Unmarshal(data, &r) // a damaged record costs no guest its disk
		if disk, statErr := os.Stat(g.path(diskFile)); err != nil || statErr == nil && disk.Size() < r.DiskBytes {
			return errHalfCopied
		}
	}
	g.driver.awaited.Delete(of)
	return nil
}

// beingWritten reports whether any process has a file of the folder open for writing. The kernel refuses a read lease on such a file.
func beingWritten(dir string) bool {
	entries, _ := os.ReadDir(dir)
	return slices.ContainsFunc(entries, func(e os.DirEntry) bool {
		if !e.Type().IsRegular() {
			return false
		}
		f, err := os.Open(filepath.Join(dir, e.Name()))
		if err != nil {
			return false
		}
		defer f.Close()
		_, err = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
		_, _ = unix.FcntlInt(f.Fd(), unix.F_SETLEASE, unix.F_UNLCK) // or a child forked meanwhile would hold it
		return errors.Is(err, unix.EAGAIN)
	})
}

// diskBytes returns a length that the disk's file has even after a power cut, or zero.
func (g *guest) diskBytes() int64 {
	f, err := os.Open(g.path(diskFile))
	if err != nil {
		return 0
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil || f.Sync() != nil {
		return 0
	}
	return info.Size()
}

package qemu

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/store"
)

// LacksDirectIO reports whether the store at a place is on a file system that refuses O_DIRECT, so that its host would get no new guest.
// It changes nothing, and tries the first file that it finds, since a store from before 0.4.0 has no identity.
func LacksDirectIO(place string) (lacks bool) {
	_ = fs.WalkDir(os.DirFS(place), ".", func(name string, entry fs.DirEntry, err error) error { // The walk is given no error to return.
		if err != nil || !entry.Type().IsRegular() {
			return nil //nolint:nilerr // A host with no store has nothing to lack.
		}
		lacks = lacksDirectIO(filepath.Join(place, name))
		return fs.SkipAll
	})
	return lacks
}

// lacksDirectIO reports whether a file's file system refuses O_DIRECT, as tmpfs does before Linux 6.6.
func lacksDirectIO(path string) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	file.Close()
	return errors.Is(err, unix.EINVAL)
}

// bypassesUnsafely reports whether a QEMU has a layer open with O_DIRECT that must not be, as release 0.6.0 started it on Btrfs.
func (h *holder) bypassesUnsafely() bool {
	process, err := procfs.NewProc(h.pid)
	if err != nil { // It has ended.
		return false
	}
	open, _ := process.FileDescriptorsInfo() // So it has.
	return slices.ContainsFunc(open, func(file procfs.ProcFDInfo) bool {
		flags, _ := strconv.ParseUint(file.Flags, 8, 32) // The kernel gives only octal numbers.
		if flags&unix.O_DIRECT == 0 {
			return false
		}
		path := filepath.Join(h.fdDir(), file.FD)
		info, err := os.Stat(path)
		return err == nil && info.Mode().IsRegular() && !store.MayBypassCache(path)
	})
}

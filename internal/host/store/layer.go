package store

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// OpenLayer opens a layer for a QEMU to inherit, and reports whether that is with O_DIRECT.
// The file has a lock that lasts as long as the QEMU, which takes none of its own if it cannot open /dev/null.
func OpenLayer(path string) (_ *os.File, direct bool, _ error) {
	flags := os.O_RDWR
	if direct = MayBypassCache(path); direct {
		flags |= unix.O_DIRECT
	}
	file, err := os.OpenFile(path, flags, 0)
	if err != nil {
		return nil, false, err
	}
	if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_SETLK, &unix.Flock_t{Type: unix.F_RDLCK, Start: inheritedLock, Len: 1}); err != nil {
		return nil, false, errors.Join(&os.PathError{Op: "lock", Path: path, Err: err}, file.Close())
	}
	return file, direct, nil
}

// These bytes of a layer are locked for as long as a QEMU has it from OpenLayer, and as long as a QEMU may write to it. QEMU's own locks begin at byte 100.
const inheritedLock, qemuWriteLock = 0, 101

// HasWriter reports whether a QEMU may write to a file.
func HasWriter(file *os.File) (bool, error) {
	for _, at := range []int64{inheritedLock, qemuWriteLock} {
		lock := unix.Flock_t{Type: unix.F_WRLCK, Start: at, Len: 1}
		if err := unix.FcntlFlock(file.Fd(), unix.F_OFD_GETLK, &lock); err != nil || lock.Type != unix.F_UNLCK {
			return true, err
		}
	}
	return false, nil
}

// noCOW is FS_NOCOW_FL, which `lsattr` shows as C. Btrfs keeps no checksums of such a file.
const noCOW = 0x00800000

// MayBypassCache reports whether a layer is known to be safe with O_DIRECT. The device then reads the guest's own memory, which the guest
// may change meanwhile. A file system that has taken a checksum of that memory stores a block that it refuses to read back.
func MayBypassCache(path string) bool {
	file, err := os.OpenFile(path, os.O_RDONLY|unix.O_DIRECT, 0)
	if err != nil {
		return false
	}
	defer file.Close()
	switch fileSystemOf(file) {
	case unix.EXT4_SUPER_MAGIC, unix.XFS_SUPER_MAGIC, unix.TMPFS_MAGIC:
		return true
	case unix.BTRFS_SUPER_MAGIC:
		flags, err := unix.IoctlGetUint32(int(file.Fd()), unix.FS_IOC_GETFLAGS)
		return err == nil && flags&noCOW != 0
	}
	return false
}

// fileSystemOf is zero if that cannot be told.
func fileSystemOf(file *os.File) int64 {
	var st unix.Statfs_t
	if unix.Fstatfs(int(file.Fd()), &st) != nil {
		return 0
	}
	return st.Type
}

// MakeLayersDir makes a folder whose new files may bypass the cache on Btrfs too, which cannot take the checksums from a file that has data.
func MakeLayersDir(path string) error {
	if err := os.Mkdir(path, 0o700); err != nil {
		return err
	}
	dir, err := os.Open(path)
	if err != nil {
		return err
	}
	defer dir.Close()
	if flags, err := unix.IoctlGetUint32(int(dir.Fd()), unix.FS_IOC_GETFLAGS); err == nil && fileSystemOf(dir) == unix.BTRFS_SUPER_MAGIC {
		_ = unix.IoctlSetPointerInt(int(dir.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCOW)) // Btrfs refuses it for a folder that is compressed, whose layers then go through the cache.
	}
	return nil
}

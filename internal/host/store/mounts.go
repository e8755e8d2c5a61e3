package store

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/moby/sys/mountinfo"
	"golang.org/x/sys/unix"
)

// mountTable lists the mounts of the caller's namespace.
type mountTable []*mountinfo.Info

func readMounts() (mountTable, error) { return mountinfo.GetMounts(nil) }

func (t mountTable) find(test func(*mountinfo.Info) bool) *mountinfo.Info {
	if i := slices.IndexFunc(t, test); i >= 0 {
		return t[i]
	}
	return nil
}

// at is nil unless the path leads to the root of a mount.
func (t mountTable) at(path string) *mountinfo.Info {
	return t.find(func(m *mountinfo.Info) bool { return m.Mountpoint == path && leadsThrough(path, m) })
}

// isBoundOverItself reports whether a mount shows the very folder that it hides.
func (t mountTable) isBoundOverItself(m *mountinfo.Info) bool {
	parent := t.find(func(other *mountinfo.Info) bool { return other.ID == m.Parent })
	if parent == nil || !sameDevice(parent, m) {
		return false
	}
	below, _ := within(parent.Mountpoint, m.Mountpoint)
	return filepath.Join(parent.Root, below) == m.Root
}

// isMountPoint reports whether something other than a seal is mounted on a folder.
func isMountPoint(dir string) bool {
	dir, _ = filepath.Abs(dir)
	dir, _ = filepath.EvalSymlinks(dir) // Nothing is mounted on a folder that is missing.
	mounts, _ := readMounts()
	return mounts.find(func(m *mountinfo.Info) bool {
		return m.Mountpoint == dir && (!isReadOnly(m) || !mounts.isBoundOverItself(m))
	}) != nil
}

// isReadOnly is about the mount, whatever its file system is.
func isReadOnly(m *mountinfo.Info) bool { return slices.Contains(strings.Split(m.Options, ","), "ro") }

func sameDevice(a, b *mountinfo.Info) bool { return a.Major == b.Major && a.Minor == b.Minor }

var (
	readOnly = unix.MountAttr{Attr_set: unix.MOUNT_ATTR_RDONLY}
	writable = unix.MountAttr{Attr_clr: unix.MOUNT_ATTR_RDONLY}
)

func descriptorPath(fd int) string { return fmt.Sprintf("/proc/self/fd/%d", fd) }

// openInClone opens a folder in a writable clone of a mount, in which nothing is mounted over it.
func openInClone(mountPoint, below string) (int, error) {
	root, err := cloneMount(mountPoint, writable)
	if err != nil {
		return 0, err
	}
	defer unix.Close(root)
	return unix.Openat(root, below, unix.O_PATH|unix.O_CLOEXEC, 0)
}

// cloneMount returns a mount of a folder that has no path. It is private, so no later mount over the folder reaches it.
func cloneMount(path string, attributes unix.MountAttr) (int, error) {
	fd, err := unix.OpenTree(unix.AT_FDCWD, path, unix.OPEN_TREE_CLONE|unix.OPEN_TREE_CLOEXEC)
	if err != nil {
		return 0, &os.PathError{Op: "clone the mount of", Path: path, Err: err}
	}
	attributes.Propagation = unix.MS_PRIVATE
	if err := unix.MountSetattr(fd, "", unix.AT_EMPTY_PATH, &attributes); err != nil {
		unix.Close(fd)
		return 0, &os.PathError{Op: "set up a mount of", Path: path, Err: err}
	}
	return fd, nil
}

// bindReadOnly makes a mount that is read-only before it appears, and so also in every namespace to which it propagates.
func bindReadOnly(from, to string) error {
	fd, err := cloneMount(from, readOnly)
	if err != nil {
		return err
	}
	defer unix.Close(fd)
	if err := unix.MoveMount(fd, "", unix.AT_FDCWD, to, unix.MOVE_MOUNT_F_EMPTY_PATH); err != nil {
		return &os.PathError{Op: "mount on", Path: to, Err: err}
	}
	return nil
}

// unmount waits for no reader.
func unmount(path string) error {
	if err := unix.Unmount(path, unix.MNT_DETACH|unix.UMOUNT_NOFOLLOW); err != nil {
		return &os.PathError{Op: "unmount", Path: path, Err: err}
	}
	return nil
}

func within(folder, path string) (below string, ok bool) {
	below, err := filepath.Rel(folder, path)
	return below, err == nil && filepath.IsLocal(below)
}

// leadsThrough asks nothing of the file system itself, which may have failed.
func leadsThrough(path string, m *mountinfo.Info) bool {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_NOFOLLOW|unix.O_CLOEXEC, 0)
	if err != nil {
		return false
	}
	defer unix.Close(fd)
	info, _ := os.ReadFile(fmt.Sprintf("/proc/self/fdinfo/%d", fd))
	return bytes.Contains(info, fmt.Appendf(nil, "\nmnt_id:\t%d\n", m.ID))
}

package namespace

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/vishvananda/netns"
	"golang.org/x/sys/unix"
)

// Pins is the folder for the mounts that keep things in the kernel until the machine reboots. An isolated process has its own.
const Pins = "/run/palisade"

func isPin(path string) bool {
	var fs unix.Statfs_t
	return unix.Statfs(path, &fs) == nil && fs.Type == unix.NSFS_MAGIC
}

// Pin keeps the namespace alive at a path, unless one is there.
func (n *Net) Pin(path string) error {
	if isPin(path) {
		return nil
	}
	err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, nil, 0o600))
	if err == nil {
		err = unix.Mount(fmt.Sprint("/proc/self/fd/", int(n.handle)), path, "", unix.MS_BIND, "")
	}
	if err != nil {
		return fmt.Errorf("pinning a network namespace at %s: %w", path, err)
	}
	return nil
}

// Pinned returns the namespace that is pinned at a path.
func Pinned(path string) (*Net, error) {
	if !isPin(path) {
		return nil, fmt.Errorf("no network namespace is pinned at %s", path)
	}
	handle, err := netns.GetFromPath(path)
	return &Net{handle}, err
}

// ForgetPins is for a process that has its own mounts, and must not keep an isolated process's pins alive.
func ForgetPins() {
	_ = unix.Unmount(Pins, unix.MNT_DETACH) // On a real host it is no mount.
}

// ownPins gives the calling thread mounts of its own, with an empty Pins.
func ownPins() error {
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		return err
	}
	if err := errors.Join(unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, ""), os.MkdirAll(Pins, 0o700)); err != nil {
		return err
	}
	return unix.Mount("tmpfs", Pins, "tmpfs", 0, "mode=700")
}

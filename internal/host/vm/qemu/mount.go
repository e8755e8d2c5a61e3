package qemu

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// A disk that is made in a bare mount point is hidden once that is mounted, and one that is found there is an old copy.
// So a file beside the driver's folder notes that the folder has been a mount.

var errNotMounted = errors.New("its host's qemu/ is not mounted: the operator must mount it, or remove qemu.mounted beside it if it is to be a plain folder")

func (d *Driver) mountNote() string { return filepath.Clean(d.cfg.Dir) + ".mounted" }

// checkMount notes a mount, and fails if one that was noted is gone.
func (d *Driver) checkMount() error {
	var stat unix.Statx_t
	err := unix.Statx(unix.AT_FDCWD, d.cfg.Dir, 0, 0, &stat)
	switch mounted, noted := err == nil && stat.Attributes&unix.STATX_ATTR_MOUNT_ROOT != 0, !missing(d.mountNote()); {
	case mounted == noted:
		return nil
	case noted:
		return errNotMounted
	}
	if err := errors.Join(os.WriteFile(d.mountNote(), nil, 0o600), d.syncDir(filepath.Dir(d.mountNote()))); err != nil {
		return fmt.Errorf("noting that qemu/ is a mount: %w", err)
	}
	return nil
}

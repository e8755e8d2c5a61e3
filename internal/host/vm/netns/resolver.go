package netns

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"runtime"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
)

// UseResolver puts the VMs' resolver ahead of the machine's, for the calling goroutine and the program that it then becomes.
// A namespace VM shares its host's files, so that takes a mount of its own. Only root can make one, and only over a file that is there.
func UseResolver() error {
	const path = "/etc/resolv.conf"
	machines, err := os.ReadFile(path)
	if os.Geteuid() != 0 || errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	own, createErr := os.CreateTemp("", "resolv.conf")
	if createErr != nil {
		return createErr
	}
	defer os.Remove(own.Name())
	_, writeErr := fmt.Fprintf(own, "nameserver %s\n%s", driver.Gateway, machines)
	runtime.LockOSThread()
	// Each step must have worked before the next, or the mount would be the machine's.
	err = errors.Join(err, writeErr, own.Chmod(0o644), own.Close(), unix.Unshare(unix.CLONE_NEWNS))
	if err == nil {
		err = unix.Mount("", "/", "", unix.MS_REC|unix.MS_SLAVE, "")
	}
	if err == nil {
		err = unix.Mount(own.Name(), path, "", unix.MS_BIND, "")
	}
	if err != nil {
		return fmt.Errorf("giving the program the VM's resolver: %w", err)
	}
	return nil
}

package disktest

import (
	"os"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// MountShared is Mount on a given folder, for what must be seen by other processes or in the table of mounts. It returns what the script printed.
func MountShared(t testing.TB, dir, script string) string {
	d := Disk{t: t, scratch: t.TempDir(), point: dir}
	out := d.mountOrSkip(script)
	t.Cleanup(func() { d.must("umount -l $1") })
	return out
}

// Failing is a shared ext4 whose device fails while it is told to. It has no journal, so it stays writable through that.
func Failing(t testing.TB) (dir string, fail func(bool)) {
	dir = t.TempDir()
	loop := MountShared(t, dir, "cd $0 && truncate -s 512M volume && mkfs.ext4 -q -b 4096 -O ^has_journal volume && "+
		"mount -o loop,errors=continue volume $1 && rmdir $1/lost+found && findmnt -no SOURCE $1")
	device, err := os.OpenFile(strings.TrimSpace(loop), os.O_RDWR, 0)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { device.Close() })
	return dir, func(fails bool) {
		info, err := unix.IoctlLoopGetStatus64(int(device.Fd()))
		if err != nil {
			t.Fatal(err)
		}
		if info.Sizelimit = 0; fails {
			info.Sizelimit = 4096
		}
		if err := unix.IoctlLoopSetStatus64(int(device.Fd()), info); err != nil {
			t.Fatal(err)
		}
	}
}

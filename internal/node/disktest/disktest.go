// Package disktest gives tests small file systems of their own. A test is skipped if it may not mount one.
package disktest

import (
	"fmt"
	"os/exec"
	"runtime"
	"testing"

	"golang.org/x/sys/unix"
)

// Mount runs a shell script that mounts something on $1, with $0 as a folder for its own use. The mount is in a namespace
// that only the calling goroutine enters, and whose thread ends with the test. Other goroutines reach it by the path that is returned.
func Mount(t testing.TB, script string) (dir string) { return mount(t, script).Dir }

// Disk is a file system that a test has mounted.
type Disk struct {
	Dir            string
	t              testing.TB
	scratch, point string
}

func mount(t testing.TB, script string) Disk {
	runtime.LockOSThread()
	if err := unix.Unshare(unix.CLONE_NEWNS); err != nil {
		t.Skip("this test needs a mount namespace: ", err)
	}
	d := Disk{t: t, scratch: t.TempDir(), point: t.TempDir()}
	d.Dir = fmt.Sprintf("/proc/self/task/%d/root%s", unix.Gettid(), d.point)
	d.must("mount --make-rprivate / && mount -t tmpfs tmpfs $0")
	t.Cleanup(func() { d.must("umount -lq $1; umount -l $0") })
	d.mountOrSkip(script)
	return d
}

func (d Disk) mountOrSkip(script string) string {
	out, err := d.run(script)
	if err != nil {
		d.t.Skipf("this test cannot mount its file system: %s", out)
	}
	return string(out)
}

func (d Disk) run(script string) ([]byte, error) {
	return exec.Command("sh", "-c", script, d.scratch, d.point).CombinedOutput() //nolint:noctx // It also runs once the test's context has ended.
}

func (d Disk) must(script string) {
	if out, err := d.run(script); err != nil {
		d.t.Fatalf("%s: %v: %s", script, err, out)
	}
}

// Thin is ext4 on a thin volume, whose free blocks take no room in its pool.
func Thin(t testing.TB) Disk {
	return mount(t, "cd $0 && mkfs.ext4 -q -b 4096 volume 128M && fallocate -l 128M volume && mount -o loop,noinit_itable volume $1 && fstrim $1")
}

// WhilePoolIsFull calls a function, during which writes to new blocks succeed and their write-back fails.
func (d Disk) WhilePoolIsFull(do func()) {
	d.must("sync -f $1 && mount -o remount,size=$(du -sB1 $0 | cut -f1) $0")
	defer d.must("mount -o remount,size=1G $0")
	do()
}

// Reboot mounts the file system afresh, so that it has only what reached the volume.
func (d Disk) Reboot() { d.must("umount $1 && mount -o loop,noinit_itable $0/volume $1") }

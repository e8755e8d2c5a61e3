package qemu

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

const rewritesOneBlock = "while sleep 0.2; do dd if=/dev/urandom of=/disk/data bs=4096 count=1 conv=notrunc,fsync 2>/dev/null && echo written; done"

// failingVolume is a file system on a loop device of its own. It has no journal, so it stays writable through a failure.
func failingVolume(t *testing.T) (dir string, fail func(bool)) {
	dir = t.TempDir()
	const script = "truncate -s 512M $0 && mkfs.ext4 -q -b 4096 -O ^has_journal $0 && mount -o loop,errors=continue $0 $1 && rmdir $1/lost+found && findmnt -no SOURCE $1"
	out, err := exec.CommandContext(t.Context(), "sh", "-c", script, filepath.Join(t.TempDir(), "image"), dir).CombinedOutput()
	if err != nil {
		t.Skipf("this test needs ext4 and a loop device: %s", out)
	}
	t.Cleanup(func() { must(t, unix.Unmount(dir, unix.MNT_DETACH)) })
	device, err := os.OpenFile(strings.TrimSpace(string(out)), os.O_RDWR, 0)
	must(t, err)
	t.Cleanup(func() { must(t, device.Close()) })
	return dir, func(fails bool) {
		info, err := unix.IoctlLoopGetStatus64(int(device.Fd()))
		must(t, err)
		if info.Sizelimit = 0; fails {
			info.Sizelimit = 4096
		}
		must(t, unix.IoctlLoopSetStatus64(int(device.Fd()), info))
	}
}

// The guest rewrites one block that its host has in memory, so it is the write-back that fails.
func TestKnownAGuestStaysPausedAfterOneFailedSync(t *testing.T) {
	image := needGuest(t)
	dir, fail := failingVolume(t)
	h := hostIn(t, dir)
	spec := specOf(0x7e5, image, rewritesOneBlock)
	must(t, h.Start(t.Context(), spec))
	writes := func() int { return strings.Count(h.awaitConsole(spec.ID, "written"), "written") }
	eventually(t, func() (bool, any) { return writes() > 2, h.List() })
	volume, err := os.Open(dir)
	must(t, err)
	defer volume.Close()
	must(t, unix.Syncfs(int(volume.Fd()))) // It must come first: on a failing device it can hang.
	fail(true)
	defer fail(false)
	eventually(t, func() (bool, any) { return h.List()[0].Reason == vm.WritesFail.String(), h.List() })
	fail(false)
	before := writes()
	time.Sleep(10 * time.Second)
	known.Race(t, writes() <= before+1) // If a plain write fails before any sync does, the guest goes on.
}

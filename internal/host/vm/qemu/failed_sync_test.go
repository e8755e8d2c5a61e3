package qemu

import (
	"os"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

const rewritesOneBlock = "while sleep 0.2; do dd if=/dev/urandom of=/disk/data bs=4096 count=1 conv=notrunc,fsync 2>/dev/null && echo written; done"

// The guest rewrites one block that its host has in memory, so it is the write-back that fails.
func TestKnownAGuestStaysPausedAfterOneFailedSync(t *testing.T) {
	image := needGuest(t)
	dir, fail := disktest.Failing(t)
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

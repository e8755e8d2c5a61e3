package qemu

import (
	"os"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

const rewritesOneBlock = "while sleep 0.2; do dd if=/dev/urandom of=/disk/data bs=4096 count=1 conv=notrunc,fsync 2>/dev/null && echo written; done"

// The guest rewrites one block. A host that had that in its cache would fail the write-back, and QEMU would then fail every later flush.
func TestAGuestGoesOnOnceItsStoresDeviceIsMended(t *testing.T) {
	var switches sync.Map
	failing := func(t *testing.T) string {
		dir, fail := disktest.Failing(t)
		switches.Store(dir, fail)
		return dir
	}
	ofEachAge(t, failing, rewritesOneBlock, func(h *host, spec vm.Spec) {
		t := h.t
		found, _ := switches.Load(h.cfg.Dir)
		fail := found.(func(bool))
		defer fail(false)
		writesOn := func() {
			writes := func() int { return strings.Count(h.awaitConsole(spec.ID, "written"), "written") }
			before := writes()
			eventually(t, func() (bool, any) { return writes() > before+2 && h.List()[0].Reason == "", h.List() })
		}
		volume, err := os.Open(h.cfg.Dir)
		must(t, err)
		defer volume.Close()
		for range 3 {
			writesOn()
			_ = unix.Syncfs(int(volume.Fd())) // It must come first, since on a failing device it can hang. It reports the last round's errors.
			fail(true)
			eventually(t, func() (bool, any) { return h.List()[0].Reason == vm.WritesFail.String(), h.List() })
			fail(false)
		}
		writesOn()
	})
}

package qemu

import (
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

// bypassesCache reports whether a guest's QEMU has any file open with O_DIRECT.
func (h *host) bypassesCache(spec vm.Spec) (direct bool) {
	process, err := procfs.NewProc(h.find(spec.ID).awaitOneQEMU(h.t).pid)
	must(h.t, err)
	open, err := process.FileDescriptorsInfo()
	must(h.t, err)
	for _, file := range open {
		flags, err := strconv.ParseUint(file.Flags, 8, 32)
		must(h.t, err)
		direct = direct || flags&unix.O_DIRECT != 0
	}
	return direct
}

func TestOnBtrfsNoLayerWithChecksumsBypassesTheCache(t *testing.T) {
	image, dir := needGuest(t), t.TempDir()
	disktest.MountShared(t, dir, "cd $0 && truncate -s 512M volume && mkfs.btrfs -q volume && mount -o loop volume $1")
	h, spec, older := startOlderGuest(t, image, dir, "")
	restart := func() {
		must(t, h.CutPower(t.Context(), spec.ID))
		spec.Boot++
		must(t, h.Start(t.Context(), spec))
		h.restartAround(nil)
	}
	if restart(); !h.bypassesCache(spec) || h.followRenewals([]vm.Spec{spec}, false) != "" {
		t.Error("a new layer goes through the cache, or its guest is to be renewed")
	}

	t.Log("the layer of an earlier release has checksums")
	must(t, h.CutPower(t.Context(), spec.ID))
	layer, copied := h.find(spec.ID).path(store.LayerFile), filepath.Join(h.store.Dir(), "copy")
	content, err := os.ReadFile(layer)
	must(t, err)
	must(t, os.WriteFile(copied, content, 0o600))
	must(t, os.Rename(copied, layer))
	if restart(); h.bypassesCache(spec) {
		t.Error("a layer with checksums is open with O_DIRECT")
	}

	t.Log("release 0.6.0 has opened it with O_DIRECT")
	older.set("direct", true)
	spec.UserData = numberer
	if restart(); !h.bypassesCache(spec) {
		t.Fatal("the stand-in for that release goes through the cache")
	}
	older.set("direct", false)
	h.awaitConsole(spec.ID, "record 1.")
	if h.awaitRenewed(spec); h.bypassesCache(spec) {
		t.Error("its guest still runs that way")
	}
	h.awaitConsole(spec.ID, "record "+strconv.Itoa(strings.Count(h.awaitConsole(spec.ID, ""), "record ")+2)+".")
}

func TestAGuestWhoseQEMUTakesNoLocksKeepsItsStoreSealedAndItsLayerInUse(t *testing.T) {
	h, spec, older := startOlderGuest(t, needGuest(t), t.TempDir(), "")
	must(t, h.CutPower(t.Context(), spec.ID))
	older.set("lockless", true)
	spec.Boot++
	must(t, h.Start(t.Context(), spec))
	layer, err := os.Open(h.find(spec.ID).path(store.LayerFile))
	must(t, err)
	defer layer.Close()
	if written, err := store.HasWriter(layer); !written || err != nil {
		t.Errorf("its layer could be read as if it stood still: %v", err)
	}
	h.restartAround(func() {
		if store.Unseal(h.cfg.Dir) == nil {
			t.Error("its store was unsealed")
		}
	})
}

func TestTheTrialOfQEMUStartsTheRealCommandLineAndLeavesNothing(t *testing.T) {
	guestImage(t)
	dir, older := t.TempDir(), newOlderRelease(t)
	must(t, TryStart(t.Context(), dir))
	older.set("broken", true)
	if err := tryStart(t.Context(), dir, filepath.Join(older.dir, emulator)); err == nil || !strings.Contains(err.Error(), "broken on purpose") {
		t.Errorf("with a QEMU that does not start it gives %v", err)
	}
	if left, _ := os.ReadDir(dir); len(left) > 0 {
		t.Errorf("it left %v", left)
	}
}

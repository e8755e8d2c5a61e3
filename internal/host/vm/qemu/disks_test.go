package qemu

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
	"github.com/palisade-cloud/palisade/internal/node/disktest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// serve offers content as an image.
func serve(t *testing.T, content []byte) vm.Image {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { _, _ = w.Write(content) }))
	t.Cleanup(server.Close)
	return vm.Image{URL: server.URL + "/image", SHA256: fmt.Sprintf("%x", sha256.Sum256(content))}
}

func diskOf(spec vm.Spec) vm.DiskSpec {
	return vm.DiskSpec{ID: id.Disk(spec.Serial), Tenant: spec.Tenant, VM: spec.ID, SizeMiB: spec.DiskMiB}
}

// Start takes the reconciler's steps for a VM that has no disk yet, and then starts it.
func (h *host) Start(ctx context.Context, spec vm.Spec) error {
	disk := diskOf(spec)
	if _, err := h.store.Find(disk.ID); errors.Is(err, store.ErrAbsent) {
		if err := h.Reserve(ctx, disk, *spec.Image); err != nil {
			return err
		}
		if err := h.Make(ctx, disk, *spec.Image); err != nil {
			return err
		}
		must(h.t, h.Attach(disk))
	}
	spec.Disk = disk.ID
	return h.Driver.Start(ctx, spec)
}

// Destroy also deletes the VM's disk, as the reconciler does when the log orders that.
func (h *host) Destroy(ctx context.Context, v id.VM) error {
	if err := h.Driver.Destroy(ctx, v); err != nil {
		return err
	}
	if disk, err := h.store.Attached(v); err == nil {
		return h.Delete(disk.Disk)
	}
	return nil
}

func (h *host) disk(spec vm.Spec) *store.Disk {
	h.t.Helper()
	disk, err := h.store.Find(spec.Disk)
	must(h.t, err)
	return disk
}

func TestAGuestThatIsSetAsideKeepsItsDisk(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x61, image, "echo the first guest wrote this >/disk/note; cat /disk/note")
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "the first guest wrote this")
	must(t, h.SetAside(t.Context(), spec.ID, spec.Disk))
	h.restartAround(nil)
	ports, err := h.cfg.Network.Ports()
	if console, _ := os.ReadFile(h.disk(spec).Path(consoleFile)); !strings.Contains(string(console), "guest: shutting down") || len(h.List())+len(ports) > 0 {
		t.Fatalf("the driver lists %v, with the ports %v (%v), and the guest said:\n%s", h.List(), ports, err, console)
	}
	spec.UserData = `echo "it finds: $(cat /disk/note)"`
	must(t, h.Attach(diskOf(spec)))
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "it finds: the first guest wrote this")
}

func TestEveryCopyOfADiskFallsBehindIt(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec, copied := specOf(0x62, image, ""), filepath.Join(t.TempDir(), "copy")
	must(t, h.Start(t.Context(), spec))
	running := h.disk(spec)
	dir := filepath.Join(store.GuestsDir(disktest.Writable(t, h.cfg.Dir)), spec.ID.String())
	must(t, exec.CommandContext(t.Context(), "cp", "-a", dir, copied).Run())
	must(t, h.CutPower(t.Context(), spec.ID))
	stopped := h.disk(spec)
	must(t, h.Start(t.Context(), spec))
	if again := h.disk(spec); running.Generation >= stopped.Generation || stopped.Generation >= again.Generation {
		t.Fatalf("the generations are %d, %d and %d", running.Generation, stopped.Generation, again.Generation)
	}

	// The copy's record says that its guest runs. Clearing that away must not let it catch up.
	must(t, h.CutPower(t.Context(), spec.ID))
	h.restartAround(func() { must(t, exec.CommandContext(t.Context(), "cp", "-aT", copied, dir).Run()) })
	must(t, h.Stop(t.Context(), spec.ID))
	if got, err := h.store.Attached(spec.ID); err != nil || got.Generation != running.Generation {
		t.Errorf("a copy of generation %d has come to %+v (%v)", running.Generation, got, err)
	}
}

func TestAFileThatTheStoreDidNotMakeNeverBoots(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x63, image, "")
	must(t, h.Start(t.Context(), spec))
	must(t, h.CutPower(t.Context(), spec.ID))
	diskfiletest.Shell(t, h.disk(spec).Dir, "cp "+imagePath+" "+store.LayerFile)
	if err := h.Start(t.Context(), spec); err == nil || !strings.Contains(err.Error(), "did not make") {
		t.Errorf("its start gave %v", err)
	}
}

func TestADiskThatStandsAloneBoots(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x64, image, "")
	staged, err := h.store.Stage(diskOf(spec))
	must(t, err)
	diskfiletest.Shell(t, staged.Dir, "qemu-img convert -O qcow2 "+imagePath+" "+store.IncomingFile)
	must(t, errors.Join(h.store.Commit(spec.Disk, ""), h.Attach(diskOf(spec)), h.Start(t.Context(), spec)))
	h.awaitConsole(spec.ID, "boot 1 is up")
}

func TestADiskGrowsWhileItRunsOrAtItsNextStart(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x65, image, `while :; do echo "size $(($(cat /sys/block/vda/size) / 2048)) uuid $(cat /sys/class/dmi/id/product_uuid)"; sleep 1; done`)
	sees := func() { h.awaitConsole(spec.ID, fmt.Sprintf("size %d uuid %s", spec.DiskMiB, systemUUID(spec))) }
	spec.DiskMiB = 50
	must(t, h.Start(t.Context(), spec))
	sees()
	spec.DiskMiB = 60
	must(t, h.Grow(t.Context(), spec))
	sees()
	must(t, h.CutPower(t.Context(), spec.ID))
	spec.DiskMiB = 70
	must(t, h.Start(t.Context(), spec))
	sees()
	if disk := h.disk(spec); disk.SizeMiB != 70 || disk.Damage != "" {
		t.Errorf("the store has %+v", disk.Folder)
	}
}

func TestAFullStorePausesAGuestUntilThereIsRoom(t *testing.T) {
	image, dir := needGuest(t), smallVolume(t)
	h := hostIn(t, dir)
	spec := specOf(0x66, image, "head -c 3000000 /dev/urandom >/data; cp /data /disk/data; sync; echo 3 >/proc/sys/vm/drop_caches; cmp /data /disk/data && echo all is written")
	must(t, h.Start(t.Context(), spec))
	filler := filepath.Join(h.store.Dir(), "filler")
	if os.WriteFile(filler, make([]byte, 128<<20), 0o600) == nil {
		t.Fatal("the store is not full")
	}
	paused := vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Running, Reason: vm.NoRoom.String(), Signs: vm.NoRoom}
	h.awaitStatus(paused)
	h.restartAround(nil)
	h.awaitStatus(paused)
	if problem := h.Survey(&vm.Assignment{}).Problem; problem != "its store is full" {
		t.Errorf("the store's problem is %q", problem)
	}
	must(t, os.Remove(filler))
	h.awaitConsole(spec.ID, "all is written")
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Running})
}

func TestAQEMUThatOutgrowsItsShareIsEnded(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x67, image, "mkdir /t; mount -t tmpfs -o size=400m t /t; dd if=/dev/zero of=/t/f bs=1M count=380; echo it is full")
	spec.MemoryMB = 512
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "it is full")
	g := h.find(spec.ID)
	score, err := os.ReadFile(fmt.Sprintf("/proc/%d/oom_score_adj", h.pid(spec.ID)))
	if err != nil || string(score) != "0\n" || !g.running() {
		t.Fatalf("a guest that only uses its memory has the score %q (%v), and is %+v", score, err, h.List())
	}
	// What the guest has taken now counts as QEMU's own.
	must(t, g.step(t.Context(), func() error {
		g.note(func(r *record) { r.Size.MemoryMB = 1 })
		return g.check(t.Context())
	}))
	if r := g.record.Load(); r.Phase != vm.Crashed || !strings.Contains(r.Reason, "is allowed") {
		t.Errorf("it is %+v", h.List())
	}
}

func TestTheSeedIsMadeInItsOwnFolderWithNamesForEveryGuest(t *testing.T) {
	dir := t.TempDir()
	t.Setenv("TMPDIR", filepath.Join(dir, "missing"))
	must(t, writeSeed(filepath.Join(dir, seedFile), vm.Spec{ID: 1, UserData: "a secret"}))
	iso, err := os.ReadFile(filepath.Join(dir, seedFile))
	must(t, err)
	var joliet []byte
	for _, unit := range utf16.Encode([]rune("user-data")) {
		joliet = append(joliet, byte(unit>>8), byte(unit))
	}
	left, _ := os.ReadDir(dir)
	if !bytes.Contains(iso, joliet) || !bytes.Contains(iso, []byte("user-data")) || !bytes.Contains(iso, []byte("a secret")) || len(left) != 1 {
		t.Errorf("the seed lacks a name or its text, or its folder has more than it: %v", left)
	}
}

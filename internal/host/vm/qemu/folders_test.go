package qemu

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/fsync"
)

type noPorts struct{ driver.Network }

func (noPorts) Ports() ([]id.VM, error)                { return nil, nil }
func (noPorts) AtPort(id.VM, func(string) error) error { return nil }
func (noPorts) Unplug(id.VM) error                     { return nil }

// folderDriver can do all but run a guest.
func folderDriver(t *testing.T, dir string) *Driver {
	d := &Driver{cfg: Config{Dir: dir, Network: noPorts{}, Log: slog.New(slog.DiscardHandler)}, guests: map[id.VM]*guest{}, ctx: t.Context()}
	d.syncDir = fsync.Dir
	d.images, _ = openImageCache(d.ctx, filepath.Join(dir, "images"))
	must(t, d.adoptAll())
	d.watches.Wait()
	return d
}

func put(t *testing.T, dir string, v id.VM, file, text string) string {
	path := filepath.Join(GuestsDir(dir), v.String(), file)
	must(t, os.MkdirAll(filepath.Dir(path), 0o700))
	must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func holds(t *testing.T, path, want string) {
	t.Helper()
	if got, err := os.ReadFile(path); string(got) != want {
		t.Fatalf("%s holds %q (%v), want %q", path, got, err, want)
	}
}

func TestADiskIsOnlyEverItsOwnVMs(t *testing.T) {
	dir, ctx := t.TempDir(), t.Context()
	owner := vm.Spec{ID: 1, Tenant: 0xabc, Serial: 1<<63 | 1, HasDisk: true}
	other := vm.Spec{ID: 1, Tenant: 0xabc, Serial: 2}
	disk := put(t, dir, 1, diskFile, "data") // as 0.3.0 left it
	must(t, folderDriver(t, dir).Claim(ctx, owner))

	d := folderDriver(t, dir)
	if err := d.Claim(ctx, other); err == nil || d.List()[0].Disk != owner.Disk() {
		t.Fatalf("another VM's claim gave %v, and left %+v", err, d.List())
	}
	must(t, d.SetAside(ctx, 1))
	must(t, d.Claim(ctx, other))
	if !missing(disk) {
		t.Fatal("another VM has the disk")
	}
	must(t, d.Destroy(ctx, 1))
	must(t, d.Discard(vm.Stored{VM: 1, Disk: other.Disk()}))
	must(t, d.Claim(ctx, owner))
	holds(t, disk, "data")

	must(t, d.SetAside(ctx, 1))
	kept, err := d.Kept()
	if want := []vm.Stored{{VM: 1, Disk: owner.Disk()}}; err != nil || !slices.Equal(kept, want) {
		t.Fatalf("kept %v (%v), want %v", kept, err, want)
	}
	must(t, d.Discard(kept[0]))
	if left, _ := os.ReadDir(d.keptDir()); len(left) > 0 {
		t.Errorf("left behind: %v", left)
	}
}

func TestAGuestWhoseDiskIsMissingGetsNoBlankOne(t *testing.T) {
	image, _ := serve(t, make([]byte, 4096))
	for _, lost := range []string{".", "guests/vm-0000000001", "guests/vm-0000000001/" + diskFile} {
		dir, away := filepath.Join(t.TempDir(), "qemu"), filepath.Join(t.TempDir(), "away")
		spec := vm.Spec{ID: 1, Tenant: 1, Serial: 1, HasDisk: true, Image: &image}
		disk := put(t, dir, 1, diskFile, "data")
		put(t, dir, 1, consoleFile, "")
		put(t, dir, 1, recordFile, `{"format":1,"phase":2}`)
		must(t, folderDriver(t, dir).Claim(t.Context(), spec))

		lost = filepath.Join(dir, lost)
		must(t, os.Rename(lost, away))
		d := folderDriver(t, dir)
		if err := d.Start(t.Context(), spec); !errors.Is(err, errDiskMissing) || !missing(disk) {
			t.Fatalf("without %s, a start gave %v", lost, err)
		}
		must(t, errors.Join(os.RemoveAll(lost), os.Rename(away, lost)))
		must(t, d.Claim(t.Context(), spec))
		holds(t, disk, "data")
	}
}

func TestAFolderThatComesLateIsListed(t *testing.T) {
	dir, volume := filepath.Join(t.TempDir(), "qemu"), t.TempDir()
	spec := vm.Spec{ID: 1, Tenant: 1, Serial: 1}
	put(t, volume, 1, diskFile, "data")
	must(t, folderDriver(t, volume).Claim(t.Context(), spec))
	d := folderDriver(t, dir)
	must(t, d.Rescan())
	must(t, errors.Join(os.RemoveAll(dir), os.Rename(volume, dir), d.Rescan()))
	if want := []vm.Status{{ID: 1, Phase: vm.Stopped, Disk: spec.Disk()}}; !slices.Equal(d.List(), want) {
		t.Fatalf("listed %+v", d.List())
	}
	must(t, errors.Join(d.Destroy(t.Context(), 1), d.Rescan()))
	if left, _ := os.ReadDir(GuestsDir(dir)); len(left)+len(d.List()) > 0 {
		t.Errorf("left behind: %v, %v", left, d.List())
	}
}

func TestOneGuestsRecordStopsNoAgent(t *testing.T) {
	dir := t.TempDir()
	put(t, dir, 1, recordFile, "{")
	put(t, dir, 2, recordFile, `{"format":99}`)
	put(t, dir, 3, recordFile+"/unreadable", "")
	put(t, dir, 4, recordFile, `{"format":1,"boot":2,"phase":4,"reason":"an old crash","pid":9}`) // 0.3.0's, in the midst of a start
	put(t, dir, 5, recordFile, `{"format":1,"boot":2,"phase":4,"reason":"a crash"}`)
	got := map[id.VM]vm.Phase{}
	for _, s := range folderDriver(t, dir).List() {
		got[s.ID] = s.Phase
	}
	for v, want := range map[id.VM]vm.Phase{1: vm.Stopped, 2: vm.Stopped, 3: vm.Stopped, 4: vm.Failed, 5: vm.Crashed} {
		if got[v] != want {
			t.Errorf("%s has the phase %d, want %d", v, got[v], want)
		}
	}
}

func TestADisksBaseIsSyncedAndComesBack(t *testing.T) {
	image, _ := serve(t, []byte("image"))
	dir := t.TempDir()
	put(t, dir, 1, diskFile, "data")
	d := folderDriver(t, dir)
	g, synced := d.find(1), false
	d.syncDir = func(path string) error {
		synced = synced || path == g.dir && !missing(g.path(baseFile))
		return nil
	}
	must(t, g.prepareDisk(t.Context(), image))
	holds(t, g.path(baseFile), "image")
	holds(t, g.path(diskFile), "data")
	if !synced {
		t.Error("a power cut could lose the base")
	}
}

func TestObeyedOrdersOutlastTheAgent(t *testing.T) {
	dir := t.TempDir()
	for _, want := range [][]vm.Discard{{{Stored: vm.Stored{VM: 1, Disk: vm.Disk{Tenant: 2, Serial: 1<<63 | 1}}, LastBoot: 3}}, nil} {
		must(t, folderDriver(t, dir).SaveObeyed(want))
		if got, err := folderDriver(t, dir).Obeyed(); err != nil || !slices.Equal(got, want) {
			t.Errorf("got %v (%v), want %v", got, err, want)
		}
	}
}

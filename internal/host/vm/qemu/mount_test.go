package qemu

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestNoDiskIsMadeBeneathAMount(t *testing.T) {
	guestImage(t) // for the right to mount
	for _, mountedLate := range []bool{false, true} {
		dir, volume := filepath.Join(t.TempDir(), "qemu"), t.TempDir()
		must(t, os.Mkdir(dir, 0o700))
		mount := func(from string) { must(t, syscall.Mount(from, dir, "", syscall.MS_BIND, "")) }
		unmount := func() error { return syscall.Unmount(dir, syscall.MNT_DETACH) }
		t.Cleanup(func() { _ = unmount() })
		if mountedLate {
			d := folderDriver(t, dir)
			mount(volume)
			must(t, d.Rescan())
		} else {
			mount(volume)
			folderDriver(t, dir)
		}
		must(t, unmount())

		d, spec := folderDriver(t, dir), vm.Spec{ID: 1, Tenant: 1, Serial: 1}
		if err := d.Rescan(); !errors.Is(err, errNotMounted) { // or an order to delete a disk would count as carried out
			t.Errorf("with no mount, a scan gave %v", err)
		}
		for _, spec := range []vm.Spec{spec, {ID: 2}, {ID: 3, Tenant: 1, Serial: 3, HasDisk: true}} { // the second is from a controller of 0.3.0
			if err := d.Claim(t.Context(), spec); !errors.Is(err, errNotMounted) || !missing(GuestsDir(dir)) || len(d.List()) > 0 {
				t.Fatalf("with no mount, a claim gave %v, and left %+v", err, d.List())
			}
		}
		for _, from := range []string{volume, t.TempDir()} { // the second replaces one that is lost
			mount(from)
			must(t, errors.Join(d.Claim(t.Context(), spec), unmount()))
			if missing(GuestsDir(from)) {
				t.Error("the folder is not on the volume")
			}
		}
		must(t, os.Remove(dir+".mounted"))
		must(t, d.Claim(t.Context(), spec))
	}
}

func TestNoDiskBootsBeneathAMount(t *testing.T) {
	dir, spec := filepath.Join(t.TempDir(), "qemu"), vm.Spec{ID: 1, Tenant: 1, Serial: 1, HasDisk: true}
	put(t, dir, 1, diskFile, "an old copy")
	d := folderDriver(t, dir)
	must(t, errors.Join(d.Claim(t.Context(), spec), os.WriteFile(d.mountNote(), nil, 0o600)))
	if err := d.Claim(t.Context(), spec); !errors.Is(err, errNotMounted) {
		t.Fatalf("with no mount, a claim gave %v", err)
	}
	must(t, os.Remove(d.mountNote()))
	must(t, d.Claim(t.Context(), spec))
}

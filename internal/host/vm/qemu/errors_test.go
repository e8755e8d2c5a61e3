package qemu

import (
	"errors"
	"os"
	"strings"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/store"
)

func TestAFailedStartDoesNotSayWhereTheStoreIs(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x6f1, image, "")
	must(t, h.Start(t.Context(), spec))
	must(t, h.CutPower(t.Context(), spec.ID))
	base := h.disk(spec).Path(store.BaseFile)
	must(t, errors.Join(os.Remove(base), os.Symlink(store.BaseFile, base)))
	if err := h.Driver.Start(t.Context(), spec); !errors.Is(err, syscall.ELOOP) || strings.Contains(err.Error(), h.store.Dir()) {
		t.Errorf("the start gave %v", err)
	}
}

func TestAReasonDoesNotSayWhereTheAgentsFolderIs(t *testing.T) {
	d := &Driver{cfg: Config{Dir: "/srv/host-1/qemu"}, store: store.Open("/srv/host-1/qemu")}
	for path, want := range map[string]string{"/qemu/guests/vm-1": "guests/vm-1", "/qemu-pulses/d-1": "qemu-pulses/d-1", "/qemu": "qemu", "": "."} {
		err := d.forTenant(&os.PathError{Op: "open", Path: "/srv/host-1" + path, Err: syscall.EROFS})
		if err.Error() != "open "+want+": read-only file system" {
			t.Errorf("for %q, a tenant reads %q", path, err)
		}
	}
}

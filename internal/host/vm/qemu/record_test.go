package qemu

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
)

func TestAGuestWhoseRecordCannotBeReadKeepsItsPower(t *testing.T) {
	image, h := needGuest(t), newHost(t)
	spec := specOf(0x6d, image, "")
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "boot 1 is up")
	dir, pid := h.disk(spec).Dir, h.pid(spec.ID)
	spoil := func() {
		h.restartAround(func() { diskfiletest.Shell(t, dir, "mv guest.json sound; ln -s . guest.json") })
		g := h.find(spec.ID)
		must(t, g.step(t.Context(), func() error { return g.check(t.Context()) }))
		if !g.alive() || h.Survey(&vm.Assignment{}).Problem == "" {
			t.Fatalf("the guest is ended, or nothing says what is wrong: %+v", h.List())
		}
	}
	spoil()
	diskfiletest.Shell(t, dir, "mv -T sound guest.json")
	h.awaitStatus(vm.Status{ID: spec.ID, Boot: 1, Phase: vm.Running})
	if h.pid(spec.ID) != pid {
		t.Error("it has another QEMU")
	}
	spoil()
	must(t, h.Stop(t.Context(), spec.ID))
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "boot 2 is up")
}

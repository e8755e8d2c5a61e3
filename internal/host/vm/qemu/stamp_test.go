package qemu

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestADiskBootsOnlyOnTheImageThatItWasMadeOn(t *testing.T) {
	needTools(t)
	otherImage := strings.ToUpper(rawImage)
	own, _ := serve(t, []byte(rawImage))
	other, _ := serve(t, []byte(otherImage))
	ready := func(g *guest, image vm.Image) error {
		must(t, os.MkdirAll(g.dir, 0o700))
		return g.wholeDisk(t.Context(), image)
	}
	guestOn := func(image vm.Image) *guest {
		dir := t.TempDir()
		put(t, dir, 1, recordFile, "{}")
		g := folderDriver(t, dir).find(1)
		must(t, ready(g, image))
		return g
	}
	kept, g := guestOn(other), guestOn(own)
	must(t, exec.CommandContext(t.Context(), diskTool, "amend", "-o", "lazy_refcounts=on", kept.path(diskFile)).Run()) // which rewrites the header
	must(t, exec.CommandContext(t.Context(), "cp", kept.path(baseFile), kept.path(diskFile), g.dir).Run())
	for _, base := range []string{"through the link", "absent"} {
		if err := ready(g, own); !errors.Is(err, errOtherImage) {
			t.Fatalf("with its base %s, it gave %v", base, err)
		}
	}
	must(t, os.WriteFile(g.path(baseFile), []byte(rawImage), 0o600))
	if err := ready(g, own); !errors.Is(err, errOtherImage) {
		t.Fatalf("on a copy of the wrong image, it gave %v", err)
	}
	must(t, os.WriteFile(g.path(baseFile), []byte(otherImage), 0o600))
	must(t, g.driver.images.tend())
	must(t, ready(g, own))
	holds(t, g.base(), otherImage)
}

package qemu

import (
	"errors"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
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

// oldGuest has a folder as 0.3.0 left it: a disk with no stamp, and a link to the original.
func oldGuest(t *testing.T, dir string, v id.VM, content string) (*guest, vm.Image) {
	image, _ := serve(t, []byte(content))
	put(t, dir, v, recordFile, "{}")
	g := folderDriver(t, dir).find(v)
	original := g.driver.images.original(image.SHA256)
	must(t, errors.Join(os.WriteFile(original, []byte(content), 0o600), os.Link(original, g.path(baseFile))))
	must(t, exec.CommandContext(t.Context(), diskTool, "create", "-f", "qcow2", g.path(diskFile), strconv.Itoa(len(content))).Run())
	return g, image
}

func TestADiskOfRelease030BootsOnNoLinkThatWasMadeForAnother(t *testing.T) {
	needTools(t)
	otherImage := strings.ToUpper(rawImage)
	for _, upgraded := range []bool{false, true} {
		kept, _ := oldGuest(t, t.TempDir(), 1, otherImage)
		g, own := oldGuest(t, t.TempDir(), 1, rawImage)
		if must(t, g.driver.images.tend()); upgraded {
			must(t, kept.driver.images.tend())
		}
		must(t, g.wholeDisk(t.Context(), own))
		must(t, exec.CommandContext(t.Context(), "cp", kept.path(baseFile), kept.path(diskFile), g.dir).Run())
		for range 2 {
			if err := g.wholeDisk(t.Context(), own); !errors.Is(err, errOthersLink) {
				t.Fatalf("with its base written through the link, it gave %v", err)
			}
			must(t, g.driver.images.tend())
		}
		must(t, os.Remove(g.path(baseFile)))
		// With no note the VM's image is the only guess, which must not last.
		if err := g.wholeDisk(t.Context(), own); errors.Is(err, errOtherImage) != upgraded {
			t.Fatalf("with no base, it gave %v", err)
		}
		must(t, exec.CommandContext(t.Context(), "cp", "--remove-destination", kept.path(baseFile), g.dir).Run())
		must(t, g.wholeDisk(t.Context(), own))
		holds(t, g.base(), otherImage)
	}
}

func TestADiskOfRelease030CanBeLinkedIntoAnotherFolder(t *testing.T) {
	needTools(t)
	dir, otherImage := t.TempDir(), strings.ToUpper(rawImage)
	kept, _ := oldGuest(t, dir, 1, otherImage)
	g, own := oldGuest(t, dir, 2, rawImage)
	must(t, g.driver.images.tend())
	must(t, exec.CommandContext(t.Context(), "ln", "-f", kept.path(baseFile), kept.path(diskFile), g.dir).Run())
	must(t, g.wholeDisk(t.Context(), own))
	holds(t, g.base(), otherImage)
	must(t, exec.CommandContext(t.Context(), diskTool, "check", g.path(diskFile)).Run())
}

func TestANoteSparesTheNameOfABackingFile(t *testing.T) {
	needTools(t)
	g, _ := oldGuest(t, t.TempDir(), 1, rawImage)
	must(t, exec.CommandContext(t.Context(), diskTool, "rebase", "-u", "-b", baseFile, "-F", "raw", g.path(diskFile)).Run())
	was, err := os.ReadFile(g.path(diskFile))
	must(t, errors.Join(err, g.driver.images.tend()))
	holds(t, g.path(diskFile), string(was))
}

func TestAGuestRunsOnAsItsDiskGetsANote(t *testing.T) {
	content, h := guestImage(t), newHost(t)
	image, _ := serve(t, content)
	format, err := inspectImage(imagePath)
	must(t, err)
	spec := specOf(0x7a, image, "")
	put(t, h.cfg.Dir, spec.ID, baseFile, string(content))
	g := h.guest(spec.ID)
	must(t, exec.CommandContext(t.Context(), diskTool, "create", "-f", "qcow2", g.path(diskFile), strconv.FormatUint(format.size, 10)).Run())
	must(t, h.Start(t.Context(), spec))
	must(t, h.images.link(t.Context(), image, g.path(baseFile)))
	h.awaitConsole(spec.ID, "boot 1 is up")
	must(t, h.Stop(t.Context(), spec.ID))
	must(t, h.Start(t.Context(), spec))
	h.awaitConsole(spec.ID, "boot 2 is up")
}

func TestKnownACopyFromBeforeTheUpgradeWithNoBaseGetsTheVMsImage(t *testing.T) {
	needTools(t)
	kept, _ := oldGuest(t, t.TempDir(), 1, strings.ToUpper(rawImage))
	g, own := oldGuest(t, t.TempDir(), 1, rawImage)
	must(t, errors.Join(g.driver.images.tend(), os.Remove(g.path(baseFile))))
	must(t, exec.CommandContext(t.Context(), "cp", kept.path(diskFile), g.dir).Run())
	known.Issue(t, g.wholeDisk(t.Context(), own) == nil)
}

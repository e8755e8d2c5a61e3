package qemu

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

var rawImage = strings.Repeat("disk", 1024)

func TestACopyIntoOneFolderReachesNoOtherGuest(t *testing.T) {
	image, requests := serve(t, []byte(rawImage))
	dir := t.TempDir()
	for v := range id.VM(3) {
		put(t, dir, v+1, diskFile, "data")
	}
	d := folderDriver(t, dir)
	must(t, d.find(1).prepareDisk(t.Context(), image))
	must(t, d.find(2).prepareDisk(t.Context(), image))

	put(t, dir, 1, baseFile, "broken off") // in place, as cp does
	holds(t, d.find(2).base(), rawImage)
	copying, err := os.OpenFile(d.find(1).path(baseFile), os.O_WRONLY, 0)
	must(t, err)
	must(t, errors.Join(d.find(2).checkAtRest(t.Context()), copying.Close()))
	must(t, d.images.tend())
	holds(t, d.find(2).path(baseFile), rawImage)

	put(t, dir, 1, baseFile, "broken off")
	must(t, d.find(3).prepareDisk(t.Context(), image))
	holds(t, d.find(3).path(baseFile), rawImage)
	if requests.Load() != 1 {
		t.Errorf("the image was fetched %d times", requests.Load())
	}
}

func TestFoldersOfRelease030LoseTheirLinkToWhatGuestsRead(t *testing.T) {
	image, _ := serve(t, []byte(rawImage))
	dir := t.TempDir()
	d := folderDriver(t, dir)
	running := d.images.original(image.SHA256) // a QEMU has it open
	must(t, os.WriteFile(running, []byte(rawImage), 0o600))
	bases := []string{filepath.Join(GuestsDir(dir), "a", baseFile), filepath.Join(d.keptDir(), "b", baseFile)}
	for _, base := range bases {
		must(t, os.MkdirAll(filepath.Dir(base), 0o700))
		must(t, os.Link(running, base))
	}
	must(t, d.images.tend())
	for _, base := range bases {
		holds(t, base, rawImage)
	}
	for _, base := range bases {
		must(t, os.WriteFile(base, nil, 0o600))
		holds(t, running, rawImage)
	}
}

func TestFoldersThatComeBackLinkedToEachOtherAreParted(t *testing.T) {
	image, requests := serve(t, []byte(rawImage))
	dir := t.TempDir()
	put(t, dir, 1, diskFile, "data")
	put(t, dir, 2, diskFile, "data")
	d := folderDriver(t, dir)
	must(t, os.Link(put(t, dir, 1, baseFile, rawImage), d.find(2).path(baseFile)))
	for range 2 {
		must(t, d.find(2).prepareDisk(t.Context(), image))
		read := d.find(2).base()
		put(t, dir, 1, baseFile, "broken off")
		holds(t, read, rawImage)
		must(t, d.images.tend())
		must(t, os.Remove(read)) // an operator frees some room
	}
	if requests.Load() != 0 {
		t.Error("the image was fetched")
	}
}

func TestADamagedImageIsFetchedAgain(t *testing.T) {
	image, _ := serve(t, []byte(rawImage))
	dir := t.TempDir()
	put(t, dir, 1, diskFile, "data")
	d := folderDriver(t, dir)
	must(t, os.WriteFile(d.images.original(image.SHA256), []byte("broken off"), 0o600))
	must(t, d.find(1).prepareDisk(t.Context(), image))
	holds(t, d.find(1).base(), rawImage)
}

func TestASpareNeverFillsTheDisk(t *testing.T) {
	needGuest(t)
	dir := t.TempDir()
	must(t, syscall.Mount("tmpfs", dir, "tmpfs", 0, "size=10m"))
	t.Cleanup(func() { must(t, syscall.Unmount(dir, syscall.MNT_DETACH)) })
	image, _ := serve(t, make([]byte, 6<<20))
	put(t, dir, 1, diskFile, "data")
	if err := folderDriver(t, dir).find(1).prepareDisk(t.Context(), image); !errors.Is(err, errNoRoom) {
		t.Errorf("it gave %v", err)
	}
}

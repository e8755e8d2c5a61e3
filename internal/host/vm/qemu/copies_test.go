package qemu

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAFolderIsNotUsedUntilItsCopyIsWhole(t *testing.T) {
	const label = "owner-t-000001-0000000000000001"
	image, _ := serve(t, []byte(rawImage))
	spec := vm.Spec{ID: 1, Tenant: 1, Serial: 1, HasDisk: true, Image: &image}
	disk := smallDisk(t)

	type files = map[string]string
	whole := files{label: "", recordFile: "{}", diskFile: disk, baseFile: rawImage}
	for name, test := range map[string]struct {
		arrived files
		open    string
		want    error
	}{
		"the label first":                {files{label: ""}, "", errDiskMissing},
		"the disk first, and broken off": {files{diskFile: disk[:3]}, "", errCutShort},
		"the disk last, and broken off":  {files{label: "", recordFile: "{}", baseFile: rawImage, diskFile: disk[:len(disk)-1]}, "", errCutShort},
		"the base last, and broken off":  {files{label: "", recordFile: "{}", diskFile: disk, baseFile: rawImage[:2048]}, "", errCutShort},
		"the base last, and empty":       {files{label: "", recordFile: "{}", diskFile: disk, baseFile: ""}, "", errCutShort},
		"the disk under way":             {whole, diskFile, errBeingCopied},
		"the base under way":             {whole, baseFile, errBeingCopied},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			dir := t.TempDir()
			d := folderDriver(t, dir)
			if err := d.Claim(t.Context(), spec); !errors.Is(err, errDiskMissing) {
				t.Fatalf("with no folder, a claim gave %v", err)
			}
			for file, text := range test.arrived {
				put(t, dir, 1, file, text)
			}
			var writer *os.File
			if test.open != "" {
				var err error
				writer, err = os.OpenFile(filepath.Join(GuestsDir(dir), spec.ID.String(), test.open), os.O_WRONLY, 0)
				must(t, err)
			}
			for agent, d := range []*Driver{d, folderDriver(t, dir)} {
				if err := d.Start(t.Context(), spec); !errors.Is(err, test.want) {
					t.Errorf("agent %d's start gave %v, want %v", agent+1, err, test.want)
				}
			}
			if _, arrived := test.arrived[baseFile]; !arrived && !missing(filepath.Join(GuestsDir(dir), spec.ID.String(), baseFile)) {
				t.Error("half a folder was given a base")
			}
			writer.Close()
			for file, text := range whole {
				put(t, dir, 1, file, text)
			}
			must(t, d.Claim(t.Context(), spec))
			must(t, d.find(1).wholeDisk(t.Context(), image))
		})
	}
}

func TestABaseMayBeAnotherImageOrSmallerThanItsDisk(t *testing.T) {
	small := rawImage[:2048]
	image, _ := serve(t, []byte(small))
	for _, base := range []string{small, rawImage, smallDisk(t)} {
		dir := t.TempDir()
		put(t, dir, 1, diskFile, smallDisk(t))
		put(t, dir, 1, baseFile, base)
		must(t, folderDriver(t, dir).find(1).wholeDisk(t.Context(), image))
	}
}

func TestADiskThatNeverCameBackHoldsUpNoNewOne(t *testing.T) {
	d := folderDriver(t, t.TempDir())
	if err := d.Claim(t.Context(), vm.Spec{ID: 1, Tenant: 1, Serial: 1, HasDisk: true}); !errors.Is(err, errDiskMissing) {
		t.Fatalf("with no folder, a claim gave %v", err)
	}
	must(t, d.Claim(t.Context(), vm.Spec{ID: 1, Tenant: 1, Serial: 3}))
}

func TestOnlyAnUnusedFolderGetsABlankDisk(t *testing.T) {
	dir, spec := t.TempDir(), vm.Spec{ID: 1, Tenant: 1, Serial: 1}
	must(t, folderDriver(t, dir).Claim(t.Context(), spec))
	spec.HasDisk = true
	d := folderDriver(t, dir)
	must(t, d.Claim(t.Context(), spec))
	must(t, d.find(1).markUsed())
	if err := d.Claim(t.Context(), spec); !errors.Is(err, errDiskMissing) {
		t.Errorf("once it was used, a claim gave %v", err)
	}
}

func TestAnUnusedFolderGetsNoBlankDiskAfterARestore(t *testing.T) {
	for _, kept := range []bool{false, true} {
		d, spec := folderDriver(t, t.TempDir()), vm.Spec{ID: 1, Tenant: 1, Serial: 1}
		if must(t, d.Claim(t.Context(), spec)); kept {
			must(t, d.SetAside(t.Context(), spec.ID))
		}
		for _, restored := range []bool{false, true} { // a start ends Restored, perhaps before the host has seen it
			spec.HasDisk, spec.DiskRestored, spec.Restored = true, true, restored
			if err := d.Claim(t.Context(), spec); !errors.Is(err, errDiskMissing) {
				t.Errorf("kept %v, restored %v: a claim gave %v", kept, restored, err)
			}
		}
	}
}

func TestNoGuestBootsOnACachedImageThatIsCutShort(t *testing.T) {
	needTools(t)
	image, _ := serve(t, []byte(rawImage))
	dir := t.TempDir()
	put(t, dir, 1, recordFile, "{}")
	g := folderDriver(t, dir).find(1)
	must(t, g.wholeDisk(t.Context(), image))
	must(t, os.Truncate(g.driver.images.original(image.SHA256), int64(len(rawImage)/2)))
	must(t, g.wholeDisk(t.Context(), image))
	holds(t, g.base(), rawImage)
}

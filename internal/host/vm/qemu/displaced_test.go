package qemu

import (
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/diskfile/diskfiletest"
)

func TestAGuestOfAnEarlierReleaseWhoseFileWasReplacedIsFound(t *testing.T) {
	for script, want := range map[string][]id.VM{"true": nil, "cp $D/disk.qcow2 copy; mv copy $D/disk.qcow2": {1}, "rm $D/disk.qcow2": {1}, "rm -r $D": {1}} {
		place := t.TempDir()
		dir := filepath.Join(store.GuestsDir(place), id.VM(1).String())
		must(t, os.MkdirAll(dir, 0o700))
		qemu := exec.CommandContext(t.Context(), "sleep", "infinity")
		qemu.ExtraFiles = make([]*os.File, aliveFD-2)
		for fd, name := range map[int]string{diskFD: store.LayerFile, aliveFD: aliveFile} {
			file, err := os.Create(filepath.Join(dir, name))
			must(t, err)
			defer file.Close()
			qemu.ExtraFiles[fd-3] = file
		}
		must(t, qemu.Start())
		diskfiletest.Shell(t, place, "D=guests/vm-0000000001; "+script)
		if got := Displaced(place); !slices.Equal(got, want) || Displaced(t.TempDir()) != nil {
			t.Errorf("after %q, the displaced guests are %v", script, got)
		}
		must(t, qemu.Process.Kill())
		_ = qemu.Wait() // It was killed.
	}
}

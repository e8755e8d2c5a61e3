package daemon

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/vm/qemu"
)

func TestAHostKeepsItsKindWhileItHasVMs(t *testing.T) {
	dir := t.TempDir()
	for held, parent := range map[string]string{"netns": namespacesDir(dir), "qemu": qemu.GuestsDir(qemuDir(dir))} {
		folder := filepath.Join(parent, id.VM(7).String())
		if err := os.MkdirAll(folder, 0o700); err != nil {
			t.Fatal(err)
		}
		for _, kind := range []string{"process", "netns", "qemu"} {
			err := checkKind(dir, kind)
			if kind == held && err != nil || kind != held && (err == nil || !strings.Contains(err.Error(), "--vms "+held)) {
				t.Errorf("--vms %s on a host with a %s VM: %v", kind, held, err)
			}
		}
		// The next kind finds the host drained.
		if err := os.Remove(folder); err != nil {
			t.Fatal(err)
		}
	}
}

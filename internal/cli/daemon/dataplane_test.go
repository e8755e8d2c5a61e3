package daemon

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/store"
)

func TestAHostKeepsItsKindWhileItHasVMs(t *testing.T) {
	for _, held := range [][]string{nil, {"netns"}, {"qemu"}, {"netns", "qemu"}} {
		dir := t.TempDir()
		for kind, folder := range map[string]string{"netns": namespacesDir(dir), "qemu": store.GuestsDir(qemuDir(dir))} {
			if slices.Contains(held, kind) {
				folder = filepath.Join(folder, id.VM(7).String())
			}
			if err := os.MkdirAll(folder, 0o700); err != nil {
				t.Fatal(err)
			}
		}
		for _, kind := range []string{"process", "netns", "qemu"} {
			err, allowed := checkKind(dir, kind), held == nil || slices.Contains(held, kind)
			if allowed != (err == nil) || !allowed && !strings.Contains(err.Error(), "--vms "+held[0]) {
				t.Errorf("--vms %s on a host with VMs of %v: %v", kind, held, err)
			}
		}
	}
}

package qemu

import (
	"os"
	"path/filepath"
	"strings"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
)

// What lasts only as long as a QEMU, or as the host's boot, lies in /run. So a host's shutdown reaches its guests
// even if their store hangs or is hidden. Each guest has a folder there, with these files and a copy of its recordFile.
const (
	monitorFile = "qmp.sock"
	mirrorFile  = "nbd.sock" // on which the target of a live move takes the disk
	// haltedFile is there from the host's request that the guest shut down until its next boot.
	// Such a guest has not powered itself off, so it is started again.
	haltedFile = "halted"
)

// runFolder is one host's folder in /run, for one boot.
type runFolder string

// findRunFolder takes the place of the host's store, which it does not touch.
func findRunFolder(place string) (_ runFolder, hostBoot string, err error) {
	if hostBoot, err = boottime.Boot(); err != nil {
		return "", "", err
	}
	dir, err := store.RunDir(place)
	return runFolder(filepath.Join(dir, "boot-"+strings.TrimSpace(hostBoot))), hostBoot, err
}

func (r runFolder) path(name string) string { return filepath.Join(string(r), name) }

// vmsIn lists the VMs that have a folder in dir, which need not exist.
func vmsIn(dir string) (vms []id.VM, err error) {
	entries, err := os.ReadDir(dir)
	if os.IsNotExist(err) {
		return nil, nil
	}
	for _, e := range entries {
		if vmID, ok := id.ParseVM(e.Name()); ok {
			vms = append(vms, vmID)
		}
	}
	return vms, err
}

// putMark makes an empty file, for which even a full file system has room.
func putMark(path string) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o700); err != nil {
		return err
	}
	return os.WriteFile(path, nil, 0o600)
}

func (g *guest) runPath(file string) string { return filepath.Join(g.runDir, file) }

// monitorPath is in the store only for a QEMU that a release before 0.6.0 started.
func (g *guest) monitorPath() string {
	if path := g.runPath(monitorFile); !missing(path) || g.dir == "" {
		return path
	}
	return g.path(monitorFile)
}

// halted also knows the mark of a release before 0.6.0.
func (g *guest) halted() bool { return !missing(g.runPath(haltedFile)) || !missing(g.path(haltedFile)) }

func (g *guest) unmarkHalted() error {
	if err := os.RemoveAll(g.runPath(haltedFile)); err != nil || !g.halted() {
		return err
	}
	return os.Remove(g.path(haltedFile))
}

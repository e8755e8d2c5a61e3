package qemu

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/google/renameio/v2"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// The files in a guest's folder. Only root can open them: QEMU inherits descriptors.
const (
	recordFile  = "guest.json"
	baseFile    = "base"       // a hard link to the cached image, never written
	diskFile    = "disk.qcow2" // what the guest has changed
	seedFile    = "seed.iso"
	consoleFile = "console.log"
	errorsFile  = "qemu.log"
	monitorFile = "qmp.sock"
	aliveFile   = "alive" // locked for as long as QEMU lives
)

const recordFormat = 1

// record is what one agent leaves the next about a guest.
type record struct {
	Format int      `json:"format"`
	Boot   uint32   `json:"boot"`
	Phase  vm.Phase `json:"phase"`
	Reason string   `json:"reason,omitempty"`
	// Stopping says that a running guest has been asked to shut down.
	Stopping bool        `json:"stopping,omitempty"`
	Addr     policy.Addr `json:"addr"`
	UID      uint32      `json:"uid"`
	PID      int         `json:"pid,omitempty"`
	// HostBoot tells a reboot of the host, after which the guest is started again, from a crash of QEMU.
	HostBoot string `json:"host_boot"`
}

// loadRecord keeps the guest's present record if none has been saved.
func (g *guest) loadRecord() error {
	data, err := os.ReadFile(g.path(recordFile))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	var r record
	if err := json.Unmarshal(data, &r); err != nil {
		// One damaged file must not keep the agent from the other guests. This one is restarted on its disk.
		g.log.Error("ignoring a guest's damaged record", "err", err)
		return nil
	}
	if r.Format != recordFormat {
		return fmt.Errorf("%s has format %d, and this agent reads format %d", g.path(recordFile), r.Format, recordFormat)
	}
	g.record.Store(&r)
	return nil
}

// update edits the record. The edit stands in memory even if it cannot be saved.
func (g *guest) update(edit func(*record)) error {
	r := *g.record.Load()
	edit(&r)
	g.record.Store(&r)
	data, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return renameio.WriteFile(g.path(recordFile), data, 0o600, renameio.WithTempDir(g.dir))
}

package qemu

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"time"

	"github.com/google/renameio/v2"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/vm/serial"
)

// The files of a guest's QEMU, which lie in the folder of its disk. Only root can open them: QEMU inherits descriptors.
const (
	recordFile  = "guest.json"
	seedFile    = "seed.iso"
	consoleFile = serial.LogFile
	errorsFile  = "qemu.log"
	aliveFile   = store.AliveFile
)

const recordFormat = 1

// record is what one agent leaves the next about a guest.
type record struct {
	Format int      `json:"format"`
	Boot   uint32   `json:"boot"`
	Phase  vm.Phase `json:"phase"`
	Reason string   `json:"reason,omitempty"`
	// Started is when its QEMU was. Pressed says that its power button has been pressed for the shutdown in hand.
	Started time.Time `json:"started,omitzero"`
	Pressed bool      `json:"pressed,omitempty"`
	// IgnoredAt is when it last ran out of time to obey a press.
	IgnoredAt time.Time `json:"ignored_at,omitzero"`
	// Stopping says that a running guest has been asked to shut down.
	Stopping bool        `json:"stopping,omitempty"`
	Addr     policy.Addr `json:"addr"`
	Size     vm.Size     `json:"size,omitzero"`
	UID      uint32      `json:"uid"`
	PID      int         `json:"pid,omitempty"`
	// Arriving says that its QEMU takes the guest over from another host, and may not let it run yet.
	Arriving bool `json:"arriving,omitempty"`
	// Unplugged says that its QEMU has lost its tap.
	Unplugged bool `json:"unplugged,omitempty"`
	// Mirrored says that its QEMU has copied its disk to another host.
	Mirrored bool `json:"mirrored,omitempty"`
	// Rescue is the one that it was started in, if any. DiskWithheld says that this has yet to get the VM's own disk.
	Rescue       vm.RescueID `json:"rescue,omitempty"`
	DiskWithheld bool        `json:"disk_withheld,omitempty"`
	// HostBoot tells a reboot of the host, after which the guest is started again, from a crash of QEMU.
	HostBoot string `json:"host_boot"`
	// instance is what the disk's manifest says.
	instance vm.Instance
	// unread says that its QEMU lives, and that nothing else is known, since the saved record gives an error. That must not be replaced.
	unread bool
}

// outline has what the target of a live move must know of the record. A request to shut down that is still in hand has been
// called off, so the target does not go on with it, but allows for the guest's obeying late.
func (r *record) outline(now time.Time) outline {
	about := outline{Boot: r.Boot, Started: r.Started, IgnoredAt: r.IgnoredAt}
	if r.Stopping {
		about.IgnoredAt = now
	}
	return about
}

// loadRecord keeps the guest's present record if the saved one is missing or damaged. The guest is then restarted on its disk.
// It also keeps it if the file gives an error, and then reports that it has not been read.
func (g *guest) loadRecord() (read bool) { return g.loadRecordFrom(g.path(recordFile)) }

func (g *guest) loadRecordFrom(path string) (read bool) {
	var r record
	data, err := os.ReadFile(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	if err == nil {
		err = json.Unmarshal(data, &r)
	}
	if err == nil && r.Format != recordFormat {
		err = fmt.Errorf("it has format %d, and this agent reads format %d", r.Format, recordFormat)
	}
	if err == nil {
		r.instance = g.record.Load().instance
		g.record.Store(&r)
	} else if !errors.Is(err, fs.ErrNotExist) {
		g.log.Error("ignoring a guest's record, which is damaged", "err", err)
	}
	return true
}

// note edits the record in memory.
func (g *guest) note(edit func(*record)) record {
	r := *g.record.Load()
	edit(&r)
	g.record.Store(&r)
	return r
}

// update edits the record. The edit stands in memory even if it cannot be saved.
func (g *guest) update(edit func(*record)) error {
	r := g.note(edit)
	data, err := json.Marshal(r)
	if err != nil || r.unread {
		return err
	}
	// Without this copy, a host's shutdown at worst presses a booting guest's button only once.
	_ = renameio.WriteFile(g.runPath(recordFile), data, 0o600, renameio.WithTempDir(g.runDir))
	return renameio.WriteFile(g.path(recordFile), data, 0o600, renameio.WithTempDir(g.dir))
}

package qemu

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"

	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/node/boottime"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// A host's shutdown needs no agent, since the operator may have stopped that first. It only presses buttons, and leaves
// records to the agent, which it tells of itself by two marks. Both are empty files, which a full disk still has room for.

// haltedFile is in a guest's folder from the host's request that it shut down until its next boot.
// Such a guest has not powered itself off, so it is started again.
const haltedFile = "halted"

func (g *guest) halted() bool { return !missing(g.path(haltedFile)) }

// shutdownMark keeps the agent from starting guests. Its name holds the host's boot id, so it ends with that boot.
func shutdownMark(dir, hostBoot string) string {
	return filepath.Join(dir, shutdownPrefix+strings.TrimSpace(hostBoot))
}

const shutdownPrefix = "shutting-down-"

func (d *Driver) shuttingDown() bool { return !missing(shutdownMark(d.cfg.Dir, d.hostBoot)) }

// MarkShutdown notes in any folder that the host is shutting down. The mark ends with the host's boot, or with Resume.
func MarkShutdown(dir string) error {
	hostBoot, err := boottime.Boot()
	if err != nil {
		return err
	}
	return os.WriteFile(shutdownMark(dir, hostBoot), nil, 0o600)
}

// ShuttingDown reports whether a folder has that mark.
func ShuttingDown(dir string) bool {
	hostBoot, err := boottime.Boot()
	return err == nil && !missing(shutdownMark(dir, hostBoot))
}

// ShutDown asks all the guests in dir to shut down, and waits until they have, ctx ends or Resume is called. The error names those that still run.
// No guest starts there until the host has rebooted, or Resume is called.
func ShutDown(ctx context.Context, dir string, log *slog.Logger) error {
	if missing(dir) {
		return nil
	}
	hostBoot, err := boottime.Boot()
	if err != nil {
		return err
	}
	d := &Driver{cfg: Config{Dir: dir, Log: log}, store: store.Open(dir), hostBoot: hostBoot, grace: math.MaxInt64} // ctx is the only deadline
	markErr := MarkShutdown(dir)                                                                                    // the guests are better shut down even without it
	calledOff := func() bool { return markErr == nil && !d.shuttingDown() }
	folders, err := d.folders()
	errs := make([]error, len(folders))
	var guests sync.WaitGroup
	for i, vmID := range folders {
		guests.Go(func() { errs[i] = newGuest(d, vmID).halt(ctx, calledOff) })
	}
	guests.Wait()
	return errors.Join(errors.Join(errs...), markErr, err)
}

func (g *guest) halt(ctx context.Context, calledOff func() bool) error {
	g.loadRecord()
	return g.pressUntilEnded(ctx, calledOff)
}

// pressUntilEnded returns once the guest's QEMU has ended, or holds a guest that has. QEMU has flushed the disk by then.
func (g *guest) pressUntilEnded(ctx context.Context, calledOff func() bool) error {
	for g.alive() {
		if status, _ := g.monitor(ctx, monitorTimeout, "query-status"); endings[status] != "" || g.record.Load().Arriving && status != stateRunning {
			return nil
		}
		if calledOff() { // What runs now may be the guest's next boot.
			return fmt.Errorf("%s runs, since the shutdown was called off", g.id)
		}
		if g.button == nil {
			if err := os.WriteFile(g.path(haltedFile), nil, 0o600); err != nil {
				g.log.Warn("cannot mark a guest to be started again", "err", err)
			}
			g.takeButton()
		}
		g.operate(ctx, g.button)
		if pause.For(ctx, pollEvery) != nil {
			return fmt.Errorf("%s has not shut down", g.id)
		}
	}
	return nil
}

// Resume lets the agent start the guests in dir again after ShutDown.
func Resume(dir string) error {
	marks, err := fs.Glob(os.DirFS(dir), shutdownPrefix+"*")
	for _, mark := range marks {
		err = errors.Join(err, os.Remove(filepath.Join(dir, mark)))
	}
	return err
}

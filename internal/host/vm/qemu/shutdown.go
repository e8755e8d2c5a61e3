package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"sync"
	"syscall"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// A host's shutdown needs no agent, since the operator may have stopped that first. It only presses buttons, and leaves
// records to the agent, which it tells of itself by these marks in the host's runFolder.
const (
	// closingMark keeps the agent from starting guests.
	closingMark = "closing"
	// stoppedMark follows the guests' end, so that they keep their network if the agent restarts meanwhile.
	stoppedMark = "stopped"
)

func (d *Driver) shuttingDown() bool {
	return !missing(d.run.path(closingMark)) || !missing(olderStoppedMark(d.cfg.Dir, d.hostBoot))
}

// checkHalted ends the guests that have obeyed the host's shutdown. The agent's last survey may come before their next poll, and must find their disks at rest.
func (d *Driver) checkHalted() {
	if missing(d.run.path(stoppedMark)) {
		return
	}
	turns, cancel := context.WithTimeout(d.ctx, monitorTimeout)
	defer cancel()
	var checks sync.WaitGroup
	for _, status := range d.List() {
		if g := d.find(status.ID); g != nil && status.Phase == vm.Running {
			checks.Go(func() { _ = g.step(turns, g.checkIfRunning) }) // Its polls log any failure.
		}
	}
	checks.Wait()
}

func (g *guest) checkIfRunning() error {
	if !g.running() {
		return nil
	}
	return g.check(g.driver.ctx)
}

// marksOf returns where the marks of a host lie. An agent that is not root has no guests and cannot write to /run, so it uses its own folder.
func marksOf(place string) (_ runFolder, hostBoot string, err error) {
	run, hostBoot, err := findRunFolder(place)
	if os.Geteuid() != 0 {
		run = runFolder(filepath.Join(filepath.Dir(place), filepath.Base(string(run))))
	}
	return run, hostBoot, err
}

// HostStops reports whether ShutDown has done its work on the host whose store has the given place.
func HostStops(place string) bool {
	run, hostBoot, err := marksOf(place)
	return err == nil && (!missing(run.path(stoppedMark)) || !missing(olderStoppedMark(place, hostBoot)))
}

// ShutDown asks all the guests of the host whose store has the given place to shut down. It waits until they have, ctx ends or Resume is called.
// The error names those that still run. No guest starts there until the host has rebooted, or Resume is called.
func ShutDown(ctx context.Context, place string, log *slog.Logger) error {
	run, hostBoot, err := marksOf(place)
	if err != nil {
		return err
	}
	d := &Driver{cfg: Config{Dir: place, Log: log}, run: run, hostBoot: hostBoot, grace: math.MaxInt64} // ctx is the only deadline
	markErr := putMark(run.path(closingMark))                                                           // the guests are better shut down even without it
	calledOff := func() bool { return markErr == nil && !d.shuttingDown() }

	// The older guests come first, since a renewal takes a guest from them to the others.
	folders, olderErr := d.closeToOlderGuests()
	vms, err := vmsIn(string(run))
	for _, vmID := range vms {
		if _, isOlder := folders[vmID]; !isOlder {
			folders[vmID] = ""
		}
	}
	errs := make(chan error, len(folders))
	var guests sync.WaitGroup
	for vmID, dir := range folders {
		guests.Go(func() { errs <- d.guestIn(dir, vmID).halt(ctx, calledOff) })
	}
	guests.Wait()
	for range folders {
		err = errors.Join(err, <-errs)
	}
	if !calledOff() {
		markErr = errors.Join(markErr, putMark(run.path(stoppedMark)))
	}
	return errors.Join(err, olderErr, markErr)
}

// halt returns once the guest's QEMU has ended, or holds a guest that has. QEMU has flushed the disk by then.
// The guest has no folder in the store, unless a release before 0.6.0 started it.
func (g *guest) halt(ctx context.Context, calledOff func() bool) error {
	g.loadRecordFrom(filepath.Join(cmp.Or(g.dir, g.runDir), recordFile))
	if err := g.awaitNoRenewal(ctx); err != nil {
		return fmt.Errorf("%w: %w", notShutDown(g.id), err)
	}
	for {
		status, err := g.monitor(ctx, monitorTimeout, "query-status")
		gone := errors.Is(err, syscall.ECONNREFUSED) || errors.Is(err, os.ErrNotExist)
		if gone || endings[status] != "" || g.record.Load().Arriving && status != stateRunning {
			return nil
		}
		if calledOff() { // What runs now may be the guest's next boot.
			return fmt.Errorf("%s runs, since the shutdown was called off", g.id)
		}
		if g.button == nil {
			g.markHalted()
			g.takeButton()
		}
		g.operate(ctx, g.button)
		if pause.For(ctx, pollEvery) != nil {
			return notShutDown(g.id)
		}
	}
}

func notShutDown(vmID id.VM) error { return fmt.Errorf("%s has not shut down", vmID) }

func (g *guest) markHalted() {
	if err := putMark(g.runPath(haltedFile)); err != nil {
		g.log.Warn("cannot mark a guest to be started again", "err", err)
	}
	if g.dir != "" {
		g.driver.tellOlderAgent(g.path(haltedFile))
	}
}

// Resume lets the agent start the host's guests again after ShutDown.
func Resume(place string) error {
	run, hostBoot, err := marksOf(place)
	if err != nil {
		return err
	}
	_ = os.Remove(olderClosingMark(place, hostBoot)) // As a rule there is none, and no agent heeds one in a sealed store.
	return errors.Join(os.RemoveAll(olderStoppedMark(place, hostBoot)), os.RemoveAll(run.path(stoppedMark)), os.RemoveAll(run.path(closingMark)))
}

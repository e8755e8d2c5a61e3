package qemu

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// guest is one VM's folder, and its QEMU process while there is one.
type guest struct {
	driver *Driver
	id     id.VM
	dir    string
	log    *slog.Logger
	// record is replaced whole, so that List never waits for a slow operation.
	record atomic.Pointer[record]

	mu      sync.Mutex // held over each step of the guest's life
	unwatch context.CancelFunc
}

func newGuest(d *Driver, vmID id.VM) *guest {
	g := &guest{driver: d, id: vmID, dir: filepath.Join(GuestsDir(d.cfg.Dir), vmID.String()), log: d.cfg.Log.With("vm", vmID), unwatch: func() {}}
	g.record.Store(&record{Format: recordFormat, Phase: vm.Stopped})
	return g
}

func (g *guest) path(file string) string { return filepath.Join(g.dir, file) }

func (g *guest) running() bool { return g.record.Load().Phase == vm.Running }

// adopt takes over from an earlier agent, which may have ended at any step.
func (g *guest) adopt() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.loadRecord(); err != nil {
		return err
	}
	switch r := g.record.Load(); {
	case r.Phase != vm.Running:
		return g.cutPower()
	case r.HostBoot != g.driver.hostBoot:
		return g.end(vm.Stopped, "")
	}
	if err := g.check(); err != nil || !g.running() {
		return err
	}
	if err := g.watch(); err != nil {
		return g.end(vm.Crashed, "its network device is gone")
	}
	return nil
}

func (g *guest) start(ctx context.Context, spec vm.Spec) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := os.MkdirAll(g.dir, 0o700); err != nil {
		return err
	}
	g.driver.assignUID(g)
	err := g.boot(ctx, spec)
	if err != nil {
		return errors.Join(err, g.end(vm.Failed, err.Error()))
	}
	return nil
}

// boot starts QEMU paused, so that no guest runs before its record is saved and its DHCP is served.
func (g *guest) boot(ctx context.Context, spec vm.Spec) error {
	if err := g.prepareDisk(ctx, *spec.Image); err != nil {
		return err
	}
	if err := writeSeed(g.path(seedFile), spec); err != nil {
		return err
	}
	pid, err := g.launch(spec)
	if err != nil {
		return err
	}
	err = g.update(func(r *record) { r.Boot, r.Addr, r.PID, r.HostBoot = spec.Boot, spec.Addr, pid, g.driver.hostBoot })
	if err != nil {
		return err
	}
	if _, err := g.monitor(startTimeout, "query-status"); err != nil {
		return fmt.Errorf("QEMU did not start: %s", g.lastError(err))
	}
	if err := g.watch(); err != nil {
		return err
	}
	if _, err := g.monitor(startTimeout, "cont"); err != nil {
		return err
	}
	return g.update(func(r *record) { r.Phase, r.Reason = vm.Running, "" })
}

// watch serves the guest's DHCP and notices its end, until it ends or the driver closes.
func (g *guest) watch() error {
	dhcp, err := listenDHCP(g.driver.cfg.Network, g.id, g.record.Load().Addr, g.driver.cfg.DNS)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(g.driver.ctx)
	g.unwatch = cancel
	g.driver.watches.Go(func() { dhcp.serve(ctx) })
	g.driver.watches.Go(func() {
		for pause.For(ctx, pollEvery) == nil {
			g.mu.Lock()
			if ctx.Err() == nil {
				if err := errors.Join(g.check(), trimLog(g.path(consoleFile)), trimLog(g.path(errorsFile))); err != nil {
					g.log.Error("cannot look after a guest", "err", err)
				}
			}
			g.mu.Unlock()
		}
	})
	return nil
}

// endings are the states in which QEMU waits, instead of exiting, so that
// whichever agent comes next can learn why the guest ended.
var endings = map[string]string{
	"shutdown":       "the guest powered itself off",
	"suspended":      "the guest suspended itself",
	"guest-panicked": "the guest's kernel panicked",
	"internal-error": "the guest did something that QEMU cannot run",
	"io-error":       "the host has no room for the guest's disk",
}

// check ends a running guest's life if it is over.
func (g *guest) check() error {
	status, err := g.monitor(monitorTimeout, "query-status")
	reason := endings[status]
	if err != nil && !g.alive() {
		reason = "QEMU ended unexpectedly"
		g.log.Error(reason, "output", g.lastError(err))
	}
	switch {
	case reason == "":
		return nil
	case g.record.Load().Stopping:
		return g.end(vm.Stopped, "")
	default:
		return g.end(vm.Crashed, reason)
	}
}

func (g *guest) stop(ctx context.Context) error {
	for deadline := time.Now().Add(g.driver.grace); ; {
		if done, err := g.pressPower(time.Now().After(deadline)); done || err != nil {
			return err
		}
		if err := pause.For(ctx, pollEvery); err != nil {
			return err
		}
	}
}

// pressPower is repeated, because a guest that is still booting misses it.
func (g *guest) pressPower(overdue bool) (done bool, err error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	switch {
	case !g.running():
		return true, nil
	case overdue:
		g.log.Warn("cutting the power of a guest that did not shut down")
		return true, g.end(vm.Stopped, "")
	case !g.record.Load().Stopping:
		// A full disk must not keep a guest from being stopped, so the edit need not be saved.
		_ = g.update(func(r *record) { r.Stopping = true })
	}
	_, _ = g.monitor(monitorTimeout, "system_powerdown") // the deadline covers a QEMU that does not answer
	return false, nil
}

// unplug cuts the guest off, since its address may be another's before it has shut down.
func (g *guest) unplug() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.driver.cfg.Network.Unplug(g.id)
}

func (g *guest) destroy() error {
	g.mu.Lock()
	defer g.mu.Unlock()
	if err := g.cutPower(); err != nil {
		return err
	}
	return os.RemoveAll(g.dir)
}

func (g *guest) end(phase vm.Phase, reason string) error {
	if err := g.cutPower(); err != nil {
		return err
	}
	return g.update(func(r *record) { r.Phase, r.Reason, r.Stopping, r.PID = phase, reason, false, 0 })
}

func (g *guest) cutPower() error {
	if err := g.kill(); err != nil {
		return err
	}
	g.unwatch()
	return g.driver.cfg.Network.Unplug(g.id)
}

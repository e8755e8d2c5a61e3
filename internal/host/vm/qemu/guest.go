package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/transfer"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// guest is one VM's folder, and its QEMU process while there is one.
type guest struct {
	driver *Driver
	id     id.VM
	// dir is the folder of its disk, and runDir its own in /run.
	dir, runDir string
	log         *slog.Logger
	// record is replaced whole, so that List never waits for a slow operation.
	record atomic.Pointer[record]

	// paused says that QEMU holds the guest until the store has room.
	paused atomic.Bool
	// writesFail says that the store has given it another error than that it is full.
	writesFail atomic.Bool
	// limits is nil until this agent has been told them.
	limits atomic.Pointer[vm.Limits]
	// lastBurst is nil until this agent has taken a snapshot of the running guest.
	lastBurst atomic.Pointer[burst]

	// outdated says that its QEMU is of another edition.
	outdated     atomic.Bool
	renewalTries atomic.Pointer[renewalTries]
	// waiting counts the steps that have the turn, or wait for it.
	waiting atomic.Int32

	turn            *semaphore.Weighted // held over each step of the guest's life
	unwatch         []context.CancelFunc
	dhcp            *dhcpServer  // of a running guest
	button          *powerButton // of the request to shut down that is in hand, if any
	buttonEnabledAt time.Time    // see noteButton
	throttledTo     vm.Limits    // what this agent has given its QEMU
	ending          runState     // see readState
	// followed is the last of its QEMUs that this agent has seen, and edition is that one's.
	followed int
	edition  string
	// offer is the link of a handover that is under way, if any.
	offer *transfer.Link
	// unsettled says that a handover may have been broken off, and left the guest standing still.
	unsettled bool
	// mayHoldInstant says that its QEMU may still hold an instant of the disk, for a snapshot that has ended.
	mayHoldInstant bool
}

func newGuest(d *Driver, vmID id.VM) *guest {
	return d.guestIn(filepath.Join(store.GuestsDir(d.store.Dir()), vmID.String()), vmID)
}

func (d *Driver) guestIn(dir string, vmID id.VM) *guest {
	g := &guest{driver: d, id: vmID, dir: dir, runDir: d.run.path(vmID.String()), log: d.cfg.Log.With("vm", vmID), turn: semaphore.NewWeighted(1)}
	g.renewalTries.Store(new(renewalTries))
	g.record.Store(&record{Format: recordFormat, Phase: vm.Stopped})
	return g
}

func (g *guest) path(file string) string { return filepath.Join(g.dir, file) }

func (g *guest) running() bool { return g.record.Load().Phase == vm.Running }

// step takes one step of the guest's life, once the one before has ended. A renewal that is under way is called off for it.
func (g *guest) step(ctx context.Context, do func() error) error {
	g.waiting.Add(1)
	defer g.waiting.Add(-1)
	return g.inTurn(ctx, do)
}

func (g *guest) inTurn(ctx context.Context, do func() error) error {
	if err := g.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer g.turn.Release(1)
	return do()
}

const (
	reasonDied        = "QEMU ended unexpectedly"
	reasonInterrupted = "its start was interrupted"
)

// adopt takes over from an earlier agent, which may have ended at any step. What the machine itself
// shows is listed at once. The rest is the guest's first step, so that a stalled one holds up no other.
func (g *guest) adopt(hasPort bool) {
	if disk, err := g.driver.store.Attached(g.id); err == nil && disk.Tenant != 0 {
		g.note(func(r *record) { r.instance = vm.Instance{Tenant: disk.Tenant, Serial: uint64(disk.Disk)} })
	}
	if !g.loadRecord() && g.alive() {
		g.log.Error("cannot read the record of a guest, which is left to run")
		g.note(func(r *record) { r.Phase, r.unread = vm.Running, true })
		g.watch()
		return
	}
	saved := *g.record.Load()
	r := g.correctRecord(hasPort)
	if r == saved && r.Phase != vm.Running && !hasPort {
		return
	}
	if r.Phase == vm.Running {
		g.holdDisk()
		g.followProcess() // The first survey must know of a guest that is outdated.
	}
	g.turn.TryAcquire(1) // nobody else has the guest yet
	g.driver.watches.Go(func() {
		defer g.turn.Release(1)
		if err := g.resume(g.driver.ctx); err != nil && g.driver.ctx.Err() == nil {
			g.log.Error("cannot take over a guest", "err", err)
		}
	})
}

// correctRecord brings an earlier agent's record to what the machine shows.
func (g *guest) correctRecord(hasPort bool) record {
	alive := g.alive()
	return g.note(func(r *record) {
		switch {
		case r.Phase == vm.Running && alive:
		case alive || hasPort && r.Phase == vm.Stopped || r.Phase == vm.Crashed && r.PID != 0: // 0.3.0 kept the last phase during a start
			r.Phase, r.Reason = vm.Failed, reasonInterrupted
		case r.Phase != vm.Running:
		case r.Stopping || g.halted() || r.HostBoot != g.driver.hostBoot:
			r.Phase = vm.Stopped
		default:
			r.Phase, r.Reason = vm.Crashed, reasonDied
			g.log.Error(reasonDied, "output", g.lastError(errors.New("none")))
		}
	})
}

// adoptLate is the rest of adopt, for a guest whose record has only now been read.
func (g *guest) adoptLate(ctx context.Context, stopping bool) error {
	g.stopWatching()
	g.note(func(r *record) { r.Stopping = r.Stopping || stopping })
	g.correctRecord(true)
	return g.resume(ctx)
}

func (g *guest) resume(ctx context.Context) error {
	if r := g.record.Load(); r.Phase != vm.Running {
		return g.end(ctx, r.Phase, r.Reason)
	}
	if g.record.Load().Stopping {
		g.takeButton()
	}
	if err := g.serveDHCP(); err != nil {
		g.log.Error("cannot serve a guest's DHCP", "err", err)
	}
	g.watch()
	g.unsettled = !g.record.Load().Arriving
	g.mayHoldInstant = true
	return g.check(ctx)
}

func (g *guest) start(ctx context.Context, spec vm.Spec) error {
	return g.step(ctx, func() error {
		g.driver.assignUID(g)
		err := g.boot(ctx, spec)
		if err == nil {
			return nil
		}
		return errors.Join(err, g.end(ctx, vm.Failed, err.Error()))
	})
}

// boot starts QEMU paused, so that no guest runs before its record is saved and its DHCP is served.
// Until its last step the guest counts as failed, which is what an agent that ends meanwhile leaves.
func (g *guest) boot(ctx context.Context, spec vm.Spec) error {
	if g.record.Load().Phase != vm.Stopped {
		if err := g.cutPower(ctx); err != nil {
			return err
		}
	}
	g.note(func(r *record) {
		r.Phase, r.Reason, r.Stopping, r.Unplugged, r.instance = vm.Failed, reasonInterrupted, false, false, spec.Instance()
	})
	if err := g.unmarkHalted(); err != nil {
		return err
	}
	disk, err := g.openDisk(ctx, spec)
	if err != nil {
		return err
	}
	if err := writeSeed(g.path(seedFile), spec); err != nil {
		return err
	}
	pid, err := g.launch(spec, disk, model{machine: newestMachine, cpu: fullestCPU, accel: g.driver.accel, layer: store.LayerFile}, g.afresh(spec))
	if err != nil {
		return err
	}
	err = g.update(func(r *record) {
		r.Boot, r.Addr, r.Size, r.PID, r.HostBoot = spec.Boot, spec.Addr, spec.Size(), pid, g.driver.hostBoot
		r.Started, r.Pressed, r.IgnoredAt, r.Arriving = time.Now(), false, time.Time{}, false
		r.Rescue, r.DiskWithheld = spec.RescueID(), spec.Rescue != nil && !spec.Rescue.AttachAtBoot
	})
	if err != nil {
		return err
	}
	return g.letRun(ctx, spec, disk)
}

// letRun gives a paused QEMU its limits, its disk's size and its DHCP, and then lets the guest run.
func (g *guest) letRun(ctx context.Context, spec vm.Spec, disk *store.Disk) error {
	if _, err := g.monitor(ctx, startTimeout, "query-status"); err != nil {
		return fmt.Errorf("QEMU did not start: %s", g.lastError(err))
	}
	g.limits.Store(new(spec.Limits))
	if err := g.converse(ctx, startTimeout, g.throttle); err != nil {
		return err
	}
	if disk.SizeMiB < spec.DiskMiB {
		if err := g.grow(ctx, spec); err != nil {
			return err
		}
	}
	if err := cmp.Or(g.serveDHCP(), ctx.Err()); err != nil {
		return err
	}
	g.watch()
	// A shutdown of the host that begins after this check finds the guest's QEMU, and waits for it.
	if g.driver.shuttingDown() {
		return driver.ErrHostShutdown
	}
	if _, _, err := g.steer(ctx, startTimeout, placeHere); err != nil {
		return err
	}
	return g.update(func(r *record) { r.Phase, r.Reason = vm.Running, "" })
}

// serveDHCP answers the guest until it ends or the driver closes. It fails if the guest has lost its tap.
func (g *guest) serveDHCP() error {
	dhcp, err := listenDHCP(g.driver.cfg.Network, g.id, g.record.Load().Addr)
	if err != nil {
		return err
	}
	ctx := g.whileItRuns()
	g.dhcp = dhcp
	g.driver.watches.Go(func() { dhcp.serve(ctx, g.attachOwnDisk) })
	return nil
}

// whileItRuns returns a context that ends with the guest's QEMU, or when the driver closes.
func (g *guest) whileItRuns() context.Context {
	ctx, cancel := context.WithCancel(g.driver.ctx)
	g.unwatch = append(g.unwatch, cancel)
	return ctx
}

func (g *guest) stopWatching() {
	for _, cancel := range g.unwatch {
		cancel()
	}
	g.unwatch = nil
}

// watch notices the guest's end.
func (g *guest) watch() {
	ctx := g.whileItRuns()
	g.holdDisk()
	_ = g.keepTrimmer() // Each poll tries again, and logs a failure.
	g.driver.watches.Go(func() {
		for pause.For(ctx, pollEvery) == nil {
			err := g.inTurn(ctx, func() error {
				if !g.running() {
					return nil
				}
				return errors.Join(g.keepTrimmer(), g.check(g.driver.ctx))
			})
			if err != nil && ctx.Err() == nil {
				g.log.Error("cannot look after a guest", "err", err)
			}
		}
	})
}

// end gives the guest a phase once nothing of it runs. That holds whether or not it can be saved.
// A crash is a fact even if the guest cannot be cleared away, which its next start or stop then does.
func (g *guest) end(ctx context.Context, phase vm.Phase, reason string) error {
	if err := g.cutPower(ctx); err != nil {
		if phase == vm.Crashed {
			g.note(func(r *record) { r.Phase, r.Reason = phase, reason })
		}
		return err
	}
	if err := g.update(func(r *record) {
		r.Phase, r.Reason, r.PID = phase, reason, 0
		r.Stopping, r.Pressed, r.Arriving, r.Mirrored, r.Unplugged, r.unread = false, false, false, false, false, false
	}); err != nil {
		g.log.Warn("cannot save a guest's record", "err", err)
	}
	return nil
}

func (g *guest) cutPower(ctx context.Context) error {
	if err := g.kill(ctx); err != nil {
		return err
	}
	if err := errors.Join(g.killTapHolder(ctx), os.RemoveAll(g.runPath(renewalFile))); err != nil {
		return err
	}
	if err := g.driver.cfg.Network.Unplug(g.id); err != nil {
		return err
	}
	g.stopWatching()
	g.dhcp, g.button, g.buttonEnabledAt = nil, nil, time.Time{}
	g.paused.Store(false)
	g.outdated.Store(false)
	g.renewalTries.Store(new(renewalTries))
	g.followed = 0
	g.writesFail.Store(false)
	g.ending, g.unsettled, g.mayHoldInstant, g.throttledTo = "", false, false, vm.Limits{}
	_ = os.Remove(g.path(scratchFile)) // As a rule there is none.
	g.releaseDisk()
	return nil
}

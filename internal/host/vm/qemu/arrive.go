package qemu

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/store"
	"github.com/palisade-cloud/palisade/internal/host/transfer"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Receive implements driver.Disks. If it fails once the disk is whole, the source may have given its copy up.
// So it then leaves the guest standing still, for the log to have it resumed or destroyed.
func (d *Driver) Receive(ctx context.Context, spec vm.DiskSpec) error {
	defer d.store.Stay()()
	if d.shuttingDown() {
		return errTargetShutdown
	}
	link, err := d.transfers.AskForGuest(ctx, spec.ID)
	if err != nil {
		return err
	}
	a := &arriving{guest: d.guest(spec.VM), link: link, spec: spec}
	err = link.End(d.forTenant(a.run(link.Context())))
	if err != nil && !a.whole {
		return errors.Join(err, d.CutPower(d.ctx, spec.VM))
	}
	return err
}

var errTargetShutdown = errors.New("its target is shutting down")

// Resume implements driver.Disks.
func (d *Driver) Resume(ctx context.Context, vmID id.VM) error {
	g := d.guest(vmID)
	return g.step(ctx, func() error {
		if !g.running() {
			return nil
		}
		if err := d.cfg.Network.StandBy(vmID, false); err != nil {
			return err
		}
		_, chosen, err := g.steer(ctx, startTimeout, placeHere)
		if err != nil {
			// A QEMU that dies closes its monitor a moment before its lock. That is a crash, and no failure of this step.
			if pause.For(ctx, pollEvery) == nil && !g.alive() {
				return g.check(ctx)
			}
			return err
		}
		if chosen == letGoOn { // If a store had paused it, that was its source's.
			g.paused.Store(false)
			g.writesFail.Store(false)
		}
		_ = g.update(func(r *record) { r.Arriving = false }) // At worst the next agent resumes it once more.
		if chosen == endGuest {
			return g.check(ctx)
		}
		return nil
	})
}

// arriving is one attempt to take a guest over.
type arriving struct {
	*guest
	link   *transfer.Link
	spec   vm.DiskSpec
	about  outline
	staged *store.Disk
	memory guestMemory
	// whole says that the store may count the disk as whole.
	whole bool
}

func (a *arriving) run(ctx context.Context) error {
	if err := a.link.Receive(&a.about); err != nil {
		return err
	}
	if err := a.step(ctx, func() error { return a.prepare(ctx) }); err != nil {
		return err
	}
	// A sync reports only the errors that have come since its file was opened.
	layer, err := os.Open(a.staged.Path(store.IncomingFile))
	if err != nil {
		return err
	}
	defer layer.Close()
	if err := a.take(ctx, layer); err != nil {
		return err
	}
	if a.driver.shuttingDown() {
		return errTargetShutdown
	}
	if err := a.driver.store.Complete(a.staged); err != nil {
		return err
	}
	a.whole = true
	err = cmp.Or(a.link.Send(synced{}), a.link.Receive(new(givenUp)))
	if err == nil { // The link ends now, so the rest is bounded only by the driver's life.
		err = errors.Join(a.driver.Resume(a.driver.ctx, a.id), a.driver.store.Decide(a.staged, vm.Verdict{On: a.spec.ID, Left: true}))
	}
	return errors.Join(err, a.step(a.driver.ctx, func() error {
		if a.running() {
			a.holdDisk()
		}
		return a.staged.Settle()
	}))
}

// prepare leaves a QEMU that waits for the disk and the memory.
func (a *arriving) prepare(ctx context.Context) error {
	if !machineName.MatchString(a.about.Hardware.Machine) {
		return fmt.Errorf("its guest runs on the unknown machine %q", a.about.Hardware.Machine)
	}
	if err := a.prepareFolder(ctx); err != nil {
		return err
	}
	m := model{machine: a.about.Hardware.Machine, cpu: fullestCPU, accel: a.driver.accel, layer: store.IncomingFile, incoming: true}
	here, err := a.startQEMU(ctx, m)
	if err == nil && m.hideBeyond(here, a.about.Hardware) {
		here, err = a.startQEMU(ctx, m)
	}
	if err := cmp.Or(err, here.checkCanRun(a.about.Hardware)); err != nil {
		return err
	}
	if err := errors.Join(a.serveDHCP(), a.update(func(r *record) { r.Phase, r.Reason = vm.Running, "" })); err != nil {
		return err
	}
	a.watch()
	a.limits.Store(new(a.spec.Limits))
	if err := a.converse(ctx, startTimeout, a.throttle); err != nil {
		return err
	}
	return a.converse(ctx, startTimeout, a.joinLanes)
}

func (a *arriving) prepareFolder(ctx context.Context) error {
	found, err := a.driver.store.Find(a.spec.ID)
	if err != nil {
		return err
	}
	a.whole = !found.Blank
	if !found.Prepared {
		return errors.New("its target has lost what it had prepared for the disk")
	}
	if !found.Attached { // An earlier attempt may have come this far.
		err = a.driver.Attach(a.spec)
	}
	if err := errors.Join(err, a.cutPower(ctx)); err != nil {
		return err
	}
	a.driver.assignUID(a.guest)
	err = errors.Join(createLayer(ctx, a.path(store.IncomingFile), a.about.DiskBytes), os.WriteFile(a.path(seedFile), a.about.Seed, 0o600))
	if err == nil {
		a.staged, err = a.driver.store.Label(a.spec.ID, a.about.Image)
	}
	return err
}

// startQEMU replaces any that the guest has. The host stands by before the port exists, or it would reset the guest's connections.
func (a *arriving) startQEMU(ctx context.Context, m model) (here hardware, err error) {
	a.note(func(r *record) { r.Phase, r.Reason = vm.Failed, reasonInterrupted })
	if err := errors.Join(a.cutPower(ctx), a.driver.cfg.Network.StandBy(a.id, true)); err != nil {
		return here, err
	}
	guest := a.spec.Source.Guest
	spec := vm.Spec{ID: a.id, Tenant: a.spec.Tenant, Addr: guest.Addr, Ranged: a.spec.Ranged, CPUs: guest.Size.CPUs, MemoryMB: guest.Size.MemoryMB, Limits: a.spec.Limits}
	pid, err := a.launch(spec, a.staged, m, a.afresh(spec))
	if err != nil {
		return here, err
	}
	a.note(func(r *record) {
		r.Boot, r.Addr, r.Size, r.PID, r.HostBoot = a.about.Boot, guest.Addr, guest.Size, pid, a.driver.hostBoot
		r.Started, r.IgnoredAt, r.Arriving = a.about.Started, a.about.IgnoredAt, true
		r.Rescue, r.DiskWithheld = 0, false
	})
	err = a.converse(ctx, startTimeout, func(q *qmp) (err error) {
		here, err = q.readHardware()
		if err == nil {
			a.memory, err = q.findMemory(pid, here)
		}
		return err
	})
	if err != nil {
		return here, fmt.Errorf("the target's QEMU did not start as the machine %s: %s", m.machine, a.lastError(err))
	}
	return here, nil
}

func (a *arriving) joinLanes(q *qmp) error {
	listener, err := a.listen(mirrorFile)
	if err != nil {
		return err
	}
	q.give("disk", listener)
	q.do("nbd-server-start", object{"addr": object{"type": "fd", "data": object{"str": "disk"}}})
	q.do("block-export-add", object{"type": "nbd", "id": mirrorJob, "node-name": diskNode, "writable": true})
	q.giveLane(memoryLane, a.link, transfer.MemoryLane)
	q.takeMemory()
	conn, err := dial(a.runPath(mirrorFile))
	if err != nil {
		return err
	}
	a.link.Join(transfer.DiskLane, conn)
	return os.Remove(a.runPath(mirrorFile))
}

// take returns once the guest could go on here, with its flows, and with nothing lost in a power cut.
func (a *arriving) take(ctx context.Context, layer *os.File) error {
	var syncErr error
	sync := func() { syncErr = cmp.Or(syncErr, layer.Sync()) }
	stopSyncing := keepUp(ctx, sync)
	defer stopSyncing()
	if err := a.link.Send(ready{}); err != nil {
		return err
	}
	if err := a.takeFlows(); err != nil {
		return err
	}
	err := a.await(ctx, func(q *qmp) (bool, error) {
		done, err := q.hasMigrated()
		if done {
			q.do("nbd-server-stop", object{})
			q.do("stop", object{}) // The guest stands still already, but this also has QEMU write out the disk's tables.
		}
		return done, err
	})
	if err != nil {
		return fmt.Errorf("the target's QEMU did not take the guest: %s", a.lastError(err))
	}
	var mending errgroup.Group
	mending.Go(func() error { return a.memory.mend(a.link) })
	stopSyncing()
	sync()
	return cmp.Or(syncErr, mending.Wait())
}

func (a *arriving) takeFlows() error {
	for known := new(flow.Replica); ; {
		var news flowNews
		if err := a.link.Receive(&news); err != nil {
			return err
		}
		known.Follow(news.News)
		if !news.Last {
			continue
		}
		if err := a.driver.cfg.Network.ImportFlows(a.id, known.Cargo()); err != nil {
			return fmt.Errorf("its target cannot take its flows: %w", err)
		}
		return nil
	}
}

package qemu

import (
	"context"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/host/vm/driver"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// Stop implements driver.Driver. It presses the power button, and never cuts the power of a guest that runs.
func (d *Driver) Stop(ctx context.Context, vmID id.VM) error {
	if g := d.find(vmID); g != nil {
		return g.stop(ctx)
	}
	return nil
}

// CutPower implements driver.Disks.
func (d *Driver) CutPower(ctx context.Context, vmID id.VM) error {
	if g := d.find(vmID); g != nil {
		return g.step(ctx, func() error { return g.end(ctx, vm.Stopped, "") })
	}
	return nil
}

// stop returns once the guest is off, or has ignored the button.
func (g *guest) stop(ctx context.Context) error {
	err := g.step(ctx, func() error { return g.askToStop(ctx) })
	for err == nil && g.record.Load().Phase != vm.Stopped {
		if err := pause.For(ctx, pollEvery); err != nil {
			return err
		}
		err = g.step(ctx, func() error {
			switch {
			case !g.running():
				return g.end(ctx, vm.Stopped, "")
			case g.button == nil:
				return driver.ErrIgnored
			}
			return nil
		})
	}
	return err
}

// askToStop joins a shutdown that is under way, so that a stop which follows a reboot presses nothing again.
func (g *guest) askToStop(ctx context.Context) error {
	switch r := g.record.Load(); {
	case r.Phase == vm.Stopped:
		return nil
	case r.Phase == vm.Running && !r.Arriving:
		// A full disk must not keep a guest from being stopped, so the edit need not be saved.
		_ = g.update(func(r *record) { r.Stopping = true })
		g.takeButton()
		return g.tendButton(ctx)
	}
	return g.end(ctx, vm.Stopped, "")
}

// takeButton begins a request to shut down, unless one is in hand. It goes on from an earlier agent's press.
func (g *guest) takeButton() {
	if g.button != nil {
		return
	}
	now, r := time.Now(), g.record.Load()
	g.button = newPowerButton(now, r.Started, g.buttonEnabledAt, g.driver.grace)
	if r.Pressed {
		g.button.due = now
		g.button.press(now, func() bool { return true })
	}
}

// tendButton carries the request in hand forward.
func (g *guest) tendButton(ctx context.Context) error {
	switch {
	case g.button == nil:
	case g.button.ignored(time.Now()):
		g.button = nil
		return g.update(func(r *record) {
			if r.Pressed && r.Stopping {
				r.IgnoredAt = time.Now()
			}
			r.Stopping, r.Pressed = false, false
		})
	default:
		g.operate(ctx, g.button)
		if g.button.pressed && !g.record.Load().Pressed {
			_ = g.update(func(r *record) { r.Pressed = true }) // at worst the next agent presses once more
		}
	}
	return nil
}

// lateShutdown is how long after its grace a guest that powers off is still taken to be obeying the button.
const lateShutdown = 15 * time.Minute

// obeyedLate reports whether a guest in a QEMU state was only slow to shut down. It has not crashed, so it is started again if the stop was called off.
func (g *guest) obeyedLate(state runState) bool {
	return state == stateShutdown && time.Since(g.record.Load().IgnoredAt).Abs() < lateShutdown
}

// forgetHalt treats a guest that has outlived a shutdown of its host, which was then called off, as any that has ignored its button.
func (g *guest) forgetHalt() {
	if g.halted() && !g.driver.shuttingDown() {
		_ = g.update(func(r *record) { r.IgnoredAt = time.Now() }) // At worst the next agent takes a late shutdown for a crash.
		_ = g.unmarkHalted()                                       // The next check tries again.
	}
}

// shutDownUnplugged asks a guest that has lost its tap to shut down, since only a new QEMU can give it another.
func (g *guest) shutDownUnplugged() {
	if r := g.record.Load(); !r.Stopping && !r.Unplugged {
		_ = g.update(func(r *record) { r.Unplugged, r.Reason = true, vm.Unplugged.String() })
		g.takeButton()
	}
}

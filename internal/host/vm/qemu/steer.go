package qemu

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// check looks after a running guest, and ends its life if that is over.
func (g *guest) check(ctx context.Context) error {
	if was := g.record.Load(); was.unread && g.loadRecord() {
		return g.adoptLate(ctx, was.Stopping)
	}
	if err := g.settleRenewal(ctx); errors.Is(err, errGuestBusy) {
		return nil // The host's shutdown is settling it.
	} else if err != nil {
		return err
	}
	g.followProcess()
	where := g.findPlace(ctx)
	if where == placeLeft {
		return g.end(ctx, vm.Stopped, "")
	}
	g.dropInstant(ctx)
	if where == placeArriving { // A filter that has been rebuilt has forgotten that, and would reset the guest's connections.
		_ = g.driver.cfg.Network.StandBy(g.id, true)
	}
	// This comes first, since a QEMU that dies takes its tap along. A driver that closes only lets go of it.
	unplugged := (g.dhcp == nil || !g.dhcp.wire.Attached()) && g.driver.ctx.Err() == nil && !g.record.Load().unread
	state, chosen, err := g.steer(ctx, monitorTimeout, where)
	if state == stateRunning {
		g.tend(ctx, unplugged)
	}
	var reason string
	switch {
	case chosen == endGuest && state == stateShutdown && g.record.Load().Rescue != 0:
		reason = reasonRescueEnded
	case chosen == endGuest:
		reason = endings[state]
	case err != nil && !g.alive():
		reason = reasonDied
		g.log.Error(reason, "output", g.lastError(err))
	default:
		reason = g.holdToShare()
	}
	switch {
	case reason == "":
		return g.tendButton(ctx)
	case g.record.Load().Stopping || g.halted() || g.obeyedLate(state):
		return g.end(ctx, vm.Stopped, "")
	default:
		return g.end(ctx, vm.Crashed, cmp.Or(g.record.Load().Reason, reason))
	}
}

// tend looks after a guest whose CPUs run.
func (g *guest) tend(ctx context.Context, unplugged bool) {
	g.noteButton(ctx)
	g.forgetHalt()
	g.keepThrottled(ctx)
	if unplugged {
		g.shutDownUnplugged()
	}
}

// steer follows chooseCourse, but leaves a guest's end to check.
func (g *guest) steer(ctx context.Context, timeout time.Duration, where place) (state runState, chosen course, err error) {
	err = g.converse(ctx, timeout, func(q *qmp) error {
		state = g.readState(q)
		chosen = chooseCourse(state, where, state == stateIOError && g.driver.store.Full())
		q.follow(chosen)
		return nil
	})
	return state, chosen, err
}

// follow is all that lets a guest run.
func (q *qmp) follow(chosen course) {
	switch chosen {
	case letGoOn:
		q.do("cont", object{})
	case wakeUp:
		q.do("system_wakeup", object{})
	case leaveAlone, endGuest:
	}
}

// readState keeps to an ending once it has seen one, since the last step of a migration takes its place in QEMU.
func (g *guest) readState(q *qmp) runState {
	var said struct{ Status runState }
	q.failed = q.run("query-status", object{}, &said)
	state := cmp.Or(g.ending, q.ending, said.Status)
	if endings[state] != "" {
		g.ending = state
	}
	if state != "" {
		g.writesFail.Store(state == stateIOError && slices.ContainsFunc(q.blockDevices(), func(d blockDevice) bool { return d.Status == "failed" }))
	}
	if paused := state == stateIOError; state != "" && paused != g.paused.Swap(paused) && paused {
		g.log.Warn("the store is full or fails its writes, so a guest is paused")
	}
	return state
}

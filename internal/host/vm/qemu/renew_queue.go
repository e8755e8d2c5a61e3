package qemu

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// A guest that was busy is tried again after renewalRest. Each failure doubles its rest, up to longestRenewalRest, since an attempt may pause it.
const renewalRest, longestRenewalRest = 5 * time.Second, 30 * time.Minute

// renewalTries is what has become of the attempts to renew a guest's QEMU.
type renewalTries struct {
	// failure is the last, unless a later attempt has got somewhere.
	failure error
	rest    time.Duration
	next    time.Time
}

func (t renewalTries) after(err error, now time.Time) renewalTries {
	switch {
	case err == nil:
		return renewalTries{}
	case errors.Is(err, errGuestBusy):
		return renewalTries{failure: t.failure, rest: t.rest, next: now.Add(renewalRest)}
	}
	rest := min(max(2*t.rest, renewalRest), longestRenewalRest)
	return renewalTries{failure: err, rest: rest, next: now.Add(rest)}
}

// followRenewals begins the next renewal if none is under way and it may, and says what is left to do. It returns the empty text once all guests are of this edition.
func (d *Driver) followRenewals(specs []vm.Spec, mayBegin bool) (outstanding string) {
	failed := false
	for _, spec := range specs {
		g := d.find(spec.ID)
		if g == nil || !g.running() || !g.outdated.Load() {
			continue
		}
		tries := *g.renewalTries.Load()
		switch {
		case failed:
		case tries.failure != nil:
			failed, outstanding = true, fmt.Sprintf("%s could not be renewed, and is tried again unless it is rebooted: %.400v", spec.ID, tries.failure)
		default:
			outstanding = vm.Renewing
		}
		if mayBegin && !time.Now().Before(tries.next) && d.renewing.CompareAndSwap(false, true) {
			d.watches.Go(func() {
				defer d.renewing.Store(false)
				g.tryRenewal(spec)
			})
		}
	}
	return outstanding
}

// tryRenewal yields to any other step of the guest's life, and to the host's shutdown.
func (g *guest) tryRenewal(spec vm.Spec) {
	ctx, cancel := context.WithCancelCause(g.driver.ctx)
	defer cancel(nil)
	go func() {
		for pause.For(ctx, lookEvery) == nil {
			if g.waiting.Load() > 0 || g.driver.shuttingDown() {
				cancel(errGuestBusy)
			}
		}
	}()
	began := time.Now()
	err := g.inTurn(ctx, func() error {
		if !g.outdated.Load() {
			return errGuestBusy
		}
		err := g.renew(ctx, spec)
		if err == nil && g.outdated.Load() && g.edition != interimEdition {
			return errors.New("the new QEMU has lost its environment")
		}
		return err
	})
	if errors.Is(err, context.Canceled) {
		err = errGuestBusy
	}
	g.renewalTries.Store(new(g.renewalTries.Load().after(g.driver.forTenant(err), time.Now())))
	switch {
	case err == nil:
		g.log.Info("a guest has been renewed", "took", time.Since(began))
	case !errors.Is(err, errGuestBusy):
		g.log.Error("cannot renew a guest, which runs on in its old QEMU", "err", err)
	}
}

// followProcess keeps up with the guest's QEMU, which a renewal replaces.
func (g *guest) followProcess() {
	qemu := g.lockHolder()
	if qemu == nil {
		return
	}
	defer qemu.close()
	if qemu.pid == g.followed {
		return
	}
	g.followed, g.edition = qemu.pid, qemu.edition()
	g.outdated.Store(g.edition != edition || qemu.bypassesUnsafely())
	g.note(func(r *record) { r.PID = qemu.pid })
}

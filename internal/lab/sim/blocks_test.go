package sim

import (
	"testing"
	"time"
)

// The checker holds each call to the rule's end, and the host to its lease.
func TestARuleExpiresWhileEveryControllerIsDown(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.alone()
		w.send(tenant, w.allowFor(tenant.groups[0], fromOutside, 15*time.Second))
		w.callFromOutside(h, tenant, time.Second)
		w.blackout(32*time.Second, true)
		w.after(12*time.Second, func() { w.lasting(time.Second, w.begin("kill", false, h), h.stopAgent()) })
		w.callFromOutside(h, tenant, 30*time.Second)
		if !h.leased() {
			w.fail(Progress, "%s has lost its lease", h.name)
		}
	})
}

func TestABlockOutlastsAnOutage(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.alone()
		w.send(tenant, w.allowFor(tenant.groups[0], fromOutside, 0))
		w.send(tenant, w.blockFor(fromOutside.Block(), 3*time.Second))
		w.callFromOutside(h, tenant, time.Second)
		w.blackout(5*time.Second, true)
		w.callFromOutside(h, tenant, 12*time.Second)
	})
}

// A host that has rebooted learns the time only from the grant that is to open its filter.
func TestAHostThatIsToldNoTimePassesNoRuleThatMayHaveEnded(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.alone()
		w.expiriesHeld = true
		w.send(tenant, w.allowFor(tenant.groups[0], fromOutside, time.Second))
		w.pass(12 * time.Second)
		w.clockStopped = true
		w.lasting(time.Second, w.begin("reboot", true, h), h.powerOff())
		w.await(10*time.Second, "a new lease", h.leased)
		w.callFromOutside(h, tenant, 3*time.Second)
		w.expiriesHeld, w.clockStopped = false, false
	})
}

// A host that has the time counts on by itself, and one that had none loads its rules again.
func TestAStopOfTheClockCostsAHostNoRuleForGood(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.alone()
		w.send(tenant, w.allowFor(tenant.groups[0], fromOutside, time.Hour))
		w.pass(time.Second)
		w.clockStopped = true
		w.callFromOutside(h, tenant, 3*time.Second)
		w.lasting(time.Second, w.begin("reboot", true, h), h.powerOff())
		w.await(10*time.Second, "a new lease", h.leased)
		w.clockStopped = false
		w.pass(3 * time.Second)
		w.callFromOutside(h, tenant, 10*time.Second)
		w.send(tenant, w.allowFor(tenant.groups[0], fromOutside, 0))
		w.pass(time.Second)
	})
}

func TestAHostComesBackWithNoExpiredRule(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		h, tenant := w.alone()
		w.expiriesHeld = true
		w.send(tenant, w.allowFor(tenant.groups[0], fromOutside, time.Second))
		w.pass(12 * time.Second)
		w.lasting(time.Second, w.begin("reboot", true, h), h.powerOff())
		// The host's next request ends the rule too, in the same instant here, so no packet could show this.
		h.beforeExtend = func() {
			if s, err := h.filter.State(); err != nil || s.Expiry.Next != 0 {
				w.fail(Progress, "%s is leased, and still has the rule", h.name)
			}
		}
		w.await(10*time.Second, "a new lease", h.leased)
		w.callFromOutside(h, tenant, 3*time.Second)
		w.expiriesHeld = false
	})
}

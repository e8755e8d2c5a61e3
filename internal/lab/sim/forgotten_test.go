package sim

import (
	"testing"
	"time"
)

// Three witnesses are up throughout. But the first may be running behind a partition, on its own vouch and the two that are forgotten.
func TestAWaitCountsFromWhenMostWitnessesMayHaveVouched(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) {
		_, tenant := w.alone()
		seats := w.truth.Ledger().Panel().Seats
		dead, rebooted, flushed := w.hostByID(seats[0].Host), w.hostByID(seats[1].Host), w.hostByID(seats[2].Host)
		w.bring(tenant, dead)
		w.pass(2 * time.Second)
		w.lasting(10*time.Second, w.begin("kill", true, dead), dead.stopAgent())
		w.after(1200*time.Millisecond, func() { w.lasting(100*time.Millisecond, w.begin("reboot", true, rebooted), rebooted.powerOff()) })
		w.after(2800*time.Millisecond, func() { w.flushFilter(flushed) })
		w.expectConfirmed(1300*time.Millisecond + 5250*time.Millisecond)
	})
}

func TestOnlyAMajorityThatForgetsItsVouchesLengthensAWait(t *testing.T) {
	scriptOn(t, ideal, func(w *world) {
		w.pass(10 * time.Second)
		for i, h := range w.witnesses()[:3] {
			before := len(w.forgottenVouches)
			w.flushFilter(h)
			w.pass(1500 * time.Millisecond)
			w.recordForgottenVouches(w.truth.Ledger().Panel())
			if excused := len(w.forgottenVouches) > before; excused != (i == 2) {
				w.fail(Progress, "with %d of 5 witnesses forgetful, a longer wait is excused: %t", i+1, excused)
			}
		}
	})
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// With the lower limit the update counts as heavy, and is chased in another way.
func TestAHostThatGetsNoFragmentsKeepsItsLease(t *testing.T) {
	for _, maxUpdate := range []int{0, 4000} {
		t.Run(fmt.Sprint(maxUpdate), func(t *testing.T) {
			scriptOn(t, func(w *world) { oneRack(w); w.maxUpdate = maxUpdate }, func(w *world) {
				tenant, h := w.fillRack(), w.ordinary()
				clear(w.outcome.Paths)
				h.noFragments = true
				w.lasting(20*time.Second, w.begin("loss", false, h), func() { h.noFragments = false })
				for i := range 4 {
					w.send(tenant, bulk(tenant, 100, i%2 == 0))
					w.pass(timing.Fence + timing.Renew/2)
				}
				if paths := w.outcome.Paths; len(w.truth.unconfirmed) > 0 || paths[Fenced] || paths[LeaseLost] || !paths[UpdatePulled] {
					w.fail(Progress, "%d changes are unconfirmed, after %v", len(w.truth.unconfirmed), paths)
				}
			})
		})
	}
}

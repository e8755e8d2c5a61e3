package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// flood has the first tenant add and remove 150 rules for three seconds, 50 times a second if it may. It returns how often it did.
func (w *world) flood() (made int) {
	for range 150 {
		if len(w.truth.waiting) == 0 {
			w.send(w.tenants[0], bulk(w.tenants[0], 150, made%2 == 0))
			made++
		}
		w.pass(20 * time.Millisecond)
	}
	return made
}

func TestOnlyAHostThatWorksHoldsAFloodBack(t *testing.T) {
	for name, fault := range map[string]func(*world, *host){
		"slow": func(w *world, h *host) {
			h.lag = timing.Share
			w.lasting(timing.Fence, w.begin("slow", true, h), func() { h.lag = 0 })
		},
		"deaf":   func(w *world, h *host) { w.deafenFor(timing.Fence, h) },
		"paused": func(w *world, h *host) { w.lasting(timing.Fence, w.begin("pause", true, h), h.pause()) },
	} {
		t.Run(name, func(t *testing.T) {
			scriptOn(t, func(w *world) { oneRack(w); w.maxUpdate = 4000 }, func(w *world) {
				w.fillRack()
				fault(w, w.ordinary())
				if made := w.flood(); (made < 100) != (name == "slow") {
					w.fail(Progress, "%d changes of the flood were made", made)
				}
			})
		})
	}
}

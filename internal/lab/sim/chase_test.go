package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// With one controller nobody steps in, so each lost chase must cost no more than the one before.
func TestAFewLostUpdatesInARowCostARetryAtMost(t *testing.T) {
	scriptOn(t, func(w *world) { ideal(w); w.voters, w.nonVoters = 1, 0 }, func(w *world) {
		h := w.ordinary()
		for lost := 100 * time.Millisecond; lost < 500*time.Millisecond; lost += 40 * time.Millisecond {
			w.lasting(lost, w.begin("one-way", true, h), w.net.cut(append(w.controllerNodes(nil), w.machineNodes()...), []*node{h.node}))
			v := w.barrier()
			w.await(lost+timing.Retry, "the host to have a change", func() bool { return h.agent.core.Status().Head >= v })
			w.pass(2 * time.Second)
		}
	})
}

package core_test

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// A host's pull waits for a read, and a revocation may wait for that pull.
func TestALostReadCostsATick(t *testing.T) {
	const losses, trips = 3, 4 * 3 * quantum
	for kind, is := range map[string]func(core.Message) bool{
		"request": func(m core.Message) bool { return m.Read != nil },
		"answer":  func(m core.Message) bool { return m.ReadIndex != nil },
	} {
		for seed := range uint64(10) {
			promise := scenario(func(w *world, _, follower, _ *node) {
				lost := 0
				w.drops = func(m core.Message) bool {
					if !is(m) {
						return false
					}
					lost++
					return lost <= losses
				}
				began, done := w.now, w.read(follower)
				w.await("the read is answered", func() bool { return *done })
				require(lost > losses, "too few were lost")
				require(w.now-began <= losses*core.TickInterval+trips, fmt.Sprint("the read took ", w.now-began))
			}).play(seed)
			if promise != nil {
				t.Errorf("%v, seed %d: %v", kind, seed, promise)
			}
		}
	}
}

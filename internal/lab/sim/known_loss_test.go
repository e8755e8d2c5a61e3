package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
)

// A load goes by TCP alone, where two lost packets cost 400 ms. The audit gives a grant 250 ms.
// The simulation's streams lose nothing, so this one is stopped instead, while datagrams pass.
func TestKnownAGrantWaitsForALoadThatLostPackets(t *testing.T) {
	lateWith := func(loss bool) bool {
		return inAnySeed(t, func(w *world) { ideal(w); w.tenantCount = 1 }, func(w *world) bool {
			h, tenant := w.alone()
			w.evict(tenant, h)
			h.noStreams = loss
			w.bring(tenant, h)
			w.pass(20 * time.Millisecond)
			grant := w.barrier()
			w.pass(250 * time.Millisecond)
			return !w.truth.Enforced(tenant.id, grant)
		})
	}
	if lateWith(false) {
		t.Fatal("it is late with no loss too")
	}
	known.Issue(t, lateWith(true))
}

package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// The network has kept two requests of a host that fell silent before an election. The new leader takes the later one for a renewal.
func TestKnownTwoRequestsFromBeforeAnElectionAddToAWait(t *testing.T) {
	t.Parallel()
	known.Issue(t, inAnySeed(t, ideal, func(w *world) bool {
		h := w.ordinary()
		var requests [][]byte
		h.tap = func(b []byte) { requests = append(requests, slices.Clone(b)) }
		h.losesDatagram = func([]byte) bool { return true }
		w.await(timing.Late, "two requests", func() bool { return len(requests) >= 2 })
		h.tap, h.losesDatagram = nil, nil
		w.lasting(15*time.Second, w.begin("reboot", true, h), h.powerOff())
		w.blackout(timing.Retry, false)
		w.await(regrouping, "a leader", func() bool { return slices.ContainsFunc(w.controllers, (*controller).leads) })
		for i, late := range []time.Duration{timing.Late, timing.Off} {
			w.after(late, func() { w.leader().receive(h.endpoint(), slices.Clone(requests[i])) })
		}
		w.pass(timing.Lease + timing.Late)
		return len(w.truth.Ledger().Host(h.id).Sessions) > 0
	}))
}

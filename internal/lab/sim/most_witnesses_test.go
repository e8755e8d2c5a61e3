package sim

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// rackOutage is both how long the racks of these stories have no power, and the goal for a change meanwhile.
const rackOutage = 8 * time.Second

// loseRacksWith cuts the power of a host of the first tenant, and of so many witnesses.
func (w *world) loseRacksWith(witnesses int) {
	for _, h := range append(w.witnesses()[:witnesses], w.ordinary()) {
		w.lasting(rackOutage, w.begin("reboot", true, h), h.powerOff())
	}
}

func TestRacksWithAMinorityOfWitnessesHoldABarrierNoLongerThanOneHost(t *testing.T) {
	scriptOn(t, roomy, func(w *world) {
		w.loseRacksWith(rollout.Majority(rollout.PanelSize) - 1)
		w.expectConfirmed(bound)
	})
}

func TestKnownRacksWithMostWitnessesHoldABarrierPastTheirReturn(t *testing.T) {
	t.Parallel()
	known.Issue(t, inAnySeed(t, roomy, func(w *world) bool {
		w.loseRacksWith(rollout.Majority(rollout.PanelSize))
		v := w.barrier()
		w.pass(rackOutage)
		return !w.truth.Enforced(w.tenants[0].id, v)
	}))
}

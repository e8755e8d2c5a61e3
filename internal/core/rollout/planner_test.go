package rollout

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestAnAdvanceIsProposedAgainOnlyIfTheLogRefusedIt(t *testing.T) {
	w := newWatched()
	w.live.Next()
	w.live.AwaitNetwork()
	w.Applied(w.now, w.live.Freeze(), w.live.Events())
	w.hears(1, true, false)
	var p Planner
	proposals := func(d time.Duration) (n int) {
		for end := w.now.Add(d); w.now.Before(end); w.now = w.now.Add(timing.Beat) {
			n += len(p.Advances(w.now, w.Tracker))
		}
		return n
	}
	if n := proposals(timing.Lease); n != 1 {
		t.Errorf("while the log was behind, it was proposed %d times", n)
	}
	p.Refused(w.now)
	if n := proposals(2 * timing.Retry); n != 1 {
		t.Errorf("after a refusal, it was proposed %d times", n)
	}
}

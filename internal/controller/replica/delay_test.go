package replica

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestGrantDelayIsTheWorstOfTheLastSecond(t *testing.T) {
	s := racked(t, 1, 2)
	s.acknowledge(s.up[0], s.state.Ledger().Version())
	s.now = s.now.Add(timing.Renew)
	s.step()
	s.lanes[0].Turn(s.now, new(Outbox))
	for after, want := range []time.Duration{timing.Renew, 0} {
		if got := s.GrantDelay(s.now.Add(time.Duration(after) * timing.Late)); got.Truncate(time.Millisecond) != want {
			t.Errorf("%d s after the answer, it is %v", 2*after, got)
		}
	}
}

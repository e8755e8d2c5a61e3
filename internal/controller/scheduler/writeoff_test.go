package scheduler

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestALineIsTakenToPassWhileAZoneIsWrittenOff(t *testing.T) {
	s, now := New(Config{}), time.Unix(1e9, 0)
	s.recovery = recovery{} // as long after its start
	s.Hear(now, &Backlog{WritesOff: true})
	if soon, later := s.passing(now.Add(timing.Turn)), s.passing(now.Add(timing.Recovery)); !soon || later {
		t.Errorf("whether a line will pass is %v after a second, and %v after a whole recovery", soon, later)
	}
}

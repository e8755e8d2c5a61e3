package replica

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestAReplicaProbesBeforeItIsOverdueAndOldAnswersDoNotCount(t *testing.T) {
	s := upgraded(t)
	s.run(timing.Renew)
	host := s.state.Ledger().HostAt(0).ID
	s.profiles.panel.Seats = []rollout.Seat{{Host: host}}
	answer := &wire.Ack{Stamp: stamp(s.rounds.clock(s.now))}
	s.heard(s.now, host, 0, answer, false)
	if overdue := s.probe(s.now.Add(timing.Retry - timing.Beat)); overdue != 0 || s.stepper.reach.probes != 1 {
		t.Errorf("a beat before it is due, it is %v overdue and has probed %d times", overdue, s.stepper.reach.probes)
	}
	later := s.now.Add(time.Second)
	if s.heard(later, host, 0, answer, false); s.probe(later) != time.Second-timing.Retry {
		t.Error("a copy of an old answer counts as a new one")
	}
}

package replica

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestAReplicaProbesBeforeItIsOverdueAndOldAnswersDoNotCount(t *testing.T) {
	s := newFloods(t)
	answer := &wire.Ack{Stamp: stamp(s.lanes[0].rounds.clock(s.now))}
	hear := func() {
		s.hearFrom(s.slow, answer)
		s.hearTidings(&s.tidings.take()[0])
	}
	s.stepper.reach = reach{}
	hear()
	if overdue := s.probe(s.now.Add(timing.Retry - timing.Beat)); overdue != 0 || s.stepper.reach.probes != 1 {
		t.Errorf("a beat before it is due, it is %v overdue and has probed %d times", overdue, s.stepper.reach.probes)
	}
	s.now = s.now.Add(time.Second)
	hear()
	if s.probe(s.now) != time.Second-timing.Retry {
		t.Error("a copy of an old answer counts as a new one")
	}
}

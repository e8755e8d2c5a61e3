package check

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/known"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// Bug 81. A packet passes 4 s after its rule was revoked, between two healthy hosts. The stall lasted 10 ms.
func TestKnownALateRevocationIsPassedAfterABriefStall(t *testing.T) {
	heldWith := func(stalls ...record.Span) bool {
		s := newScript()
		s.Timing, s.Strained = promised, stalls
		s.change(sec, 6*sec, revoke(80))
		s.packet(5*sec, 5*sec, 80, pass)
		return Run(&s.Record).Held()
	}
	if heldWith() {
		t.Fatal("it is passed with no stall too")
	}
	known.Issue(t, heldWith(record.Span{From: ms(sec), To: ms(sec + 10)}))
}

// Bug 81. Under load, a change may take 5 s though nothing is at fault.
func TestKnownALongWaitIsPassedWithNoFault(t *testing.T) {
	s := newScript()
	s.Timing = promised
	s.change(sec, 6*sec, revoke(80))
	known.Issue(t, Run(&s.Record).Held())
}

package replica

import (
	"slices"
	"testing"
	"time"
)

func TestGapsWidenOnlyWhileUpdatesQueue(t *testing.T) {
	const ms = time.Millisecond
	p := DefaultPacing
	steady := func(trip time.Duration) []time.Duration { return slices.Repeat([]time.Duration{trip}, 100) }
	for name, try := range map[string]struct {
		trips       []time.Duration
		paced, soon time.Duration
	}{
		"a near host":       {steady(ms / 5), p.Gap, p.SmallGap},
		"a far host":        {steady(20 * ms), p.Gap, p.SmallGap},
		"one pause":         {append(steady(ms), 30*ms), p.Gap, p.SmallGap},
		"a short queue":     {append(steady(ms), steady(3*ms)...), p.Gap, 24 * ms},
		"a long queue":      {append(steady(ms), steady(30*ms)...), p.MaxGap, p.MaxGap},
		"a queue, now gone": {slices.Concat(steady(ms), steady(30*ms), steady(ms)), p.Gap, p.SmallGap},
	} {
		var link trips
		for _, trip := range try.trips {
			link.add(trip)
		}
		for u, want := range map[urgency]time.Duration{paced: try.paced, soon: try.soon, atOnce: 0} {
			if got := p.gap(u, link.queueing()).Round(ms); got != want {
				t.Errorf("%s: a gap of %v at urgency %d, want %v", name, got, u, want)
			}
		}
	}
}

func TestAnOldQueueIsForgotten(t *testing.T) {
	var link trips
	for _, trip := range []int{1, 30, 30, 30} {
		link.add(time.Duration(trip) * time.Millisecond)
	}
	if link.queueing() == 0 {
		t.Fatal("slow trips count for nothing")
	}
	link.forget()
	if link.add(30 * time.Millisecond); link.queueing() != 0 {
		t.Errorf("one slow trip after a rest counts as %v of queueing", link.queueing())
	}
}

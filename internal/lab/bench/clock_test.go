package bench

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/record"
)

func TestABusyMomentDoesNotBlurAWholeRun(t *testing.T) {
	const offset = time.Hour
	var clock remoteClock
	for i := range 60 {
		s := clockSample{record.Time(0).Add(time.Duration(i+1) * time.Second), offset, time.Millisecond}
		if i/3 == 10 {
			s.offset, s.doubt = offset+40*time.Millisecond, 50*time.Millisecond
		}
		clock.samples = append(clock.samples, s)
	}
	c := clock.since(0)
	// Three samples go, which leaves a gap of four seconds.
	if got, want := c.uncertainty(), time.Millisecond+4*time.Second/2/maxWander; got != want {
		t.Errorf("the uncertainty is %v, want %v", got, want)
	}
	if busy := clock.samples[31].at; c.local(busy) != busy.Add(offset) {
		t.Errorf("a stamp of the busy moment is off by %v", c.local(busy).Sub(busy.Add(offset)))
	}
}

package clock

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
)

func TestARestartAfterARebootStillLearnsHowLongTheMachineWasOff(t *testing.T) {
	const start, down = time.Minute, day + time.Hour
	block := termOfBlock(&state.Block{Timed: 2, TimedAt: state.TimeOf(noon), Expires: state.TimeOf(noon.Add(day))})
	d := new(Deadlines)
	d.observe(2, noon, boot)
	hearHost(d, 0, 0)
	for _, rebooted := range []bool{true, false} {
		d = Resume(d.Save(), rebooted, boot.Add(start))
		d.observe(2, noon.Add(down), boot.Add(start))
	}
	hearHost(d, down, start)
	if left := d.steadyEnd(block).Sub(boot.Add(start)); left > 0 {
		t.Errorf("the block has %v left", left)
	}
}

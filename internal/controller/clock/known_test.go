package clock

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

// The token lives for a day. The machine was off for two, and its clock says that one hour has passed.
func TestKnownAClockThatIsSetBackInARebootRevivesAToken(t *testing.T) {
	d := new(Deadlines)
	outlived(d, 0, 0)
	d = Resume(d.Save(), true, boot.Add(time.Minute))
	known.Issue(t, !outlived(d, time.Hour, time.Minute))
}

func TestKnownABlockOutlastsItsEndIfEveryMachineRebooted(t *testing.T) {
	block := termOfBlock(&state.Block{Timed: 2, TimedAt: state.TimeOf(noon), Expires: state.TimeOf(noon.Add(day))})
	d, back := new(Deadlines), boot.Add(time.Minute)
	d.observe(2, noon, boot)
	hearHost(d, 0, 0)
	d = Resume(d.Save(), true, back)
	d.observe(2, noon.Add(2*day), back)
	known.Issue(t, d.steadyEnd(block).Sub(back) > time.Hour)
}

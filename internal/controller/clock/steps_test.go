package clock

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

// blockUnder adds the block at a time, by when the clocks have stepped so far.
func (l *leader) blockUnder(stepped, at, life time.Duration) {
	l.stepped = stepped
	l.runUntil(at)
	l.block(at, state.Term{Life: life})
	l.runUntil(at)
}

func TestABlockThatIsAddedAgainUnderSlowClocksServesItsNewLife(t *testing.T) {
	l := newLeader(t)
	l.blockUnder(0, 0, time.Minute)
	l.blockUnder(-2*time.Hour, 10*time.Second, time.Hour)
	l.stepped = 0
	l.liftsAt(10*time.Second + time.Hour)
}

func TestABlockThatIsAddedAgainAfterALeapServesNoLifeTwice(t *testing.T) {
	l := newLeader(t)
	l.blockUnder(0, 0, time.Hour)
	l.blockUnder(day, 59*time.Minute, 2*time.Minute)
	l.liftsAt(61 * time.Minute)
}

func TestKnownABlockThatIsAddedTwiceAfterALeapServesItsLifeAgain(t *testing.T) {
	l := newLeader(t)
	l.blockUnder(0, 0, time.Hour)
	l.blockUnder(day, 58*time.Minute, 2*time.Minute)
	l.blockUnder(day, 59*time.Minute, 2*time.Minute)
	known.Issue(t, l.runUntil(90*time.Minute))
}

func TestABlockThatComesJustAsTheClocksStepBackServesItsLife(t *testing.T) {
	l := newLeader(t)
	l.runUntil(2 * time.Hour)
	l.stepped = -day
	l.block(2*time.Hour, state.Term{Life: time.Hour})
	l.runUntil(2 * time.Hour)
	l.stepped = 0
	l.liftsAt(3 * time.Hour)
}

func TestATokenThatIsMadeJustBeforeASmallStepKeepsItsCount(t *testing.T) {
	d := new(Deadlines)
	d.observe(0, noon.Add(-time.Minute), boot.Add(-time.Minute))
	outlived(d, 0, 0)
	outlived(d, 3*time.Second, time.Second)
	if outlived(d, 0, 20*time.Hour) || !outlived(d, 5*time.Hour, 25*time.Hour) {
		t.Error("a token of a day does not end between its 20th and its 25th hour")
	}
}

package clock

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

var aMinute = model.Term{Life: time.Minute}

func TestOneWrongClockOfTwoEndsAndProlongsNoRule(t *testing.T) {
	for i, wrong := range []time.Duration{2 * day, 2 * day, -2 * day, -2 * day} {
		w := newWorld(t, 0, 2, 0)
		w.change(addRule(1, aMinute), addRule(2, w.until(time.Minute)))
		setClocks(wrong, w.voters[i%2])
		if w.run(10 * time.Second); w.Calendar().Offset() != 0 {
			t.Errorf("the date has moved by %v", w.Calendar().Offset())
		}
		w.change(addRule(3, aMinute))
		setClocks(0, w.voters...)
		w.endsAfter(50*time.Second, func() bool { return w.ruleEnd(1) != 0 && w.ruleEnd(2) != 0 })
		w.endsAfter(9*time.Second, func() bool { return w.ruleEnd(3) != 0 })
	}
}

func TestHostsGetOneTimeIfTwoClocksOfFourAreFast(t *testing.T) {
	w := newWorld(t, 0, 4, 0)
	setClocks(day, w.voters[:2]...)
	w.run(time.Second)
	w.voters[3].down = true
	w.voters[2].restart()
	w.run(time.Second)
	for _, m := range w.upVoters() {
		if now := m.present(); now.Guessed || now.Date() != model.DateOf(w.now) {
			t.Errorf("at %v, %v gives %+v", w.now, m.name, now)
		}
	}
}

func TestNoStepChangesTheLifeOfABlockThatIsAddedAgain(t *testing.T) {
	for _, step := range []time.Duration{2 * time.Hour, -2 * time.Hour} {
		w := newWorld(t, 0, 3, 0)
		w.change(addBlock(1, aMinute))
		setClocks(step, w.voters...)
		for range 3 {
			w.run(10 * time.Second)
			w.change(addBlock(1, model.Term{Life: 3 * time.Second}))
		}
		w.endsAfter(30*time.Second, func() bool { return w.block(1) != nil })
	}
}

func TestAddingABlockAgainAfterTheDateLeaptPastItsEndDoesNotShortenIt(t *testing.T) {
	w := newWorld(t, 0, 1, 0)
	w.change(addBlock(1, w.until(time.Minute)))
	setClocks(2*time.Hour, w.voters...)
	w.run(10 * time.Second)
	w.change(addBlock(1, model.Term{Life: 3 * time.Second}))
	w.endsAfter(50*time.Second, func() bool { return w.block(1) != nil })
}

func TestAnExtendedBlockEndsOnTimeUnderANewController(t *testing.T) {
	w := newWorld(t, 0, 3, 0)
	w.change(addBlock(1, model.Term{Life: 40 * time.Second}))
	w.run(35 * time.Second)
	w.change(addBlock(1, model.Term{Life: 30 * time.Second}))
	w.run(7 * time.Second)
	w.leader = w.voters[1]
	w.leader.name.Controller = 9
	w.leader.reboot()
	w.endsAfter(23*time.Second, func() bool { return w.block(1) != nil })
}

func TestAnEndThatWasGivenAsADateKeepsThatDate(t *testing.T) {
	w := newWorld(t, 0, 1, 0)
	term := w.until(10 * day)
	w.change(addRule(1, term), addBlock(1, term), addRule(2, aMinute), addBlock(2, aMinute))
	counted := w.ruleEnd(2)
	for _, step := range []time.Duration{day, -3*time.Hour - 700*time.Millisecond, 0} {
		setClocks(step, w.voters...)
		w.run(time.Second)
		w.reload()
		cal := w.Calendar()
		if cal.Offset() != step.Round(time.Second) || cal.Until(w.ruleEnd(1)) != term.Expires || w.block(1).Until(cal) != term.Expires {
			t.Errorf("after a step of %v they end at %v and %v, by %+v", step, cal.Until(w.ruleEnd(1)), w.block(1).Until(cal), cal)
		}
		if hosts := w.Ledger().Table(w.tenant).Deadline(w.Group(w.tenant, defaultGroup).ID, rule(1)); model.Time(hosts) != w.ruleEnd(1) {
			t.Error("hosts are not told of the rule's new end")
		}
		if w.ruleEnd(2) != counted || w.block(2).Ends != counted {
			t.Error("an end that was given as a life has moved")
		}
	}
}

func TestALeapOfTheDateLiftsNoBlockUntilItHasStoodForADay(t *testing.T) {
	w := newWorld(t, 0, 1, 0)
	w.change(addBlock(1, w.until(time.Minute)), addBlock(2, w.until(10*day)))
	setClocks(100*day, w.voters...)
	w.endsAfter(time.Minute, func() bool { return w.block(1) != nil })
	w.now = w.now.Add(day - 2*time.Minute)
	w.endsAfter(59*time.Second, func() bool { return w.block(2) != nil })
}

// A machine that was paused, or whose clock drifted for long, is set forward. What is long past must keep its dates.
func TestAStepKeepsTheDatesOfASettingThatHasStoodForADay(t *testing.T) {
	w := newWorld(t, 0, 1, 0)
	then, truly := w.Clock().Reached, w.Calendar().Date(w.Clock().Reached)
	w.now = w.now.Add(2 * day)
	for _, step := range []time.Duration{8 * time.Hour, -8 * time.Hour} {
		setClocks(step, w.voters...)
		w.run(time.Second)
		if cal := w.Calendar(); cal.Date(then) != truly || cal.When(truly) != then || cal.Offset() != step {
			t.Errorf("after a step of %v, %v is dated %v", step, truly, cal.Date(then))
		}
	}
}

func TestSmallStepsOfTheClocksMoveNoLifeByOverOnePercent(t *testing.T) {
	for _, step := range []time.Duration{-90 * time.Millisecond, 90 * time.Millisecond} {
		w := newWorld(t, 0, 1, 0)
		w.addToken(1, 90*time.Second)
		w.each = func() { w.leader.off += step }
		w.endsAfter(90*time.Second, func() bool { return w.works(1) })
	}
}

func TestTheCalendarIsBoundedAndKeepsPeriodsInOrder(t *testing.T) {
	w := newWorld(t, 0, 1, 0)
	for range 400 {
		w.now = w.now.Add(w.between(time.Second, 3*day))
		setClocks(wrongBy(w), w.voters...)
		w.run(Every)
	}
	cal := w.Calendar()
	if len(cal) > 256 {
		t.Errorf("it has %d settings", len(cal))
	}
	for at := noon.Add(-4000 * day); at.Before(noon.Add(5000 * day)); at = at.Add(day) {
		if cal.When(model.DateOf(at)) > cal.When(model.DateOf(at.Add(day))) {
			t.Fatalf("the day from %v ends before it begins", at)
		}
	}
}

func TestAnIdleClusterWithRightClocksLogsOnlyItsTicks(t *testing.T) {
	w := newWorld(t, 0, 3, 7, func(w *world) { w.trip = 50 * time.Millisecond })
	was := w.Ledger().Version()
	w.run(2*model.TickEvery + time.Second)
	if logged := w.Ledger().Version() - was; logged != 2 {
		t.Errorf("it has logged %d commands", logged)
	}
}

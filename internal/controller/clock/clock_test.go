package clock

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
)

const day = 24 * time.Hour

var noon, boot = time.Date(2027, 1, 6, 12, 0, 0, 0, time.UTC), time.Unix(100, 0)

func TestOneWrongClockIsOutvoted(t *testing.T) {
	for _, wrong := range []time.Duration{-time.Hour, 2 * day} {
		for odd := range 3 {
			clocks := [3]time.Time{noon, noon, noon}
			clocks[odd] = noon.Add(wrong)
			var a Agreed
			a.Hear(1, clocks[1], boot)
			a.Hear(2, clocks[2], boot)
			if got := a.Now(clocks[0].Add(time.Hour), boot.Add(time.Hour), true); !got.Equal(noon.Add(time.Hour)) {
				t.Errorf("with clock %d off by %v, and an hour's silence, it is %v", odd, wrong, got)
			}
		}
	}
}

func TestANonVotersClockOutvotesNoVoter(t *testing.T) {
	for _, test := range []struct {
		name   string
		voters []uint64
		heard  []time.Duration
		own    time.Duration
	}{
		{"it is fast beside a lone voter", []uint64{1}, []time.Duration{0}, day},
		{"it is fast, as is one of three", []uint64{1, 2, 3}, []time.Duration{0, 0, day}, day},
		{"one of two is fast", []uint64{1, 2}, []time.Duration{0, day}, 0},
		{"it has heard only a slow one of three", []uint64{1, 2, 3}, []time.Duration{-day}, 0},
	} {
		var a Agreed
		a.Keep(test.voters)
		for i, ahead := range test.heard {
			a.Hear(test.voters[i], noon.Add(ahead), boot)
		}
		if got := a.Now(noon.Add(test.own), boot, false); !got.Equal(noon) {
			t.Errorf("%s: it is %v", test.name, got)
		}
	}
}

func TestLateReadingsDoNotTurnTheTimeBack(t *testing.T) {
	var a Agreed
	hear := func(wall, steady time.Duration) time.Duration {
		a.Hear(1, noon.Add(wall), boot.Add(steady))
		a.Hear(2, noon.Add(wall), boot.Add(steady))
		return a.Now(noon.Add(steady), boot.Add(steady), true).Sub(noon)
	}
	hear(0, 0)
	for sent := time.Second; sent <= time.Minute; sent += time.Second { // after a pause
		if got := hear(sent, time.Minute); got != time.Minute {
			t.Fatalf("got %v", got)
		}
	}
	hear(0, 2*time.Minute)
	if got := hear(3*time.Second, 2*time.Minute+3*time.Second); got != 3*time.Second {
		t.Errorf("both peers have stepped back, and it is %v", got)
	}
	a.Keep(nil)
	if !a.Now(noon, boot, true).Equal(noon) {
		t.Error("removed peers still count")
	}
}

func TestOnlyElapsedTimeDeletesAToken(t *testing.T) {
	for _, test := range []struct {
		name               string
		atFirst, wall, ran time.Duration // since its making; the same; since it was first seen
		want               bool
	}{
		{"it has ended", 0, day + time.Second, day + time.Second, true},
		{"it has ended since a restart", day - time.Hour, day + time.Second, time.Hour + time.Second, true},
		{"the clock steps ahead", 0, 2 * day, time.Hour, false},
		{"the clock is ahead from the start", 2 * day, 2*day + time.Hour, time.Hour, false},
		{"the clock was ahead at the start", day - time.Minute, time.Hour, time.Hour, false},
		{"the clock steps back", 0, -time.Hour, day + time.Hour, true},
	} {
		var d Deadlines
		if outlived(&d, test.atFirst, 0) || outlived(&d, test.wall, test.ran) != test.want {
			t.Errorf("%s: deleted is not %v", test.name, test.want)
		}
	}
}

func TestOnlyElapsedTimeLiftsABlock(t *testing.T) {
	block := &state.Block{Timed: 1, TimedAt: state.TimeOf(noon), Expires: state.TimeOf(noon.Add(day))}
	for _, test := range []struct {
		name               string
		atFirst, wall, ran time.Duration // as for a token
		want               bool
	}{
		{"it has ended", 0, day, day, true},
		{"it has ended since a restart", day - time.Hour, day, time.Hour, true},
		{"the clock steps ahead", 0, 2 * day, time.Hour, false},
		{"its time runs out after such a step", 0, 3 * day, day, true},
		{"the clock is ahead from the start", 2 * day, 2*day + time.Hour, time.Hour, false},
		{"its whole life passes after such a start", 2 * day, 3*day + time.Hour, day + time.Hour, true},
	} {
		var d Deadlines
		d.observe(1, noon.Add(test.atFirst), boot)
		d.observe(2, noon.Add(test.wall), boot.Add(test.ran))
		if boot.Add(test.ran).Before(d.steadyEnd(termOfBlock(block))) == test.want {
			t.Errorf("%s: lifted is not %v", test.name, test.want)
		}
	}
}

func TestHostsAreToldNoTimeThatOneClockAloneHasReached(t *testing.T) {
	var a Agreed
	a.Keep([]uint64{1, 2, 3})
	if _, known := a.ForHosts(noon.Add(day), boot, true); known {
		t.Error("the time is known before any peer is heard")
	}
	a.Hear(2, noon, boot)
	if passed, known := a.ForHosts(noon.Add(day), boot, true); !known || !passed.Equal(noon) {
		t.Errorf("beside a peer that says %v, it is %v", noon, passed)
	}
}

// A block of a week is made at noon, and its controller stops an hour before the end.
func TestABlockKeepsTheTimeThatItServedBeforeARestart(t *testing.T) {
	const week, ran = 7 * day, 7*day - time.Hour
	block := &state.Block{Timed: 2, TimedAt: state.TimeOf(noon), Expires: state.TimeOf(noon.Add(week))}
	for _, test := range []struct {
		name        string
		rebooted    bool
		down, wrong time.Duration // wrong is how far the clock is ahead from then on
		wantLeft    time.Duration
	}{
		{"a restart before the end", false, time.Minute, 0, 59 * time.Minute},
		{"a restart after the end", false, 2 * time.Hour, 0, -time.Hour},
		{"a restart with the clock past the end", false, time.Minute, day, 59 * time.Minute},
		{"a restart with the clock near the end", false, time.Minute, 58 * time.Minute, 59 * time.Minute},
		{"a reboot before the end", true, 10 * time.Minute, 0, 50 * time.Minute},
		{"a reboot after the end", true, 2 * time.Hour, 0, time.Hour},
		{"a reboot with the clock past the end", true, time.Minute, day, time.Hour},
		{"a reboot with the clock far behind", true, time.Minute, -400 * day, time.Hour},
	} {
		d := new(Deadlines)
		d.observe(1, noon, boot)
		d.observe(2, noon.Add(ran), boot.Add(ran))
		steady := boot.Add(ran + test.down)
		if test.rebooted {
			steady = boot
		}
		for restarts := 1; restarts <= 2; restarts++ {
			d = Resume(d.Save(), test.rebooted, steady)
			d.observe(0, noon.Add(ran+test.down+test.wrong), steady) // before the log is replayed
			d.observe(3, noon.Add(ran+test.down+test.wrong), steady)
			if left := d.steadyEnd(termOfBlock(block)).Sub(steady); left != test.wantLeft {
				t.Errorf("%s, %d times: the block has %v left, want %v", test.name, restarts, left, test.wantLeft)
			}
		}
	}
}

// The clock was a week ahead when it was last saved. It is put right, a block is made, and the controller is killed.
func TestASavedSettingSaysNothingOfALaterBlock(t *testing.T) {
	block := &state.Block{Timed: 2, TimedAt: state.TimeOf(noon), Expires: state.TimeOf(noon.Add(time.Hour))}
	d, restart := new(Deadlines), boot.Add(day)
	d.observe(1, noon.Add(6*day), boot)
	d = Resume(d.Save(), false, restart)
	d.observe(2, noon, restart)
	if left := d.steadyEnd(termOfBlock(block)).Sub(restart); left != time.Hour {
		t.Errorf("the block has %v left", left)
	}
}

package clock

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// outlived has a lone controller look at its clocks, and judge a token that was made at noon for a day.
func outlived(d *Deadlines, wall, steady time.Duration) bool {
	d.observe(1, noon.Add(wall), boot.Add(steady))
	d.HearPassed(noon.Add(wall), boot.Add(steady))
	return d.Outlived(&state.Token{Made: 1, Created: state.TimeOf(noon), Expires: state.TimeOf(noon.Add(day))}, noon.Add(wall), boot.Add(steady))
}

// hearHost reads the clock of a host that has been up since noon.
func hearHost(d *Deadlines, sinceNoon, steady time.Duration) {
	d.HearHosts(map[id.Token]time.Duration{7: steady - sinceNoon}, boot.Add(steady))
}

func TestAClockThatIsSetBackRevivesNoToken(t *testing.T) {
	for _, test := range []struct {
		name             string
		rebooted, hostUp bool
		down, atStart    time.Duration // atStart is what the time of day says of that
		want             bool
	}{
		{"it ended between two processes", false, false, 2 * day, 2 * day, true},
		{"the clock was set back between them too", false, false, 2 * day, time.Hour, true},
		{"it ended while every machine was off", true, false, 2 * day, 2 * day, true},
		{"only a host knows that it has ended", true, true, 2 * day, 0, true},
		{"the steady clock knows that the start's time was wrong", false, false, time.Hour, 2 * day, false},
		{"a host knows that", true, true, time.Hour, 2 * day, false},
	} {
		d, start := new(Deadlines), test.down
		outlived(d, 0, 0)
		hearHost(d, 0, 0)
		if test.rebooted {
			start = time.Minute
		}
		d = Resume(d.Save(), test.rebooted, boot.Add(start))
		for _, up := range []time.Duration{0, patience} {
			if outlived(d, test.atStart+up, start+up); test.hostUp {
				hearHost(d, test.down+up, start+up)
			}
		}
		if outlived(d, time.Hour, start+time.Minute) != test.want {
			t.Errorf("%s: ended is not %v", test.name, test.want)
		}
	}
}

func TestAClockThatIsSetBackEndsNoNewToken(t *testing.T) {
	var d Deadlines
	d.observe(1, noon, boot)
	d.observe(1, noon.Add(day), boot.Add(day))
	d.observe(2, noon, boot.Add(day))
	if d.Outlived(&state.Token{Made: 2, Created: state.TimeOf(noon), Expires: state.TimeOf(noon.Add(time.Hour))}, noon, boot.Add(day)) {
		t.Error("a token that was made just after the step has ended")
	}
}

// The leader is a day back at once, makes a token, and is followed 3 s later.
func TestAControllerThatFollowsAStepLateEndsNoNewToken(t *testing.T) {
	var d Deadlines
	d.observe(1, noon, boot)
	for _, ran := range []time.Duration{day, day + time.Second, day + 2*time.Second} {
		d.observe(2, noon.Add(ran), boot.Add(ran))
	}
	agreed, steady := noon.Add(3*time.Second), boot.Add(day+3*time.Second)
	d.observe(2, agreed, steady)
	for made, want := range map[id.Version]bool{1: true, 2: false} {
		if d.Outlived(&state.Token{Made: made, Created: state.TimeOf(noon), Expires: state.TimeOf(noon.Add(time.Hour))}, agreed, steady) != want {
			t.Errorf("that the token of version %d has ended is not %v", made, want)
		}
	}
}

func TestAStepBackJustAfterItsMakingLengthensNoToken(t *testing.T) {
	var d Deadlines
	d.observe(0, noon, boot)
	outlived(&d, time.Second-time.Hour, time.Second)
	if !outlived(&d, day+time.Minute-time.Hour, day+time.Minute) {
		t.Error("the token has outlasted its day")
	}
}

func TestABriefLeapEndsNoTokenAtAControllerThatMissedItsMaking(t *testing.T) {
	var d Deadlines
	if outlived(&d, time.Hour, 0) || outlived(&d, 2*day, time.Minute) || outlived(&d, time.Hour+2*time.Minute, 2*time.Minute) {
		t.Error("the token has ended")
	}
}

func TestOneControllersWrongStartEndsNoToken(t *testing.T) {
	var d Deadlines
	d.observe(1, noon.Add(2*day), boot) // before it has heard its peers
	if outlived(&d, time.Hour, time.Second) {
		t.Error("the token has ended")
	}
}

// A block of a day is made at noon, and its controller loses power at once.
func TestAHostsClockTellsHowLongTheControllerWasOff(t *testing.T) {
	block := termOfBlock(&state.Block{Timed: 2, TimedAt: state.TimeOf(noon), Expires: state.TimeOf(noon.Add(day))})
	for _, test := range []struct {
		name        string
		saved       id.Version
		down, wrong time.Duration
		least, most time.Duration
	}{
		{"it ended meanwhile", 2, day + time.Hour, 0, -time.Hour, 0},
		{"it came after the last save too", 1, day + time.Hour, 0, -time.Hour, 0},
		{"the clock is wrongly past the end", 2, time.Hour, day, 23 * time.Hour, 23*time.Hour + time.Minute},
		{"the clock is wrongly near the end", 2, time.Hour, 22 * time.Hour, 23 * time.Hour, 23*time.Hour + time.Minute},
	} {
		const start = time.Minute
		d := new(Deadlines)
		d.observe(test.saved, noon, boot)
		hearHost(d, 0, 0)
		d = Resume(d.Save(), true, boot.Add(start))
		d.observe(2, noon.Add(test.down+test.wrong), boot.Add(start))
		hearHost(d, test.down-5*time.Second, start) // a request that is late
		hearHost(d, test.down+patience, start+patience)
		if left := d.steadyEnd(block).Sub(boot.Add(start)); left < test.least || left > test.most {
			t.Errorf("%s: the block has %v left", test.name, left)
		}
	}
}

// The token is made at noon, ten days after a reboot, by a release that recorded no version for it.
func TestAnUndatedTokenLivesFromItsMakingAndNotFromAnEarlierReboot(t *testing.T) {
	token := &state.Token{Created: state.TimeOf(noon), Expires: state.TimeOf(noon.Add(day))}
	d := new(Deadlines)
	d.observe(1, noon.Add(-11*day), boot)
	d = Resume(d.Save(), true, boot)
	d.observe(2, noon.Add(-10*day), boot)
	for i, step := range []struct {
		wall, ran time.Duration
		want      bool
	}{{time.Hour, time.Hour, false}, {2 * day, 2 * time.Hour, false}, {3 * time.Hour, day + time.Hour, true}} {
		agreed, steady := noon.Add(step.wall), boot.Add(10*day+step.ran)
		d.observe(id.Version(3+i), agreed, steady)
		if d.Outlived(token, agreed, steady) != step.want {
			t.Errorf("after %v, with the clock %v past its making, outlived is not %v", step.ran, step.wall, step.want)
		}
	}
}

// Each of two reboots takes 13 hours. A block of a day is made before each.
func TestAHostsClockTellsHowLongTwoRebootsTook(t *testing.T) {
	const off = 13 * time.Hour
	d := new(Deadlines)
	d.observe(1, noon, boot)
	hearHost(d, 0, 0)
	for _, passed := range []time.Duration{off, 2 * off} {
		d = Resume(d.Save(), true, boot)
		d.observe(2, noon.Add(passed), boot)
	}
	hearHost(d, 2*off, 0)
	hearHost(d, 2*off+patience, patience)
	if left := d.steadyEnd(term{1, noon, noon.Add(day)}).Sub(boot); left > 0 {
		t.Errorf("the first block has %v left", left)
	}
	if left := d.steadyEnd(term{2, noon.Add(off), noon.Add(off + day)}).Sub(boot); left != day-off {
		t.Errorf("the second block has %v left", left)
	}
}

// The settings lack the block's version, and each of two reboots takes an hour.
func TestAnUnsavedBlockKeepsItsTimeAcrossTwoReboots(t *testing.T) {
	const life = 90 * time.Minute
	for name, test := range map[string]struct {
		made, between, last time.Duration // by the time of day
		ended               bool
	}{
		"all clocks are right":                    {time.Second, time.Hour, 2 * time.Hour, true},
		"a clock between that is behind dated it": {time.Minute, time.Minute, 2 * time.Hour, false},
		"the last clock is wrong":                 {time.Second, time.Hour, 3 * time.Hour, false},
	} {
		d := new(Deadlines)
		d.observe(1, noon, boot)
		hearHost(d, 0, 0)
		for i, wall := range []time.Duration{test.between, test.last} {
			d = Resume(d.Save(), true, boot)
			d.observe(id.Version(1+i), noon.Add(wall), boot)
		}
		hearHost(d, 2*time.Hour, 0)
		hearHost(d, 2*time.Hour+patience, patience)
		if left := d.steadyEnd(term{2, noon.Add(test.made), noon.Add(test.made + life)}).Sub(boot); left <= 0 != test.ended {
			t.Errorf("%s: the block has %v left", name, left)
		}
	}
}

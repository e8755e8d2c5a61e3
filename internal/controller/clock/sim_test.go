package clock

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

const faults = 12

var seeds = flag.Uint64("seeds", 50, "how many histories of clocks to try")

// TestLivesAndDatesFollowTrueTime steps and reboots the clocks of one to five voters and of hosts, within the assumption of docs/guarantees.md.
func TestLivesAndDatesFollowTrueTime(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			h := newHistory(t, seed)
			for range faults {
				h.addLives()
				h.fault()
				h.run(h.between(time.Second, 30*time.Second))
			}
			h.finish()
		})
	}
}

// history is a world under random faults, and the truth about it.
type history struct {
	*world
	// drifts says that steady clocks run up to 1% off.
	drifts bool
	lives  []*life
	events []event
	// founded is the cluster's first time.
	founded model.Time
	// running is since when a leader has known the time, and rightDate since when it has known the true date. Each is zero while it does not.
	running, rightDate time.Time
	// wasFast is when the date was last ahead of the true one.
	wasFast time.Time
	// checked is long ago only after an outage.
	checked time.Time
	// struck is how many faults there have been.
	struck int
}

// life is that of a rule, a block or a token.
type life struct {
	what       string
	n          int
	began, end time.Time
	// until says that it was given as a date, and misdated that the cluster's date was wrong then.
	until, misdated bool
	// ahead is how far the date was then ahead of the true one, and struck how many faults there had been.
	ahead  time.Duration
	struck int
	// owed is the ttl with which a block was added again, until a leader with the time has seen that committed.
	owed  time.Duration
	lasts func() bool
	ended bool
}

func (l *life) String() string {
	return fmt.Sprintf("%s %d (from %v to %v; until: %v, misdated: %v)", l.what, l.n, l.began.Sub(noon), l.end.Sub(noon), l.until, l.misdated)
}

// event is a command, by which the history and usage date what happened.
type event struct {
	at     model.Time
	truly  time.Time
	struck int
}

func newHistory(t *testing.T, seed uint64) *history {
	h := &history{drifts: seed%2 == 1}
	h.world = newWorld(t, seed, 1+int(seed/2%5), []int{0, 1, 2, 3, 7}[seed/10%5], func(w *world) {
		w.trip = []time.Duration{0, 2 * time.Millisecond, 100 * time.Millisecond}[w.IntN(3)]
		for _, m := range w.machines() {
			if h.drifts {
				m.rate = 0.99 + w.Float64()/50
			}
		}
		if w.IntN(4) == 0 { // The cluster is founded under a clock that is wrong.
			w.voters[0].off = wrongBy(w)
		}
	})
	h.each, h.founded = h.check, h.Calendar()[0].From
	setClocks(0, h.voters[0])
	h.run(time.Second)
	return h
}

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.Int64N(int64(most-least)))
}

func wrongBy(w *world) time.Duration {
	most := []time.Duration{time.Hour, 2 * day, 3650 * day}[w.IntN(3)]
	return w.between(most/20, most) * time.Duration(1-2*w.IntN(2))
}

// some picks so many machines at random.
func (w *world) some(n int, of []*machine) []*machine {
	of = slices.Clone(of)
	w.Shuffle(len(of), func(i, j int) { of[i], of[j] = of[j], of[i] })
	return of[:n]
}

func (h *history) fault() {
	all, voters := h.machines(), h.voters
	h.struck++
	switch h.IntN(8) {
	case 0: // Any clocks are wrong, each in its own way.
		for _, m := range h.some(1+h.IntN(len(all)), all) {
			m.off = wrongBy(h.world)
		}
	case 1: // Half of the voters, or most, follow one wrong source.
		setClocks(wrongBy(h.world), h.some(len(voters)/2+h.IntN(2), voters)...)
	case 2:
		setClocks(0, all...)
	case 3:
		h.leader = voters[h.IntN(len(voters))]
		h.leader.restart()
		h.reload()
	case 4, 5: // Any machines but one reboot, and come back with any clock.
		off := h.some(h.IntN(len(all)), all)
		h.powerOff(h.between(time.Second, 3*time.Minute), off...)
		for _, m := range off {
			m.off = wrongBy(h.world) * time.Duration(h.IntN(2))
		}
		h.run(5 * time.Second)
	case 6, 7:
		h.cutPower()
	}
	if h.leader.present().Guessed {
		h.t.Fatal("the clock is still stopped")
	}
}

// cutPower reboots every machine. Either most voters' and witnesses' clocks run on, right or not, or no two agree and the operator steps in.
func (h *history) cutPower() {
	setClocks(0, h.some(len(h.voters)/2+1, h.voters)...) // The date is not wrong across the cut.
	h.run(3 * time.Second)
	h.powerOff(h.between(time.Second, 3*time.Minute), h.machines()...)
	electors := h.machines()[:len(h.voters)+min(len(h.hosts), 5)]
	reset := h.some(h.IntN((len(electors)+1)/2), electors)
	lost := len(electors) > 1 && h.IntN(4) == 0
	if lost {
		reset = electors
	}
	same := wrongBy(h.world)
	for i, m := range reset {
		if m.off += same; lost {
			m.off += same * time.Duration(i)
		}
	}
	h.run(5 * time.Second)
	if !lost {
		return
	}
	if h.addLives(); !h.leader.present().Guessed {
		h.t.Fatal("the clock goes on, though no two machines agree")
	}
	h.must(apply.Command{StartClock: model.DateOf(h.now)})
}

func (h *history) addLives() {
	guessed, misdated := h.leader.present().Guessed, h.rightDate.IsZero()
	for _, what := range []string{"rule", "block", "token"} {
		length := h.between(2*time.Second, 4*time.Minute).Truncate(time.Millisecond)
		l := &life{what: what, n: len(h.lives) + 1, began: h.now, end: h.now.Add(length), until: what != "token" && h.IntN(3) == 0, misdated: misdated}
		l.ahead, l.struck = h.leader.present().Date().Time().Sub(h.now), h.struck
		term := model.Term{Life: length}
		if l.until {
			term = model.Term{Expires: model.DateOf(l.end)}
		}
		var result model.Result
		switch what {
		case "rule":
			result, l.lasts = h.change(addRule(l.n, term)), func() bool { return h.ruleEnd(l.n) != 0 }
		case "token":
			result, l.lasts = h.addToken(l.n, length), func() bool { return h.TokenWithHash(secret(l.n)) != nil }
		case "block":
			again := slices.IndexFunc(h.lives, func(had *life) bool { return had.what == what && !had.until && !had.ended })
			if again >= 0 && !l.until && !guessed && h.IntN(2) == 0 {
				had := h.lives[again]
				if h.change(addBlock(had.n, term)); l.end.After(had.end) {
					had.end = l.end
				}
				had.owed = length
				continue
			}
			result, l.lasts = h.change(addBlock(l.n, term)), func() bool { return h.block(l.n) != nil }
		}
		switch {
		case guessed && (result.Err == nil || result.Err.Code != model.CodeNotReady && !l.until):
			h.t.Fatalf("while the clock is stopped, a %s gets %v", what, result.Err)
		case result.Err == nil:
			h.lives = append(h.lives, l)
		case !guessed && (!l.until || !misdated):
			h.t.Fatal(result.Err)
		}
	}
	if !guessed {
		h.events = append(h.events, event{h.Clock().Reached, h.now, h.struck})
	}
}

// doubt is how far a length of time may be off: by the wall clocks' marks at a power cut, and by the clocks' rates.
func (h *history) doubt(length time.Duration) time.Duration {
	doubt := 2 * time.Second
	if h.drifts {
		doubt += time.Second + length/50
	}
	return doubt
}

// lost is how far the clock may have fallen behind since so many faults. A mark is never late, so each handover of the time may lose a round trip.
func (h *history) lost(struck int) time.Duration { return time.Duration(h.struck-struck) * h.trip }

func since(was time.Time, holds bool, now time.Time) time.Time {
	switch {
	case !holds:
		return time.Time{}
	case was.IsZero():
		return now
	}
	return was
}

func (h *history) check() {
	now := h.leader.present()
	runs := h.hasQuorum() && !h.leader.down && !now.Guessed && h.now.Sub(h.checked) < time.Second
	h.checked = h.now
	ahead := now.Date().Time().Sub(h.now)
	h.running, h.rightDate = since(h.running, runs, h.now), since(h.rightDate, runs && ahead.Abs() < 2*time.Second, h.now)
	if !now.Guessed && ahead >= 2*time.Second {
		h.wasFast = h.now
	}
	for _, m := range h.upVoters() {
		if theirs := m.present(); runs && h.now.Sub(h.running) > time.Second && !theirs.Guessed && theirs.Time.Sub(now.Time).Abs() > 3*Slack {
			h.t.Fatalf("two controllers give hosts times that are %v apart", theirs.Time.Sub(now.Time))
		}
	}
	for _, l := range h.lives {
		if l.ended {
			continue
		}
		if l.owed != 0 && h.hasQuorum() && !now.Guessed { // The log cannot tell a commit just before an outage from one at its end.
			l.end, l.owed = slices.MaxFunc([]time.Time{l.end, h.now.Add(l.owed)}, time.Time.Compare), 0
		}
		late, doubt, able := h.now.Sub(l.end), h.doubt(h.now.Sub(l.began)), h.running
		if l.until {
			able, doubt = h.rightDate, h.doubt(h.now.Sub(noon))
		}
		// A rule that ends at a date does so by the cluster's. A block goes by the date under which it was given, and follows no leap.
		mayEndEarly := l.until && (l.what == "rule" && !h.wasFast.Before(l.began) || l.what == "block" && -late <= l.ahead+doubt)
		mayStay := able.IsZero() || h.now.Sub(able) < time.Second || l.until && l.what == "block" && l.misdated && !h.tookBack(l)
		l.ended = !l.lasts()
		switch lasts := !l.ended; {
		case !lasts && late < -doubt && !mayEndEarly:
			h.t.Fatalf("%v has ended %v early, by %+v", l, -late, h.Calendar())
		case late > doubt+h.lost(l.struck) && (lasts && !mayStay || l.what == "token" && h.works(l.n)):
			h.t.Fatalf("%v outlasts its end by %v, by %+v", l, late, h.Calendar())
		}
	}
}

// tookBack reports whether the setting under which a block was added is no longer in the calendar.
func (h *history) tookBack(l *life) bool {
	b := h.block(l.n)
	return b == nil || !slices.ContainsFunc(h.Calendar(), func(s model.Setting) bool { return s.From >= b.TimedAt })
}

// finish mends the clocks, lets all lives end, and compares every date and every period of a bill with the truth.
func (h *history) finish() {
	setClocks(0, h.machines()...)
	h.run(4*time.Minute + h.doubt(time.Hour) + h.lost(0))
	cal, doubt := h.Calendar(), h.doubt(h.now.Sub(noon))+h.lost(0)
	for i, e := range h.events {
		if off := cal.Date(e.at).Time().Sub(e.truly); off.Abs() > doubt {
			h.t.Errorf("what happened at %v is dated %v off, by %+v", e.truly, off, cal)
		}
		for _, from := range h.events[:i] {
			length := e.truly.Sub(from.truly)
			if ran := e.at.Sub(from.at); ran-length > h.doubt(length) || length-ran > h.doubt(length)+h.lost(from.struck) {
				h.t.Errorf("a VM that ran for %v is billed for %v", length, ran)
			}
		}
		// All times before the cluster's first give the same bill.
		if off := max(cal.When(model.DateOf(e.truly)), h.founded).Sub(e.at); off.Abs() > doubt {
			h.t.Errorf("a bill up to %v ends %v off, by %+v", e.truly, off, cal)
		}
	}
}

package state

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// The leader stamps each command with its steady clock, and the log has a mark for each controller that turns such a reading
// into the cluster's time. So no wall clock has a say in that time. Package clock keeps the marks right.
//
// A leader that has rebooted has no mark, and until it gets one the clock is stopped. Its commands are then dated by its guess,
// but nothing that has an end can be made or used, and nothing ends.

// Clock is the cluster's. Its lists are replaced whole.
type Clock struct {
	// Reached is the time of the last command that had one.
	Reached Time `cbor:"1,keyasint,omitempty"`
	// Stopped is zero while the clock runs, and otherwise the earliest guess that has dated a command since.
	Stopped  Time         `cbor:"2,keyasint,omitempty"`
	Steady   []SteadyMark `cbor:"3,keyasint,omitempty"`
	Walls    []WallMark   `cbor:"4,keyasint,omitempty"`
	Calendar Calendar     `cbor:"5,keyasint,omitempty"`
	// Set is the version that last changed the marks.
	Set id.Version `cbor:"6,keyasint,omitempty"`
	// Ticked is when undated keys last aged.
	Ticked Time `cbor:"7,keyasint,omitempty"`
	// Restored says that the voters' wall clocks have yet to agree with the date since a restore. Until then no one clock is believed.
	Restored bool `cbor:"8,keyasint,omitempty"`
	// Former has the controllers that the last restore replaced. The machine of one may have become the new controller's without a reboot.
	Former []uint64 `cbor:"9,keyasint,omitempty"`
}

// SteadyMark is the cluster's time at which a steady clock read zero.
type SteadyMark struct {
	Clock SteadyClock `cbor:"1,keyasint"`
	Zero  Time        `cbor:"2,keyasint"`
}

// Machine names a controller or a host.
type Machine struct {
	Controller uint64  `cbor:"1,keyasint,omitempty"`
	Host       id.Host `cbor:"2,keyasint,omitempty"`
}

// WallMark is how far a machine's wall clock was ahead of the cluster's. It is of use only once every machine has rebooted.
type WallMark struct {
	Machine Machine       `cbor:"1,keyasint"`
	Ahead   time.Duration `cbor:"2,keyasint,omitempty"`
}

// Offline stamps a command that no leader logs. No mark names it, so the command's time counts as a guess.
const Offline SteadyClock = math.MaxUint64

// Clock returns the cluster's. Callers only read it.
func (s *State) Clock() *Clock { return &s.clock }

// Calendar dates the state's times, and those of the history and of usage.
func (s *State) Calendar() Calendar { return s.clock.Calendar }

// Read turns a steady clock's reading into the cluster's time, if that clock has a mark.
func (k *Clock) Read(r SteadyReading) (_ Time, marked bool) {
	for _, m := range k.Steady {
		if m.Clock == r.Clock {
			return m.Zero + Time(r.MS), true
		}
	}
	return 0, false
}

// Present is what one controller knows of the time.
type Present struct {
	Time Time
	// Guessed says that only its own wall clock has given Time. Nothing may then end by that, nor work because of it.
	Guessed  bool
	Calendar Calendar
}

// Date is that of the present.
func (p Present) Date() Date { return p.Calendar.Until(p.Time) }

// Present takes a controller's clocks.
func (k *Clock) Present(steady SteadyReading, wall func() time.Time) Present {
	t, marked := k.Read(steady)
	if !marked {
		t = k.Calendar.End(DateOf(wall()))
	}
	return Present{max(t, k.Reached, 1), !marked, k.Calendar}
}

// readClock comes before every command, even one that is refused. One that has no stamp is taken at its word.
func (w *write) readClock(c *Command) {
	k, at, runs := &w.clock, c.At, true
	if c.Steady.Clock != 0 {
		if c.Genesis != nil && w.ledger.Epoch() == 0 {
			k.restart(c.Steady, c.At)
		}
		read, marked := k.Read(c.Steady)
		at, runs = max(cmp.Or(read, c.At), k.Reached), marked
	}
	w.at = at
	w.ledger.Date(int64(at))
	if !runs {
		k.Stopped = min(cmp.Or(k.Stopped, at), at)
		return
	}
	if k.Stopped != 0 {
		w.restartRests(k.Stopped)
	}
	k.Reached, k.Stopped = max(k.Reached, at), 0
}

// restart has the clock go on from a time that no steady clock has counted up to.
func (k *Clock) restart(r SteadyReading, at Time) {
	k.Steady, k.Calendar, k.Ticked = []SteadyMark{{r.Clock, at - Time(r.MS)}}, k.Calendar.afterGap(at), at
}

// restore forgets the wall clocks, whose machines may be gone for good.
func (k *Clock) restore(replaced []*Controller) {
	k.Walls, k.Restored, k.Former = nil, true, nil
	for _, c := range replaced {
		k.Former = append(k.Former, c.Node)
	}
}

// checkClock refuses what needs the time while the clock is stopped.
func (s *State) checkClock() *Error {
	if s.clock.Stopped == 0 {
		return nil
	}
	return refuse(CodeNotReady, "", "%s", NoTime)
}

// NoTime tells a client why something that has an end cannot be made or used.
const NoTime = "the cluster has yet to learn how long its controllers were off, and until then nothing that expires can be made or used; " +
	"try again in a moment, and if that lasts, ask the operator to look at `palisade status`"

// SetClock is the leader's upkeep of the clock.
type SetClock struct {
	// After is Clock.Set as the leader saw it. The command does nothing if that has changed.
	After  id.Version    `cbor:"1,keyasint,omitempty"`
	Steady []SteadyMark  `cbor:"2,keyasint,omitempty"`
	Walls  []WallMark    `cbor:"3,keyasint,omitempty"`
	Offset time.Duration `cbor:"4,keyasint,omitempty"`
	// AfterGap says that wall clocks have given the one steady mark. It then does nothing unless the clock is stopped.
	AfterGap bool `cbor:"5,keyasint,omitempty"`
	// Agreed says that most voters' wall clocks show the date.
	Agreed bool `cbor:"6,keyasint,omitempty"`
}

func (w *write) setClock(c *Command) {
	k, set := &w.clock, c.SetClock
	if set.After != k.Set {
		return
	}
	if set.AfterGap {
		at, own := (&Clock{Steady: set.Steady}).Read(c.Steady)
		if !own || k.Stopped == 0 {
			return
		}
		k.restart(c.Steady, max(at, k.Reached))
	} else {
		k.Steady = set.Steady
	}
	k.Set, k.Restored = w.version, k.Restored && !set.Agreed
	w.markWalls(set.Walls)
	w.readClock(c)
	if k.Stopped != 0 {
		return
	}
	if by := w.setDate(set.Offset); by != 0 {
		w.record(id.Fleet, fmt.Sprintf("move the date by %v, as most voters' clocks have moved", by.Round(time.Second)))
	}
	if w.at.Sub(k.Ticked) >= TickEvery {
		k.Ticked = w.at
		w.tickKeys()
	}
}

// markWalls leaves out the hosts that have been removed.
func (w *write) markWalls(marks []WallMark) {
	w.clock.Walls = nil
	for _, m := range marks {
		if m.Machine.Host == 0 || w.hosts.Get(m.Machine.Host) != nil {
			w.clock.Walls = append(w.clock.Walls, m)
		}
	}
}

// startClock takes the operator's word for the date. If that is earlier than the clock had reached, no time counts as having passed.
func (w *write) startClock(c *Command) *Error {
	k := &w.clock
	if k.Stopped == 0 {
		return refuse(CodeConflict, "", "the cluster's clock is running, and says %s; its date follows the clocks of most voters, so set those", k.Calendar.Until(w.at))
	}
	k.Set = w.version
	k.restart(c.Steady, max(k.Calendar.End(c.StartClock), k.Reached))
	w.readClock(c)
	w.setDate(Time(c.StartClock).Sub(w.at))
	w.record(id.Fleet, fmt.Sprintf("start the cluster's clock at %s", c.StartClock))
	return nil
}

// setDate also moves the ends of the rules that were given a date, so that they keep it.
func (w *write) setDate(offset time.Duration) (by time.Duration) {
	k := &w.clock
	was := k.Calendar.Offset()
	if (offset - was).Abs() <= DateTolerance {
		return 0
	}
	k.Calendar = k.Calendar.set(w.at, offset)
	by = k.Calendar.Offset() - was
	w.moveRules(-by)
	return by
}

// moveRules is a change like any other for each tenant, since hosts know when rules end.
func (w *write) moveRules(by time.Duration) {
	editors := editors{}
	for due := range w.expiringGroups.All() {
		if slices.ContainsFunc(w.findGroup(due.group).deadlines, func(d ruleDeadline) bool { return !d.counted }) {
			g, _ := editors.of(w, due.tenant).editGroup(GroupRef{ID: due.group})
			for i, d := range g.deadlines {
				if !d.counted {
					g.deadlines[i].expires = max(d.expires.Add(by), 1)
				}
			}
		}
	}
	editors.store(w)
}

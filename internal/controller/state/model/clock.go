package model

import (
	"math"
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

// Restart has the clock go on from a time that no steady clock has counted up to.
func (k *Clock) Restart(r SteadyReading, at Time) {
	k.Steady, k.Calendar, k.Ticked = []SteadyMark{{r.Clock, at - Time(r.MS)}}, k.Calendar.afterGap(at), at
}

// Restore forgets the wall clocks, whose machines may be gone for good.
func (k *Clock) Restore(replaced []*Controller) {
	k.Walls, k.Restored, k.Former = nil, true, nil
	for _, c := range replaced {
		k.Former = append(k.Former, c.Node)
	}
}

// NoTime tells a client why something that has an end cannot be made or used.
const NoTime = "the cluster has yet to learn how long its controllers were off, and until then nothing that expires can be made or used; " +
	"try again in a moment, and if that lasts, ask the operator to look at `palisade status`"

// An attempt with no date cannot be told from a new request once its key is forgotten. So the answer to an undated key is
// kept for a day whatever else happens, and a sender that has used up its room is refused instead.
//
// The day is counted in ticks of the cluster's clock, so an outage only lengthens it.
const (
	// TickEvery is the least time between two ticks. The leader logs SetClock that often, even if nothing else happens.
	TickEvery = 10 * time.Minute
	// KeyTicksKept ticks span 24 hours, with room for a clock that runs 2% fast.
	KeyTicksKept = 148
)

// SteadyClock names a clock that never steps: one controller's, in one boot. Zero is none.
type SteadyClock uint64

// SteadyReading can be compared only with another of the same Clock.
type SteadyReading struct {
	Clock SteadyClock `cbor:"1,keyasint,omitempty"`
	MS    int64       `cbor:"2,keyasint,omitempty"`
}

package apply

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// readClock comes before every command, even one that is refused. One that has no stamp is taken at its word.
func (w *write) readClock(c *Command) {
	k, at, runs := &w.Settings().Clock, c.At, true
	if c.Steady.Clock != 0 {
		if c.Genesis != nil && w.Ledger().Epoch() == 0 {
			k.Restart(c.Steady, c.At)
		}
		read, marked := k.Read(c.Steady)
		at, runs = max(cmp.Or(read, c.At), k.Reached), marked
	}
	w.at = at
	w.Ledger().Date(int64(at))
	if !runs {
		k.Stopped = min(cmp.Or(k.Stopped, at), at)
		return
	}
	if k.Stopped != 0 || w.EndsOutage(at) {
		w.Settings().ServedSince = at
	}
	if k.Stopped != 0 {
		w.restartRests(k.Stopped)
		w.restartSchedules()
		w.Settings().UnsettledAt = w.at
		if w.Settings().ForgetsIdentities {
			w.forgetIdentities(false)
		}
	}
	k.Reached, k.Stopped = max(k.Reached, at), 0
}

// SetClock is the leader's upkeep of the clock.
type SetClock struct {
	// After is Clock.Set as the leader saw it. The command does nothing if that has changed.
	After  id.Version         `cbor:"1,keyasint,omitempty"`
	Steady []model.SteadyMark `cbor:"2,keyasint,omitempty"`
	Walls  []model.WallMark   `cbor:"3,keyasint,omitempty"`
	Offset time.Duration      `cbor:"4,keyasint,omitempty"`
	// AfterGap says that wall clocks have given the one steady mark. It then does nothing unless the clock is stopped.
	AfterGap bool `cbor:"5,keyasint,omitempty"`
	// Agreed says that most voters' wall clocks show the date.
	Agreed bool `cbor:"6,keyasint,omitempty"`
}

func (w *write) setClock(c *Command) {
	k, set := &w.Settings().Clock, c.SetClock
	if set.After != k.Set {
		return
	}
	if set.AfterGap {
		at, own := (&model.Clock{Steady: set.Steady}).Read(c.Steady)
		if !own || k.Stopped == 0 {
			return
		}
		k.Restart(c.Steady, max(at, k.Reached))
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
	if w.at.Sub(k.Ticked) >= model.TickEvery {
		k.Ticked = w.at
		w.tickKeys()
	}
}

// markWalls leaves out the hosts that have been removed.
func (w *write) markWalls(marks []model.WallMark) {
	w.Settings().Clock.Walls = nil
	for _, m := range marks {
		if m.Machine.Host == 0 || w.HostEntry(m.Machine.Host) != nil {
			w.Settings().Clock.Walls = append(w.Settings().Clock.Walls, m)
		}
	}
}

// startClock takes the operator's word for the date. If that is earlier than the clock had reached, no time counts as having passed.
func (w *write) startClock(c *Command) *model.Error {
	k := &w.Settings().Clock
	if k.Stopped == 0 {
		return model.Refuse(model.CodeConflict, "", "the cluster's clock is running, and says %s; its date follows the clocks of most voters, so set those", k.Calendar.Until(w.at))
	}
	k.Set = w.version
	k.Restart(c.Steady, max(k.Calendar.End(c.StartClock), k.Reached))
	w.readClock(c)
	w.setDate(model.Time(c.StartClock).Sub(w.at))
	w.record(id.Fleet, fmt.Sprintf("start the cluster's clock at %s", c.StartClock))
	return nil
}

// setDate also moves the ends of the rules that were given a date, so that they keep it.
func (w *write) setDate(offset time.Duration) (by time.Duration) {
	k := &w.Settings().Clock
	was := k.Calendar.Offset()
	if (offset - was).Abs() <= model.DateTolerance {
		return 0
	}
	k.Calendar = k.Calendar.Set(w.at, offset)
	by = k.Calendar.Offset() - was
	w.moveRules(-by)
	return by
}

// moveRules is a change like any other for each tenant, since hosts know when rules end.
func (w *write) moveRules(by time.Duration) {
	editors := editors{}
	for due := range w.ExpiringGroups() {
		if slices.ContainsFunc(w.FindGroup(due.Group).Ends, func(d model.RuleDeadline) bool { return !d.Counted }) {
			g, _ := editors.of(w, due.Tenant).EditGroup(model.GroupRef{ID: due.Group})
			for i, d := range g.Ends {
				if !d.Counted {
					g.Ends[i].Expires = max(d.Expires.Add(by), 1)
				}
			}
		}
	}
	editors.store(w)
}

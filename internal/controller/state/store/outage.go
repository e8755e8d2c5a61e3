package store

import (
	"math"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Two timers give data up: a VM's ttl, and its wait for a recovery. Neither may do so in an outage, or before owners and hosts have had
// model.Grace to act after one. The log itself shows an outage: while such a timer nears its end, the leader logs a command at
// least in each beat, and so a gap that is longer than a lease is a time in which nothing could be logged.

const beat = timing.Lease / 5

// OwesBeat reports whether the leader must log a command, though it may have nothing else to log.
func (s *View) OwesBeat(now model.Time) bool {
	return now.Sub(s.settings.Clock.Reached) >= beat && s.hasTimerWithin(now, model.Grace+timing.Lease)
}

// EndsOutage reports whether a command of that time would be the first after an outage that matters to a timer.
func (s *View) EndsOutage(at model.Time) bool {
	return at.Sub(s.settings.Clock.Reached) > timing.Lease && s.hasTimerWithin(at, model.Grace)
}

// hasTimerWithin leaves out the ttls that had ended by the last command.
func (s *View) hasTimerWithin(now model.Time, d time.Duration) bool {
	for first := range s.vmEnds.From(vmEnd{at: s.settings.Clock.Reached + 1}) {
		if first.at <= now.Add(d) {
			return true
		}
		break
	}
	if s.missedHosts == 0 || s.ScheduleCount() == 0 {
		return false
	}
	for h := range s.hosts.Values() {
		if h.LostAt == 0 {
			continue
		}
		for of := range s.SchedulesAt(h.ID, math.MaxInt64) {
			if due := s.RecoveryDue(of); due != 0 && due <= now.Add(d) {
				return true
			}
		}
	}
	return false
}

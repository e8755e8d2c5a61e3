package scheduler

import "time"

// Resource is what a write may wait for.
type Resource uint8

// A write that stands behind another waits for whatever that one does.
const (
	// Window is a place in the log's window.
	Window Resource = iota
	// Part is a place in the part of it that the write's tenant, size or class may have.
	Part
	// Credit is credit at hosts, or the slot.
	Credit
	resources
)

func (r Resource) String() string { return [...]string{"window", "part", "credit"}[r] }

// Stats is how a scheduler stands, and what it has done since it was made.
type Stats struct {
	// Window, a tenant's Part of it, and InFlight are in small writes.
	Window, Part, InFlight float64
	// Line is how long commands wait for the applier, and Path how long the rest of a write's way through the log takes.
	Line, Path time.Duration
	// Waited adds up the time that all writes have waited for each resource.
	Waited [resources]time.Duration
	// Started and Refused count writes.
	Started, Refused uint64
}

// Stats is for metrics.
func (s *Scheduler) Stats() Stats {
	out := s.stats
	out.Window, out.InFlight = float64(s.window.whole)/requestCost, float64(s.load())/requestCost
	out.Part = float64(s.window.part) / requestCost
	out.Line, out.Path = s.window.line, s.window.path
	return out
}

// countWaits adds the time since its last call, in which nothing has changed.
func (s *Scheduler) countWaits(now time.Time) {
	passed, parked := now.Sub(s.countedAt), s.urgent.parked+s.ordinary.parked
	if s.countedAt = now; s.waiting == 0 {
		return
	}
	lacks := Part
	if s.full() {
		lacks = Window
	}
	s.stats.Waited[Credit] += passed * time.Duration(parked)
	s.stats.Waited[lacks] += passed * time.Duration(s.waiting-parked)
}

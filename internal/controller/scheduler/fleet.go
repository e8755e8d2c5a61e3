package scheduler

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// fleet measures how fast the median host works off changes, and so how long it would need for what it owes.
type fleet struct {
	unacknowledged []debt // by version
	sent           int    // the sum of those
	ordinary       int    // the part of that whose tenants keep to their allowances
	acknowledgedAt time.Time

	// done is the deliveries that were lately acknowledged, and took the time for which some were owed.
	// flowed is the part of that in which acknowledgements kept coming. Hosts that are only far away answer in lumps.
	done         int
	took, flowed time.Duration
	// usual is how long the mean delivery takes while every tenant keeps to its allowance. floodedAt is when one last did not.
	usual     time.Duration
	usualOf   int // deliveries, of about the last thousand changes
	floodedAt time.Time
	// stuckAt is one more than a spread that has stood still for long, or zero.
	stuckAt id.Version
}

type debt struct {
	version    id.Version
	at         time.Time
	account    *account
	deliveries int
	ordinary   int // all of those, or none
}

func (f *fleet) add(c *Change, a *account) {
	if len(f.unacknowledged) == 0 && c.At.After(f.acknowledgedAt) {
		f.acknowledgedAt = c.At
	}
	d := debt{c.Version, c.At, a, c.Deliveries, 0}
	if a.saved+a.allowance > savedBurst+1 { // it has some allowance left
		d.ordinary = c.Deliveries
	} else {
		f.floodedAt = c.At
	}
	f.unacknowledged, f.sent, f.ordinary = append(f.unacknowledged, d), f.sent+d.deliveries, f.ordinary+d.ordinary
}

// acknowledge returns the debts that have ended.
func (f *fleet) acknowledge(now time.Time, spread id.Version) (ended []debt) {
	n, gap := 0, now.Sub(f.acknowledgedAt)
	for n < len(f.unacknowledged) && f.unacknowledged[n].version <= spread {
		f.measure(now, &f.unacknowledged[n])
		n++
	}
	switch {
	case n > 0:
		f.acknowledgedAt, f.took, f.flowed = now, f.took+gap, f.flowed+min(gap, 2*timing.Beat)
		for f.took > timing.SlowCommit {
			f.done, f.took, f.flowed = f.done/2, f.took/2, f.flowed/2
		}
	case len(f.unacknowledged) > 0 && gap > timing.Late, f.stuckAt == spread+1:
		// Hosts that get nowhere have a fault, which no holding back would cure.
		n, f.stuckAt = len(f.unacknowledged), spread+1
	}
	ended, f.unacknowledged = f.unacknowledged[:n], f.unacknowledged[n:]
	for i := range ended {
		f.sent, f.ordinary = f.sent-ended[i].deliveries, f.ordinary-ended[i].ordinary
	}
	return ended
}

func (f *fleet) measure(now time.Time, d *debt) {
	took := now.Sub(d.at)
	f.done += d.deliveries
	if d.at.Sub(f.floodedAt) > timing.Retry+2*took { // no flood was ahead of it
		f.usualOf += d.deliveries - f.usualOf/1024
		f.usual += time.Duration(float64(min(took, timing.Retry)-f.usual) * float64(d.deliveries) / float64(f.usualOf))
	}
}

// budget is what hosts work off in twice their usual time, and while a write is in the log. Floods wait while more is owed.
// The usual time cannot be measured during a flood. But floods that owe no more than ordinary work does have at most doubled it.
func (f *fleet) budget(now time.Time, commit time.Duration) int {
	twice := f.doneIn(2*f.usual, f.took)
	if !f.late(now) {
		twice = max(twice, 2*f.ordinary)
	}
	return twice + f.doneIn(timing.Batch/2+commit, f.took)
}

func (f *fleet) late(now time.Time) bool {
	return len(f.unacknowledged) > 0 && now.Sub(f.unacknowledged[0].at) > timing.Behind
}

// drowning reports that hosts work without a pause, and yet would soon be fenced for what they owe. Everyone then waits.
func (f *fleet) drowning(now time.Time, owed int) bool {
	return f.late(now) && now.Sub(f.acknowledgedAt) <= 2*timing.Beat && owed > f.doneIn(timing.Late, f.flowed)
}

func (f *fleet) doneIn(d, took time.Duration) int {
	return int(float64(f.done) * d.Seconds() / max(took, timing.Step).Seconds())
}

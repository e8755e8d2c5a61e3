package rollout

import (
	"slices"
	"sort"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// Timeline says when this replica applied versions. It never makes one older than it is.
type Timeline struct{ samples []sample }

// sample stands for the versions applied from first to last.
type sample struct {
	version     id.Version
	first, last time.Time
}

// samplesKept cover Retain twice over. The oldest stands for all before it.
const samplesKept = 2 * int(timing.Retain/timing.Batch)

// NewTimeline begins with the version that the replica has now.
func NewTimeline(now time.Time, v id.Version) Timeline { return Timeline{[]sample{{v, now, now}}} }

// Add takes a version that is no older than the last.
func (t *Timeline) Add(now time.Time, v id.Version) {
	if s := &t.samples[len(t.samples)-1]; now.Sub(s.first) < timing.Batch {
		s.version, s.last = v, now
		return
	}
	if len(t.samples) >= 2*samplesKept {
		t.samples = slices.Delete(t.samples, 0, samplesKept)
	}
	t.samples = append(t.samples, sample{v, now, now})
}

// Version is the newest.
func (t *Timeline) Version() id.Version { return t.samples[len(t.samples)-1].version }

// VersionAt is a version that this replica had applied at the time, and nearly the newest.
func (t *Timeline) VersionAt(at time.Time) id.Version {
	i := sort.Search(len(t.samples), func(i int) bool { return t.samples[i].last.After(at) })
	if i == 0 {
		return 0
	}
	return t.samples[i-1].version
}

// Age is how long ago this replica applied the version, or zero if it has not.
func (t *Timeline) Age(now time.Time, v id.Version) time.Duration {
	if v > t.Version() {
		return 0
	}
	i := sort.Search(len(t.samples), func(i int) bool { return t.samples[i].version >= v })
	return now.Sub(t.samples[i].last)
}

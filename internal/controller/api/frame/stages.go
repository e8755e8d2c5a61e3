package frame

import (
	"context"
	"math"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// enforcedBuckets bound the times to enforced that the metrics tell apart, in seconds.
var enforcedBuckets = [...]float64{.005, .01, .02, .03, .05, .1, .25, .5, 1, 3, 7, 15, 40, 100, math.Inf(1)}

// The stages of a change. A barrier's includes the commit that ends it.
var stageNames = [...]string{"unread", "request", "queue", "commit", "barrier", "second_barrier"}

var stageDesc = prometheus.NewDesc("palisade_change_stage_seconds",
	"Time that writes made here spent in each stage, by the bucket of their whole time to enforced.", []string{"stage", "within"}, nil)

// milestones are when a change ended its stages. floored is zero unless a second barrier followed.
type milestones struct{ parsed, committed, floored time.Time }

// NoteFloor is for Backend.AwaitEnforced to call, before it returns, if the floor passes a change that is not yet enforced.
func NoteFloor(ctx context.Context) {
	if c, ok := ctx.Value(CallerKey{}).(*Caller); ok && c.reached.floored.IsZero() {
		c.reached.floored = time.Now()
	}
}

// stageTimes sums the stages of quick changes and of slow ones apart, since the slow ones are seldom slow for the usual reason.
type stageTimes [len(enforcedBuckets)]struct {
	changes atomic.Uint64
	spent   [len(stageNames)]atomic.Int64
}

// add counts the change of a caller, which has just been enforced.
func (t *stageTimes) add(c *Caller) {
	now, m := time.Now(), c.reached
	if m.floored.IsZero() {
		m.floored = now
	}
	bucket, _ := slices.BinarySearch(enforcedBuckets[:], (c.Unread + now.Sub(c.Began)).Seconds())
	t[bucket].changes.Add(1)
	for i, spent := range [...]time.Duration{c.Unread, m.parsed.Sub(c.Began), c.Queued, m.committed.Sub(m.parsed) - c.Queued, m.floored.Sub(m.committed), now.Sub(m.floored)} {
		t[bucket].spent[i].Add(int64(spent))
	}
}

func (*stageTimes) Describe(out chan<- *prometheus.Desc) { out <- stageDesc }

func (t *stageTimes) Collect(out chan<- prometheus.Metric) {
	for bucket, bound := range enforcedBuckets {
		changes, within := t[bucket].changes.Load(), strconv.FormatFloat(bound, 'g', -1, 64)
		for i, stage := range stageNames {
			out <- prometheus.MustNewConstSummary(stageDesc, changes, time.Duration(t[bucket].spent[i].Load()).Seconds(), nil, stage, within)
		}
	}
}

package bench

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/check"
	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

const ms = second / 1000

// every gives stalls from 5 s to 10 s.
func every(step, lasting record.Time) (all []record.Span) {
	for at := 5 * second; at < 10*second; at += step {
		all = append(all, record.Span{From: at, To: at + lasting})
	}
	return all
}

func TestOnlyDenseStallsCountForMoreThanTheirLength(t *testing.T) {
	for _, c := range []struct{ step, lasting, want record.Time }{
		{5 * second, 110 * ms, 110 * ms}, {second, 500 * ms, 2500 * ms}, {100 * ms, 10 * ms, 500 * ms}, {100 * ms, 20 * ms, 4920 * ms},
	} {
		if got := length(withBacklogs(every(c.step, c.lasting), 250*time.Millisecond)); got != time.Duration(c.want) {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestOnlyAKeepersLongStallInTheRunIsAnOutage(t *testing.T) {
	long := every(5*second, 251*ms)
	for name, c := range map[string]struct {
		stalls
		outages int
	}{
		"one that all keepers met": {stalls{keepers: slices.Repeat(long, 3), elected: true}, 1},
		"one with no election":     {stalls{keepers: long}, 0},
		"shorter ones":             {stalls{keepers: every(second, 250*ms), elected: true}, 0},
		"one during the load":      {stalls{keepers: []record.Span{{From: second, To: 3 * second}}, elected: true}, 0},
		"other parts'":             {stalls{workers: [][]record.Span{long}, driver: long, elected: true}, 0},
	} {
		rec := &record.Record{Start: 4 * second, End: 20 * second, Timing: record.Promised(2)}
		new(run).recordStalls(rec, c.stalls, nil)
		if len(rec.Outages) != c.outages || check.Run(rec).SlowUnderStrain != c.outages {
			t.Errorf("%s: outages %v, faults %v", name, rec.Outages, rec.Faults)
		}
	}
}

func TestOnlyItsOwnAgentsLongAbsenceExplainsALostLease(t *testing.T) {
	killed := func(until record.Time) []injected {
		return []injected{{Fault: workload.Fault{Kind: workload.Kill, ForS: 2}, hosts: []workload.HostIx{0}, begun: 6 * second, undoing: until}}
	}
	for name, c := range map[string]struct {
		own, others []record.Span
		faults      []injected
		explained   bool
	}{
		"a stall of 3 s":                  {own: every(5*second, 3*second), explained: true},
		"several of 1 s":                  {own: every(1100*ms, second), explained: true},
		"a brief kill that ended late":    {faults: killed(12 * second), explained: true},
		"one that ended on time":          {faults: killed(8*second + 10*ms)},
		"a stall of 2 s":                  {own: every(5*second, 2*second)},
		"many short ones":                 {own: every(100*ms, 90*ms)},
		"one that ended a lease before":   {own: []record.Span{{From: second, To: 5 * second}}},
		"one that began after":            {own: []record.Span{{From: 10 * second, To: 15 * second}}},
		"those of all but its own worker": {others: every(5*second, 5*second)},
	} {
		r := &run{spec: &workload.Spec{}, parts: parts{dealt: []int{0, 1}}, faults: c.faults}
		rec := &record.Record{Timing: record.Promised(2), Lapses: []record.Span{{Host: 1, From: 10 * second, To: 13 * second}}}
		r.recordStalls(rec, stalls{[][]record.Span{c.own, c.others}, nil, c.others, true, nil}, make([][]fleet.Lease, 2))
		if (len(rec.Faults) == 1) != c.explained || len(rec.Unhealthy) != len(rec.Faults) {
			t.Errorf("%s: faults %v, unhealthy %v", name, rec.Faults, rec.Unhealthy)
		}
	}
}

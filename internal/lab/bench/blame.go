package bench

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
)

// A stall excuses nothing if the product caused it. A lock or a collection in a controller delays no watch, since none runs
// in its process. But the product can take the cores that a watch needs, and agents the threads of the worker that they share with one.

const (
	// filled is the part of some cores or threads that leaves others waiting for them.
	filled = 0.75
	// crowded is how many hosts on each thread make a worker's shortage the rig's doing, since each would have cores of its own.
	crowded = 25
)

// blame divides the stalls that one of a run's watches saw.
func blame(w fleet.Watched, all []fleet.Watched) (machines, products []record.Span) {
	var rivals []fleet.Watched
	cores := slices.Clone(w.Cores)
	for _, other := range all {
		if other.Machine == w.Machine && other.Used != nil && slices.ContainsFunc(other.Cores, func(core int) bool { return slices.Contains(w.Cores, core) }) {
			rivals, cores = append(rivals, other), append(cores, other.Cores...)
		}
	}
	slices.Sort(cores)
	cores = slices.Compact(cores)
	for _, stall := range w.Stalls {
		if fills(stall, len(cores), rivals...) || w.SharedThreads > 0 && fills(stall, w.SharedThreads, w) {
			products = append(products, stall)
		} else {
			machines = append(machines, stall)
		}
	}
	return machines, products
}

func fills(s record.Span, cores int, parts ...fleet.Watched) bool {
	var used time.Duration
	for _, p := range parts {
		used += usedBy(p.Used, s.To) - usedBy(p.Used, s.From)
	}
	return used.Seconds() >= filled*float64(cores)*s.To.Sub(s.From).Seconds()
}

// usedBy takes the use between two readings to have been even.
func usedBy(readings []fleet.Reading, t record.Time) time.Duration {
	i, _ := slices.BinarySearchFunc(readings, t, func(r fleet.Reading, t record.Time) int { return cmp.Compare(r.At, t) })
	switch i {
	case 0:
		return 0
	case len(readings):
		return readings[i-1].CPU
	}
	before, after := readings[i-1], readings[i]
	return before.CPU + time.Duration(float64(after.CPU-before.CPU)*float64(t-before.At)/float64(after.At-before.At))
}

package workload

import (
	"iter"
	"math/rand/v2"
	"sort"
)

// weighted holds running sums of weights.
type weighted []float64

func newWeighted(n int, weight func(int) float64) weighted {
	w, sum := make(weighted, n), 0.0
	for i := range w {
		sum += weight(i)
		w[i] = sum
	}
	return w
}

func (w weighted) draw(rng *rand.Rand) int {
	x := rng.Float64() * w[len(w)-1]
	return sort.Search(len(w)-1, func(i int) bool { return w[i] > x })
}

func between(rng *rand.Rand, bounds [2]int) int { return bounds[0] + rng.IntN(bounds[1]-bounds[0]+1) }

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

// around yields every element once, from a random start.
func around[T any](rng *rand.Rand, from []T) iter.Seq[T] {
	return func(yield func(T) bool) {
		start := rng.IntN(max(1, len(from)))
		for i := range from {
			if !yield(from[(start+i)%len(from)]) {
				return
			}
		}
	}
}

// recent keeps the last values put into it.
type recent[T any] struct {
	limit, next int
	values      []T
}

func (r *recent[T]) put(v T) {
	if len(r.values) < r.limit {
		r.values = append(r.values, v)
		return
	}
	r.values[r.next] = v
	r.next = (r.next + 1) % r.limit
}

func (r *recent[T]) draw(rng *rand.Rand) (v T, ok bool) {
	if len(r.values) == 0 {
		return v, false
	}
	return pick(rng, r.values), true
}

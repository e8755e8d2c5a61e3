package rollout

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
)

// The sets grow to many runs, and are then emptied.
func TestAnIndexCountsAsMapsDo(t *testing.T) {
	random, sets := rand.New(rand.NewPCG(1, 3)), []set{hostsOf(1), admitting(1), hostsOf(2), holders}
	var x index
	counts, held := make([]map[slot]int32, len(sets)), make([][]slot, len(sets))
	for i := range counts {
		counts[i] = map[slot]int32{}
	}
	for step := range 40_000 {
		i := random.IntN(len(sets))
		n, delta := random.Int32N(30<<(2*i)), int32(1)
		if growing := step/5000%2 == 0; len(held[i]) > 0 && (!growing || random.IntN(4) == 0) {
			j := random.IntN(len(held[i]))
			n, delta = held[i][j], -1
			held[i] = slices.Delete(held[i], j, j+1)
		} else {
			held[i] = append(held[i], n)
		}
		was := counts[i][n]
		if counts[i][n] += delta; counts[i][n] == 0 {
			delete(counts[i], n)
		}
		if crossed := x.count(sets[i], uint32(n), delta); crossed != (was == 0 || was+delta == 0) || x.has(sets[i], uint32(n)) != (was+delta > 0) {
			t.Fatalf("at step %d a count went from %d by %d, and that it crossed is %v", step, was, delta, crossed)
		}
		if step%50 != 0 {
			continue
		}
		want, limit := slices.Sorted(maps.Keys(counts[i])), random.IntN(400)
		if got := appendSet[slot](nil, &x, sets[i]); !slices.Equal(got, want) || min(x.size(sets[i], limit), limit+1) != min(len(want), limit+1) {
			t.Fatalf("at step %d a set has %v, want %v", step, got, want)
		}
	}
}

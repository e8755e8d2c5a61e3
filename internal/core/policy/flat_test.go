package policy

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestFlatAgreesWithAMap(t *testing.T) {
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 0))
		var f flat[Addr, int]
		want, keys := map[Addr]int{}, 1+r.IntN(300)
		for i := range 3000 {
			if k := Addr(r.IntN(keys)); r.IntN(2) == i/500%2 || r.IntN(4) == 0 {
				f.remove(k)
				delete(want, k)
			} else {
				*f.at(k) = i + 1
				want[k] = i + 1
			}
			if k := Addr(r.IntN(keys)); f.get(k) != want[k] || int(f.count) != len(want) {
				t.Fatalf("seed %d, step %d: key %d has %d of %d, want %d of %d", seed, i, k, f.get(k), f.count, want[k], len(want))
			}
		}
		got := map[Addr]int{}
		for k, v := range f.all() {
			got[k] = *v
		}
		if !maps.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}

package flat

import (
	"maps"
	"math/rand/v2"
	"testing"
)

func TestMapAgreesWithTheBuiltInOne(t *testing.T) {
	for seed := range uint64(40) {
		r := rand.New(rand.NewPCG(seed, 0))
		var f Map[uint32, int]
		want, keys := map[uint32]int{}, 1+r.IntN(300)
		for i := range 3000 {
			if k := uint32(r.IntN(keys)); r.IntN(2) == i/500%2 || r.IntN(4) == 0 {
				f.Remove(k)
				delete(want, k)
			} else {
				*f.At(k) = i + 1
				want[k] = i + 1
			}
			if k := uint32(r.IntN(keys)); f.Get(k) != want[k] || int(f.count) != len(want) {
				t.Fatalf("seed %d, step %d: key %d has %d of %d, want %d of %d", seed, i, k, f.Get(k), f.count, want[k], len(want))
			}
		}
		got := map[uint32]int{}
		for k, v := range f.All() {
			got[k] = *v
		}
		if !maps.Equal(got, want) {
			t.Fatalf("seed %d: got %v, want %v", seed, got, want)
		}
	}
}

package flat

import (
	"math/rand/v2"
	"testing"
)

func TestWideTellsApartKeysOfOneHash(t *testing.T) {
	var keys []uint64
	for first, key := map[uint32]uint64{}, uint64(0); len(keys) < 4; key++ {
		if other, taken := first[hashOf(key)]; taken {
			keys = append(keys, other, key)
		}
		first[hashOf(key)] = key
	}
	var got Wide[uint64, int]
	r, want := rand.New(rand.NewPCG(1, 1)), map[uint64]int{}
	for step := 1; step <= 1000; step++ {
		if key := keys[r.IntN(len(keys))]; r.IntN(2) == 0 {
			got.Set(key, step)
			want[key] = step
		} else {
			got.Remove(key)
			delete(want, key)
		}
		for _, key := range keys {
			if value, found := got.Lookup(key); value != want[key] || found != (want[key] != 0) || got.Len() != len(want) {
				t.Fatalf("step %d: key %d has %d, %v, among %d; want %v", step, key, value, found, got.Len(), want)
			}
		}
	}
}

func TestWideDoesNotGrowAsKeysComeAndGo(t *testing.T) {
	const kept = 10_000
	var w Wide[int, int]
	for key := range 30 * kept {
		w.Set(key, key)
		w.Remove(key - kept)
	}
	if slots := cap(w.byHash.slots); w.Len() != kept || slots > 2*kept {
		t.Errorf("%d keys take %d slots", w.Len(), slots)
	}
}

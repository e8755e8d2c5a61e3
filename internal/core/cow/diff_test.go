package cow

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestWrittenFindsEveryWriteAndLittleElse(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 2))
	var m Map[int, int]
	for round := range 3000 {
		earlier, g := m, Next()
		keys := []int{r.IntN(5000), r.IntN(5000), r.IntN(5000)}
		m.Set(g, keys[0], round)
		m.Set(g, keys[1], round)
		m.Delete(g, keys[2])
		written := m.Written(&earlier)
		for _, key := range keys {
			was, had := earlier.Lookup(key)
			now, has := m.Lookup(key)
			if (was != now || had != has) && !slices.Contains(written, key) {
				t.Fatalf("round %d misses %d", round, key)
			}
		}
		if len(written) > 8*bucketSize {
			t.Fatalf("round %d gives %d keys", round, len(written))
		}
	}
}

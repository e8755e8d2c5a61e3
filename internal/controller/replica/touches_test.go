package replica

import (
	"math/rand/v2"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

func TestTheSieveHidesNoTouchedLog(t *testing.T) {
	r := rand.New(rand.NewPCG(1, 0))
	var all touches
	var indexes []int32
	want := map[int32]id.Version{}
	for n := range 10 * sieveSpan {
		// An edition lists its logs in no order, and one that is only trimmed keeps its old version.
		index := r.Int32N(2 * sieveBits)
		want[index] = max(want[index], id.Version(max(0, n-r.IntN(1<<r.IntN(14)))))
		all.set(index, want[index])
		indexes = append(indexes, index)
		for range 20 {
			asked := indexes[max(0, n-r.IntN(3*sieveSpan))]
			after := func(v id.Version) bool { return len(all.after(nil, []int32{asked}, v)) == 1 }
			if v := want[asked]; v > 0 && !after(v-1) || after(v) {
				t.Fatalf("after %d touches, that of log %d is not at version %d", n, asked, v)
			}
		}
	}
}

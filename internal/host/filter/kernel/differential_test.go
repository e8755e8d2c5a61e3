package kernel

import (
	"flag"
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/host/filter/filtertest"
)

var seeds = flag.Uint64("seeds", 8, "how many streams to feed to both filters")

func TestSameVerdictsAsTheGoFilter(t *testing.T) {
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			filtertest.Compare(t, suiteNetwork, seed, 3000)
		})
	}
}

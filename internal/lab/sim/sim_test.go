package sim

import (
	"bytes"
	"reflect"
	"runtime"
	"slices"
	"testing"
)

func complain(t *testing.T, o Outcome) {
	t.Helper()
	for _, v := range o.Violations {
		t.Errorf("%v\nreplay: go run ./cmd/palisade-lab sim --seed %d --trace", v, o.Seed)
	}
}

// TestFixedSeeds runs batches of seeds until every rare path has been taken.
func TestFixedSeeds(t *testing.T) {
	const batch, most = 64, 640
	var survey Survey
	missing := slices.Clone(RarePaths)
	for first := uint64(0); first < most && len(missing) > 0; first += batch {
		survey = Explore(t.Context(), first, batch, min(8, runtime.GOMAXPROCS(0)), func(o Outcome) { complain(t, o) })
		missing = slices.DeleteFunc(missing, func(p Path) bool { return survey.Paths[p] > 0 })
	}
	if len(missing) > 0 {
		t.Errorf("no seed took these paths: %q", missing)
	}
	if survey.MustAllow*10 < survey.Packets || survey.MustDeny*10 < survey.Packets {
		t.Errorf("of %d packets only %d had to pass and %d to be dropped", survey.Packets, survey.MustAllow, survey.MustDeny)
	}
}

func TestSeedsReplayExactly(t *testing.T) {
	for seed := range uint64(4) {
		var first, second bytes.Buffer
		a, b := Run(seed, &first), Run(seed, &second)
		if !reflect.DeepEqual(a, b) || !reflect.DeepEqual(a, Run(seed, nil)) || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}

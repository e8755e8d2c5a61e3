package sim

import (
	"bytes"
	"reflect"
	"runtime"
	"testing"
)

func complain(t *testing.T, o Outcome) {
	t.Helper()
	for _, v := range o.Violations {
		t.Errorf("%v\nreplay: go run ./cmd/palisade-lab sim --seed %d --trace", v, o.Seed)
	}
}

func TestFixedSeeds(t *testing.T) {
	survey := Explore(t.Context(), 0, 120, min(8, runtime.GOMAXPROCS(0)), func(o Outcome) { complain(t, o) })
	for _, p := range RarePaths {
		if survey.Paths[p] == 0 {
			t.Errorf("in no seed was it so that %s", p)
		}
	}
	if survey.MustAllow*10 < survey.Packets || survey.MustDeny*10 < survey.Packets {
		t.Errorf("of %d packets only %d had to pass and %d to be dropped", survey.Packets, survey.MustAllow, survey.MustDeny)
	}
}

func TestSeedsReplayExactly(t *testing.T) {
	for seed := range uint64(8) {
		var first, second bytes.Buffer
		a, b := Run(seed, &first), Run(seed, &second)
		if !reflect.DeepEqual(a, b) || !reflect.DeepEqual(a, Run(seed, nil)) || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}

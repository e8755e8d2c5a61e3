package replay

import (
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

func TestAReplayDependsOnTheSeedAlone(t *testing.T) {
	spec, err := workload.Load("../../../workloads/region.json")
	if err == nil {
		err = Scale(spec, 0.005)
	}
	if err != nil {
		t.Fatal(err)
	}
	o := Options{Dir: t.TempDir(), From: 100 * time.Millisecond, To: 300 * time.Millisecond}
	measure := func() (_ *Figures, recorded bool) {
		var said strings.Builder
		o.Progress = &said
		f, err := Measure(t.Context(), spec, o)
		if err != nil {
			t.Fatal(err)
		}
		f.WriteSummary(io.Discard)
		return f, said.Len() > 0
	}
	first, _ := measure()
	if len(first.Kinds) != int(kinds) {
		t.Errorf("the log has only %v", first.Kinds)
	}
	if kept, recorded := measure(); recorded || kept.Results != first.Results {
		t.Errorf("the kept log gave %x and not %x; recorded again: %v", kept.Results, first.Results, recorded)
	}
	snapshots, _ := filepath.Glob(o.Dir + "/*.snapshot")
	if err := os.WriteFile(snapshots[0], []byte("of another build"), 0o644); err != nil {
		t.Fatal(err)
	}
	if again, recorded := measure(); !recorded || again.Results != first.Results || again.Contents != first.Contents {
		t.Errorf("a second recording (%v) gave %+v, and the first %+v", recorded, again, first)
	}
}

func TestTheFitFindsEachKindsCost(t *testing.T) {
	var f fit
	for i := range 100 {
		rules, floors := i%7, i%3
		f.add([kinds]int{RuleEdit: rules, Floor: floors, Run: 1}, float64(20*rules+5*floors+3))
	}
	costs := f.solve()
	for i, want := range []float64{20, 5, 3} {
		if len(costs) != 3 || math.Abs(costs[i].US-want) > 1e-6 {
			t.Fatalf("got %v", costs)
		}
	}
}

package state

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestTheTrailSaysWhenTheDateMovesAndWhichEndsMoveWithIt(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	dated := tcp(22, scanner)
	dated.Term.Expires = model.Date(f.now.Add(2 * time.Hour))
	f.change(createGroup("dated", dated), createGroup("counted", lasting(2*time.Hour, tcp(22, scanner))))
	records := f.must(apply.Command{SetClock: &apply.SetClock{Offset: time.Hour}}).Records
	equal(t, "entries", len(records), 2)
	equal(t, "groups", len(records[0].Groups), 1)
	equal(t, "the group", records[0].Groups[0].Name, "dated")
	equal(t, "the operators' entry", records[1].What, "move the date by 1h0m0s, as most voters' clocks have moved")
	equal(t, "a late copy's entries", len(f.must(apply.Command{SetClock: &apply.SetClock{Offset: 2 * time.Hour}}).Records), 0)
}

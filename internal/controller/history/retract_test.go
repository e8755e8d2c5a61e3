package history

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestRetractedRecordsAreWrittenAgain(t *testing.T) {
	for _, checked := range []id.Version{0, 10, 4990} {
		dir := t.TempDir()
		s := open(t, dir, 1<<20)
		apply(s, 0, checked)
		for v := checked + 1; v <= 5000; v++ {
			wrong := recordAt(v)
			wrong.Tenant = 9
			s.Add(v, []state.Record{wrong})
		}
		s.Retract(checked)
		must(0, s.Close())
		s = open(t, dir, 1<<20)
		s.Loaded(checked, nil)
		apply(s, checked, 5000)
		wantWhole(t, s, 0, 5000)
	}
}

func TestKnownAKillBeforeTheHaltLeavesAFalseRecord(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20)
	wrong := recordAt(1)
	wrong.Tenant = 9
	s.Add(1, []state.Record{wrong})
	must(0, s.Close())
	s = open(t, dir, 1<<20)
	apply(s, 0, 1)
	found, _, err := scan(s, Query{Keys: []Key{Tenant(wrong.Tenant)}, Through: id.Forever})
	known.Issue(t, len(must(found, err)) > 0)
}

func TestAReplayThatGoesAstrayRetractsNothingOfEarlierRuns(t *testing.T) {
	dir := t.TempDir()
	s := open(t, dir, 1<<20)
	apply(s, 0, 100)
	must(0, s.Close())
	s = open(t, dir, 1<<20)
	apply(s, 0, 120)
	s.Retract(50)
	wantWhole(t, s, 0, 100)
}

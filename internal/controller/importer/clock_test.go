package importer

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/clock"
	"github.com/palisade-cloud/palisade/internal/controller/importer/bridgetest"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// startClock has a lone voter lead for some seconds, and reports whether the clock then runs.
func startClock(s *state.Live, wall time.Time) bool {
	var keeper clock.Keeper
	for ran := time.Duration(0); ran < 5*time.Second; ran += clock.Every {
		now, steady := time.Unix(1, 0).Add(ran), model.SteadyReading{Clock: 7, MS: 1000 + ran.Milliseconds()}
		keeper.Hear(1, clock.Readings{Steady: steady, Wall: model.DateOf(wall.Add(ran))}, now, now)
		if set := keeper.Plan(s.View, clock.Cluster{Self: 1, Members: map[uint64]bool{1: true}}, now); set != nil {
			s.Apply(&apply.Command{At: model.TimeOf(wall.Add(ran)), Steady: steady, SetClock: set})
		}
	}
	return s.Clock().Stopped == 0
}

func TestOldEndsKeepTheirDatesOnTheClustersClock(t *testing.T) {
	timed := 0
	for name, old := range bridgetest.States(t, "0.5.0") {
		ends := map[id.Version]model.Date{}
		for _, b := range old.Blocks {
			ends[id.Version(b.Added)] = max(ends[id.Version(b.Added)], model.Date(b.Expires))
		}
		if timed += len(ends); len(ends) == 0 {
			continue
		}
		last := model.Date(old.Network.Counted.At).Time()
		if startClock(must(Import(old)), last.Add(-time.Minute)) {
			t.Errorf("%s: a clock that has gone back is believed", name)
		}
		s := must(Import(old))
		if !startClock(s, last.Add(time.Minute)) || s.Calendar().Offset() != 0 || s.Clock().Reached.Sub(model.TimeOf(last)) < time.Minute {
			t.Fatalf("%s: the clock is %+v", name, s.Clock())
		}
		for _, was := range old.Blocks {
			for b := range s.Blocks(id.Tenant(was.Tenant), model.BlockKey{}) {
				if b.Until(s.Calendar()) == ends[b.Added] {
					delete(ends, b.Added)
				}
			}
		}
		if len(ends) > 0 {
			t.Errorf("%s: no block has the ends %v", name, ends)
		}
	}
	if timed == 0 {
		t.Fatal("no old state has a block")
	}
}

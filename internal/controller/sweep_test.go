package controller

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/core/revision"
)

// As in a suspend, only the machine's own clock moves, and not Go's.
func TestALeaderHasWatchedOnlyAfterHalfAMinuteInOneTermWithNoPause(t *testing.T) {
	var watch leaderWatch
	now := time.Unix(1e9, 0)
	clock := func() time.Time { return now }
	c := &controller{Config: Config{Now: clock, Wall: clock}, replica: replica.New(now, replica.Config{Salt: 1})}
	genesis := apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}}
	apitest.Must(c.replica.Apply(now, [][]byte{genesis.Encode()}))
	for _, step := range []struct {
		pause time.Duration
		term  uint64
	}{{0, 1}, {0, 2}, {time.Hour, 2}} {
		now = now.Add(step.pause)
		for second := range 32 {
			now = now.Add(time.Second)
			if watched := c.watched(&watch, step.term); (watched != 0) != (second >= 30) || watched != 0 && watched != c.Present().Time {
				t.Fatalf("%d s after %+v, at %d, it has watched until %d", second, step, c.Present().Time, watched)
			}
		}
	}
}

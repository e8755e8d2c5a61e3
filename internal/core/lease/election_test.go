package lease

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestANewLeaderWaitsOutGrantsThatItNeverSaw(t *testing.T) {
	w := newWorld(t, 8)
	h := id.Host(8)
	for slices.Contains(w.witnesses(), h) {
		h--
	}
	w.run(2 * timing.Lease)
	w.silent[h] = true
	w.apply(&rollout.Command{Fences: []rollout.SessionRef{{Host: h, Session: w.Host(h).Latest}}})
	// A follower has long known the session, and noted none of its grants.
	w.tracker.Latest(w.Host(h).Slot()).Granted = w.now.Add(-2 * timing.Lease)
	w.leader = NewLeader(w.now, 0, w.tracker)
	w.leader.Book().CaughtUp(w.now, w.Version())
	w.run(timing.Lease)
	if len(w.Host(h).Sessions) == 0 {
		t.Fatal("the session was lost while its last grant may have run")
	}
	w.run(timing.Renew)
	if len(w.Host(h).Sessions) > 0 {
		t.Fatal("the session was not lost in time")
	}
}

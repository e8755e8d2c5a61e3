package replica

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// With a zone lost, three replicas are left. Each follower pauses for a collection, one soon after the other.
func TestPausesInTurnDoNotLeaveTheLeaderToSendAlone(t *testing.T) {
	s, fs := upgraded(t), followers{}
	beat := func(paused Peer, d time.Duration) (live []Peer) {
		for end := s.now.Add(d); s.now.Before(end); s.now = s.now.Add(timing.Beat) {
			for _, p := range slices.DeleteFunc([]Peer{2, 3}, func(p Peer) bool { return p == paused }) {
				fs.hear(p, &heartbeatReply{At: s.now.Add(-timing.Beat).UnixNano(), Version: s.tracker.Version()})
			}
			live = fs.live(s.now, 1, 0, s.tracker, nil)
		}
		return live
	}
	s.run(timing.Retry)
	for i, step := range []struct {
		paused Peer
		live   []Peer
	}{{0, []Peer{1, 2, 3}}, {2, []Peer{1, 3}}, {0, []Peer{1, 3}}, {3, []Peer{1, 2}}, {0, []Peer{1, 2, 3}}} {
		if live := beat(step.paused, 2*timing.Retry); !slices.Equal(live, step.live) {
			t.Errorf("after step %d the senders are %v, and not %v", i, live, step.live)
		}
	}
}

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
				fs.hear(s.now.Add(-timing.Beat), p, &heartbeatReply{At: s.now.Add(-timing.Beat).UnixNano(), Version: s.tracker.Version()})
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

func TestAFollowerThatLagsLosesItsRacksAndOneThatIsFarKeepsThem(t *testing.T) {
	const near, far, lagging = 2, 3, 4
	s, fs := upgraded(t), followers{}
	s.run(timing.Retry)
	echo := func(p Peer, ago, trip time.Duration) {
		at := s.now.Add(-ago)
		fs.hear(at.Add(trip), p, &heartbeatReply{At: at.UnixNano(), Version: s.tracker.Version()})
	}
	beat := func(late time.Duration) []Peer {
		s.now = s.now.Add(timing.Beat)
		echo(near, timing.Beat, timing.Step)
		echo(far, 3*timing.Beat, 2*timing.Beat+timing.Step)
		echo(lagging, timing.Beat+late, timing.Step+late)
		return fs.live(s.now, 1, 0, s.tracker, nil)
	}
	for late, want := range [][]Peer{{1, near, far, lagging}, {1, near, far, lagging}, {1, near, far}} {
		if live := beat(time.Duration(late) * timing.Beat); !slices.Equal(live, want) {
			t.Errorf("with one follower %d beats late, the senders are %v", late, live)
		}
	}
}

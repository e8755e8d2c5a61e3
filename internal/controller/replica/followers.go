package replica

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// followers is how the leader finds the replicas that keep up. Only those are given racks.
type followers map[Peer]*follower

type follower struct {
	// echoed is when the leader sent the latest beat that came back, with the follower's version.
	echoed     time.Time
	version    id.Version
	unanswered time.Duration
	// distance is about the least time that a beat has lately taken to come back, up to farthest.
	distance time.Duration
	// fellBehind is when it last did.
	fellBehind time.Time
	// silentBeats have been sent since an answer last came. Neither its distance nor a stall of the leader adds to them.
	silentBeats int
	leaving     bool
}

// farthest is the longest round trip that counts as a follower's distance, and not as its lag.
const farthest = 2 * timing.Beat

func (fs followers) hear(now time.Time, from Peer, e *heartbeatReply) {
	f := fs[from]
	if f == nil {
		f = &follower{distance: farthest}
		fs[from] = f
	}
	if at := time.Unix(0, e.At); at.After(f.echoed) {
		f.echoed, f.version, f.unanswered, f.silentBeats = at, e.Version, e.Unanswered, 0
		f.leaving, f.distance = e.Leaving, min(f.distance+timing.Beat/8, now.Sub(at), farthest)
	}
}

// leaving lists the replicas that are about to stop.
func (fs followers) leaving(self Peer, selfLeaves bool) (peers []Peer) {
	if selfLeaves {
		peers = append(peers, self)
	}
	for peer, f := range fs {
		if f.leaving {
			peers = append(peers, peer)
		}
	}
	slices.Sort(peers)
	return peers
}

// silentFor is as many beats as a dead follower keeps its racks when there is a sound one to compare it with.
const silentFor = 3

// live is called once for each beat. It leaves out a follower that is well behind the best, or far behind at all, until it has kept up for a while.
// That while is waived if at least half of those that keep up now would be waiting it out: each pause would otherwise overload the rest, who would pause next.
// An only follower has no better, so it is also left out while it is silent.
// When all are slow together, moving their work to the leader would only make it worse. Of those that
// keep up, and the leader, it leaves out any that hosts do not answer while they answer another,
// and those that are leaving, unless all are.
func (fs followers) live(now time.Time, self Peer, unanswered time.Duration, t *rollout.Tracker, leaving []Peer) []Peer {
	// What a sound follower last said is a beat old. A commit, the check of its results and the answer each had to cross to it or back.
	lag := func(f *follower) time.Duration {
		return max(max(now.Sub(f.echoed), t.Age(now, f.version+1))-f.distance*3/2, timing.Beat)
	}
	maps.DeleteFunc(fs, func(_ Peer, f *follower) bool { return now.Sub(f.echoed) > timing.Lease })
	allowed := timing.MaxRetry
	if len(fs) > 1 {
		allowed = timing.Late
	}
	for _, f := range fs {
		allowed = min(allowed, 2*lag(f)+timing.Beat/2)
	}
	keepUp := map[Peer]time.Duration{self: unanswered}
	lately := map[Peer]time.Duration{}
	for peer, f := range fs {
		silent := len(fs) == 1 && f.silentBeats >= silentFor
		f.silentBeats++
		switch {
		case lag(f) > allowed:
			f.fellBehind = now
		case silent:
		case now.Sub(f.fellBehind) < timing.Renew:
			lately[peer] = f.unanswered
		default:
			keepUp[peer] = f.unanswered
		}
	}
	if len(keepUp) <= len(lately) {
		maps.Copy(keepUp, lately)
	}
	unanswered = slices.Min(slices.Collect(maps.Values(keepUp)))
	maps.DeleteFunc(keepUp, func(_ Peer, d time.Duration) bool { return d > 2*unanswered+timing.Retry })
	staying := maps.Clone(keepUp)
	maps.DeleteFunc(staying, func(peer Peer, _ time.Duration) bool { return slices.Contains(leaving, peer) })
	if len(staying) > 0 {
		keepUp = staying
	}
	return slices.Sorted(maps.Keys(keepUp))
}

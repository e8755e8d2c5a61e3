// Package clock tells the time of day so that one wrong clock has no authority. It reads no clock itself:
// it is given the wall clock's readings, and those of a steady clock, which never steps.
package clock

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// tolerance is how far a controller's own clock may be from the agreed time, and still be used.
	tolerance = time.Second
	// Spread is how far two readings may differ and be of the same time.
	Spread = 2 * tolerance
	// settle is how long a peer's readings must stay behind its earlier ones to count. Until then they may only be late.
	settle = 2 * time.Second
)

// Agreed is the median of the controllers' wall clocks or, of an even number, the later of the middle two. A peer's
// last reading runs on by the steady clock, so it counts while the peer is away. The zero value knows no peer.
type Agreed struct {
	mu    sync.Mutex
	peers map[uint64]reading
	// ahead holds each peer's reading, in order.
	ahead  atomic.Pointer[[]time.Duration]
	voters atomic.Int64
}

type reading struct {
	ahead       time.Duration // of the steady clock
	behindSince time.Time
}

// Hear notes a peer's wall clock.
func (a *Agreed) Hear(peer uint64, wall, steady time.Time) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.peers == nil {
		a.peers = map[uint64]reading{}
	}
	r, known := a.peers[peer]
	switch ahead := wall.Sub(steady); {
	case !known || ahead >= r.ahead || !r.behindSince.IsZero() && steady.Sub(r.behindSince) > settle:
		r = reading{ahead: ahead}
	case r.behindSince.IsZero():
		r.behindSince = steady
	}
	a.peers[peer] = r
	a.publish()
}

// Keep is given all the voters, and forgets any other peers.
func (a *Agreed) Keep(peers []uint64) {
	a.voters.Store(int64(len(peers)))
	a.mu.Lock()
	defer a.mu.Unlock()
	maps.DeleteFunc(a.peers, func(peer uint64, _ reading) bool { return !slices.Contains(peers, peer) })
	a.publish()
}

func (a *Agreed) publish() {
	var ahead []time.Duration
	for _, r := range a.peers {
		ahead = append(ahead, r.ahead)
	}
	slices.Sort(ahead)
	a.ahead.Store(&ahead)
}

// Passed returns a time that most voters' clocks have reached or, while it has heard fewer, that all of those have.
// Things end by it for good, so it is unknown while it could rest on one clock among several.
func (a *Agreed) Passed(wall, steady time.Time) (_ time.Time, known bool) {
	all, voters := append(make([]time.Duration, 0, 8), wall.Sub(steady)), int(a.voters.Load())
	if peers := a.ahead.Load(); peers != nil {
		all = append(all, *peers...)
	}
	slices.Sort(all)
	return steady.Add(all[max(0, len(all)-1-max(voters, len(all))/2)]), voters == 1 || len(all) > 1
}

// ForHosts returns the time by which hosts end rules. It is Passed, but where the voters are split evenly it is the later half's.
// A rule that the log spares then passes nothing, and hosts load it again if that half was wrong.
func (a *Agreed) ForHosts(wall, steady time.Time, voter bool) (_ time.Time, known bool) {
	all := make([]time.Duration, 0, 8)
	if peers := a.ahead.Load(); peers != nil {
		all = append(all, *peers...)
	}
	if voter {
		all = append(all, wall.Sub(steady))
	}
	if len(all) == 0 || len(all) != int(a.voters.Load()) {
		return a.Passed(wall, steady)
	}
	slices.Sort(all)
	return steady.Add(all[len(all)/2]), true
}

// Now returns the agreed time, given this controller's clocks. A non-voter's only breaks a tie, or stands in for a voter's that it has not heard.
func (a *Agreed) Now(wall, steady time.Time, voter bool) time.Time {
	peers := a.ahead.Load()
	if peers == nil {
		return wall
	}
	all := append(make([]time.Duration, 0, 8), *peers...)
	if voter || len(all)%2 == 0 || len(all) != int(a.voters.Load()) {
		all = append(all, wall.Sub(steady))
	}
	slices.Sort(all)
	if median := steady.Add(all[len(all)/2]); median.Sub(wall).Abs() > tolerance {
		return median
	}
	return wall
}

package replica

import (
	"slices"
	"time"
)

// lagSample is how many links Lag looks at. Half of them would have to be faulty to move its answer.
const lagSample = 31

// Lag is how long the typical host takes to be sent and to apply an update that is due.
// It grows when this replica or most of its hosts are behind with their work, and not when a few hosts fail.
func (r *Replica) Lag(now time.Time) time.Duration {
	lags := make([]time.Duration, 0, lagSample)
	for _, l := range r.links.sample(make([]*Link, 0, lagSample), now.Nanosecond()) {
		// A link that is being served may be busy with a snapshot.
		if l.mu.TryLock() {
			lags = append(lags, l.lag(now))
			l.mu.Unlock()
		}
	}
	if len(lags) == 0 {
		return 0
	}
	slices.Sort(lags)
	return lags[(len(lags)-1)/2]
}

// lag doubles the age of an update in flight, since at a random moment that is half way.
func (l *Link) lag(now time.Time) time.Duration {
	age := now.Sub(l.sentAt)
	switch {
	case age > l.r.cfg.Timing.Suspect:
		return 0 // the host has failed, and less work would not help it
	case l.flight != 0:
		return max(l.trips.standing, 2*age)
	case l.urgency.Load() != idle:
		return max(l.trips.standing, now.Sub(l.dueAt(paced)))
	}
	return l.trips.standing
}

// sample fills the room in to with different links, from the place that any number picks.
func (ls *links) sample(to []*Link, from int) []*Link {
	ls.mu.Lock()
	defer ls.mu.Unlock()
	slots := len(ls.bySlot)
	if slots == 0 {
		return to
	}
	// A stride that is prime, and above any number of slots, visits each once and scatters neighbours.
	const stride = 1_000_003
	for i, s := 0, from%slots; i < slots && len(to) < cap(to); i, s = i+1, (s+stride)%slots {
		if l := ls.bySlot[s][0]; l != nil {
			to = append(to, l)
		}
	}
	return to
}

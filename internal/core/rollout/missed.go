package rollout

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// missEvery is how often the leader lists the hosts that it misses.
	missEvery = 100 * time.Millisecond
	// missedAfter is how long a host may hold up a barrier before it is missed.
	// That leaves it the time to change its controller twice before it is suspected.
	missedAfter = 250 * time.Millisecond
	// missedPerRound paces the handshakes of a fleet that comes back from an outage.
	missedPerRound = 1000
	// fewHosts can change their controller at once without adding to anyone's load.
	fewHosts = 32
	// Of more that are late, each is listed in up to lateBurst rounds running, and after that once in lateEvery. Hosts that are
	// late for so long, and not fenced, keep answering. They are most likely short of CPU, and each summons takes more.
	lateBurst = 15
	lateEvery = 4 * missEvery
	// mostBooked is how far such a burst books ahead, at lateEvery for each round.
	mostBooked = lateBurst * (lateEvery - missEvery)
	// One acknowledgement after a silence may have been held up since before it, and its copy follows within echo.
	// A host that has sent no other is missed again after unproven.
	echo     = 300 * time.Millisecond
	unproven = echo + missEvery
)

// Missed returns the hosts that should be summoned now: told which controllers serve, so that they test their own.
// It also says how many of them are silent, and so are about to connect.
//
// From the leader, a host whose replica is dead, cut off or late looks like a dead host. Only the host can tell them apart.
func (c *Coordinator) Missed(now time.Time) (hosts []id.Host, silent int) {
	if now.Sub(c.missedAt) < missEvery {
		return nil, 0
	}
	c.missedAt = now
	maps.DeleteFunc(c.listedUntil, func(_ slot, until time.Time) bool { return until.Before(now) })
	missed := c.holdingUp(now.Add(-missedAfter))
	if len(missed) > 0 {
		// Many late hosts mean overload, which moving them would feed. None of them is about to be fenced.
		many := max(fewHosts, len(c.ledger.hosts)/20)
		if len(missed) > many {
			missed = c.holdingUp(now.Add(-c.timing.Suspect / 2))
		}
		if len(missed) > many {
			clear(missed)
		}
		if len(missed) > fewHosts {
			maps.DeleteFunc(missed, func(s slot, _ bool) bool { return !c.mayList(now, s) })
		}
		// The witnesses' answers show that a host could have answered too.
		for _, seat := range slices.Concat(c.ledger.panel.Seats, c.ledger.previous.Seats) {
			if s, known := c.slots.get(seat.Host); known {
				missed[s] = true
			}
		}
	}
	c.addUnproven(now, missed)
	silentBefore := now.Sub(c.began) - c.timing.quietAfter()
	for left := len(c.served); left > 0 && silent < missedPerRound; left-- {
		if c.turn = (c.turn + 1) % len(c.served); c.served[c.turn] < silentBefore {
			missed[slot(c.turn)] = true
			silent++
		}
	}
	for _, s := range slices.Sorted(maps.Keys(missed)) {
		if h := c.ledger.slots[s]; h != nil {
			hosts = append(hosts, h.ID)
		}
	}
	return hosts, silent
}

// mayList books lateEvery for one listing of a late host, unless too much is booked.
func (c *Coordinator) mayList(now time.Time, s slot) bool {
	until := cmp.Or(c.listedUntil[s], now)
	if until.Sub(now) > mostBooked {
		return false
	}
	c.listedUntil[s] = until.Add(lateEvery)
	return true
}

// noteReturn comes before a session's view takes in an acknowledgement.
func (t *Tracker) noteReturn(now time.Time, s slot, v *sessionView) {
	if v.head == 0 || now.Sub(v.heard) > t.timing.quietAfter() {
		t.returned[s] = now
	} else if at, ok := t.returned[s]; ok && now.Sub(at) > echo {
		delete(t.returned, s)
	}
}

// addUnproven leaves a crowd alone, since its own renewals thin it out within a second.
func (t *Tracker) addUnproven(now time.Time, missed map[slot]bool) {
	maps.DeleteFunc(t.returned, func(_ slot, at time.Time) bool { return now.Sub(at) > t.timing.quietAfter() })
	if len(t.returned) > fewHosts {
		return
	}
	for s, at := range t.returned {
		if now.Sub(at) >= unproven {
			missed[s] = true
		}
	}
}

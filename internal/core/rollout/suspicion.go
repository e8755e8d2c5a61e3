package rollout

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// While a host is missed the witnesses are summoned too, so each is heard at least every touch.
	touch = 3 * missEvery
	// fairChance is how long they must have been in touch, for a host that is well to have found a controller too.
	fairChance = 700 * time.Millisecond
	// It and the time to suspect allow for reads of up to quickRead. A move takes about tripsPerMove times as long as a read.
	quickRead    = 40 * time.Millisecond
	tripsPerMove = 4
	// unsummoned is the patience for a host that has had no such chance, because the controllers are slow or hard to reach.
	unsummoned = 30 * time.Second
)

// review adds the fences and the change of panel that are due.
func (c *Coordinator) review(now time.Time, cmd *Command) {
	// Acknowledgements that were held up on their way can come as often as prompt ones.
	if !c.witnessesHeard(now, touch, c.versionAt(now.Add(-2*touch))) {
		c.outOfTouch = now
	}
	if !c.witnessesAnswer(now) {
		// A fence that the witnesses cannot hear of frees no barrier. It would only
		// send every host back to join at once when they can be reached again.
		c.doubt(now, c.witnessesAnswered)
		return
	}
	c.witnessesAnswered = now
	many := c.manyQuiet(now)
	if many {
		c.massSeen = now
	}
	slowness := tripsPerMove * max(0, c.readTook-quickRead)
	patience := c.timing.Suspect + slowness
	// The stragglers of a mass return get the time that any host gets.
	if now.Sub(c.massSeen) < c.timing.Suspect {
		patience = c.timing.MassSuspect
	}
	if now.Sub(c.outOfTouch) < fairChance+slowness {
		patience = max(patience, unsummoned)
	}
	if now.Sub(c.calm) >= c.timing.Suspect && now.Sub(c.doubted) >= patience {
		for s := range c.holdingUp(now.Add(-patience)) {
			cmd.Fences = append(cmd.Fences, SessionRef{c.ledger.slots[s].ID, c.live(s).ID})
		}
		sortedRefs(cmd.Fences)
	}
	if !many && now.Sub(c.panelReviewed) >= 10*reviewEvery {
		c.panelReviewed = now
		cmd.Panel = c.nextPanel(now)
	}
}

// ReadTook says how long the leader's own replica needed for the read behind its latest summonses.
// One quick read among slow ones takes back only a quarter.
func (c *Coordinator) ReadTook(d time.Duration) { c.readTook = max(d, c.readTook*3/4) }

// Unread says that the leader's own replica has made no prompt read since a time, and so has summoned no one.
func (c *Coordinator) Unread(now, since time.Time) {
	if now.Sub(since) > touch+missEvery {
		c.outOfTouch = now
	}
}

// witnessesAnswer reports whether enough of each panel is in touch to acknowledge a fence.
func (t *Tracker) witnessesAnswer(now time.Time) bool {
	return t.witnessesHeard(now, t.timing.quietAfter(), 0)
}

func (t *Tracker) witnessesHeard(now time.Time, within time.Duration, at id.Version) bool {
	answers := func(s Seat) bool {
		return t.seated(s, func(v *sessionView) bool { return now.Sub(v.heard) < within && v.head >= at })
	}
	return t.ledger.panel.blocked(answers) && t.ledger.previous.blocked(answers)
}

// manyQuiet reports whether over 5% of the live hosts, and more than two, are silent or falling behind.
// It counts a host from half of the time to suspect it, so that it knows before the first is due a fence.
func (t *Tracker) manyQuiet(now time.Time) bool {
	behind := t.holdingUp(now.Add(-t.timing.Suspect / 2))
	live, quiet, silentBefore := 0, len(behind), now.Sub(t.began)-t.timing.quietAfter()
	for s, heard := range t.heard {
		if heard != noSession && t.ledger.slots[s] != nil {
			live++
			if heard < silentBefore && !behind[slot(s)] {
				quiet++
			}
		}
	}
	return quiet > max(2, live/20)
}

// holdingUp finds the hosts whose live session has owed an acknowledgement since before the time.
func (t *Tracker) holdingUp(since time.Time) map[slot]bool {
	found := map[slot]bool{}
	due := t.versionAt(since)
	for _, w := range t.ledger.rolling {
		owed := w.owed(due)
		if owed == 0 {
			continue
		}
		for _, s := range w.members {
			if t.reached[s] >= owed || w.holds[s].before >= owed {
				continue
			}
			if v := t.live(s); v != nil && v.reached() < owed {
				found[s] = true
			}
		}
	}
	t.eachLoad(func(s slot, v *sessionView, w *window, began time.Time) {
		if v == t.live(s) && began.Before(since) && w.owed(due) > max(v.ID.Joined(), w.holds[s].before) {
			found[s] = true
		}
	})
	return found
}

// owed is the newest version up to due that one of the tenant's confirmations waits for, or zero.
func (w *window) owed(due id.Version) id.Version {
	var owed id.Version
	for _, p := range w.pending {
		if p.Version > due {
			break
		}
		if owed = max(owed, p.Version); p.FloorAt <= due {
			owed = max(owed, p.FloorAt)
		}
	}
	return owed
}

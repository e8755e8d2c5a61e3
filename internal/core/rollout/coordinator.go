package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

const (
	// reviewEvery is how often the leader looks for hosts to fence.
	reviewEvery = 25 * time.Millisecond
	// stall is a gap between calls of Plan that means the leader itself was held up, and heard no one.
	stall = 500 * time.Millisecond
	// maxRedial is how long agents that found no controller can take to try again.
	maxRedial = 3 * time.Second
)

// Coordinator is the leader's part of rollout. Make a new one on each gain of leadership.
type Coordinator struct {
	*Tracker
	planned, reviewed, panelReviewed time.Time
	// No host is blamed for time before the leader last doubted itself. By calm the hosts have had time to find it again.
	doubted, calm time.Time
	// witnessesAnswered is when enough witnesses were last in touch.
	witnessesAnswered time.Time
	// massSeen is when many hosts were last quiet at once.
	massSeen time.Time
	// outOfTouch is when too few witnesses had last just been heard.
	outOfTouch time.Time
	// readTook stands for how slow the controllers are just now.
	readTook time.Duration
	// missedAt is when Missed last made a list, and turn the slot after which the next looks for silent hosts.
	missedAt time.Time
	turn     int
	// listedUntil paces the summonses of hosts that are late again and again.
	listedUntil map[slot]time.Time
	// rejoined is when the last host came back after a restore, or zero.
	rejoined time.Time
}

// NewCoordinator starts to lead.
func NewCoordinator(t *Tracker) *Coordinator {
	return &Coordinator{Tracker: t, listedUntil: map[slot]time.Time{}}
}

// Plan returns what the leader should log next, or nil. It returns the same again until that is applied.
func (c *Coordinator) Plan(now time.Time) *Command {
	if now.Sub(c.planned) > stall {
		c.doubt(now, c.planned)
		c.witnessesAnswered, c.outOfTouch = now, now
	}
	c.planned = now
	cmd := &Command{Losses: c.losses(now)}
	if c.ledger.held {
		cmd.Resume = c.mayResume(now)
	} else {
		cmd.Advances = c.advances(now)
		if now.Sub(c.reviewed) >= reviewEvery {
			c.reviewed = now
			c.review(now, cmd)
		}
	}
	if len(cmd.Advances)+len(cmd.Fences)+len(cmd.Losses) == 0 && cmd.Panel == nil && !cmd.Resume {
		return nil
	}
	return cmd
}

// doubt notes that hosts may have been unable to reach the leader since a time.
// The longer that was, the longer they now pause between tries.
func (c *Coordinator) doubt(now, since time.Time) {
	c.doubted = now
	if calm := now.Add(min(now.Sub(since), maxRedial)); calm.After(c.calm) {
		c.calm = calm
	}
}

// advances lists the tenants whose hosts have got far enough to move a floor or confirm a grant.
func (c *Coordinator) advances(now time.Time) []Advance {
	var list []Advance
	// A session that is loading a tenant holds up the grants that came after its join.
	// With a lease it holds earlier ones too, for as long as a dead host could. Its last session may have been fenced over another load.
	loading := map[*window]id.Version{}
	c.eachLoad(func(s slot, v *sessionView, w *window, _ time.Time) {
		free := v.ID.Joined()
		if v.leased {
			free = min(free, c.versionAt(now.Add(-c.timing.Suspect-outlast(v.Lease))))
		}
		loading[w] = min(cmp.Or(loading[w], id.Forever), max(free, w.holds[s].before))
	})
	for _, w := range c.ledger.rolling {
		toClear, toOpen := id.Forever, id.Forever
		if n := w.reached(); n < len(w.pending) {
			toClear = w.pending[n].Version
		}
		if first := w.pending[0]; first.FloorAt != 0 {
			toOpen = first.FloorAt
		}
		a := Advance{Tenant: w.tenant, Cleared: c.cleared(w, min(toClear, toOpen))}
		a.Opened = min(a.Cleared, cmp.Or(loading[w], id.Forever))
		if a.Cleared >= toClear || a.Opened >= toOpen {
			list = append(list, a)
		}
	}
	slices.SortFunc(list, func(a, b Advance) int { return cmp.Compare(a.Tenant, b.Tenant) })
	return list
}

// cleared is the version that all of the tenant's hosts have reached, or zero if that is below needed.
func (c *Coordinator) cleared(w *window, needed id.Version) id.Version {
	cleared := c.ledger.version
	for _, s := range w.members {
		reached := c.reached[s]
		if reached < needed {
			if reached = w.holds[s].before; reached < needed {
				return 0
			}
		}
		cleared = min(cleared, reached)
	}
	return cleared
}

func (c *Coordinator) losses(now time.Time) []SessionRef {
	var list []SessionRef
	for s := range c.fenced {
		for _, v := range c.views[s] {
			if h := c.ledger.slots[s]; h != nil && !v.lostAt.IsZero() && !now.Before(v.lostAt) {
				list = append(list, SessionRef{h.ID, v.ID})
			}
		}
	}
	return sortedRefs(list)
}

func sortedRefs(list []SessionRef) []SessionRef {
	slices.SortFunc(list, func(a, b SessionRef) int { return cmp.Compare(a.Session, b.Session) })
	return list
}

// mayResume reports whether, after a restore, every lease of the epoch before has run out.
// A host can hold one until it has joined this epoch, and so can any that it vouched for.
func (c *Coordinator) mayResume(now time.Time) bool {
	if c.rejoined.IsZero() {
		for h := range c.ledger.Hosts() {
			if h.Awaited {
				return false
			}
		}
		c.rejoined = now
	}
	return now.Sub(c.rejoined) >= outlast(c.timing.Lease)
}

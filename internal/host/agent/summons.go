package agent

import (
	"errors"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/witness"
)

const (
	// gathering is how long the agent collects summonses before it heeds them. Several
	// controllers send one, and the quickest must not get the whole fleet.
	gathering = 20 * time.Millisecond
	// hurry takes the place of patience when the host is summoned. It doubles with each
	// move that brings no prompt renewal, since the host itself may be what is slow.
	hurry = 180 * time.Millisecond
	// perHost is added for each host that connects at the same time. To give up a handshake in a crowd only lengthens the queue.
	perHost = time.Millisecond
	// In a crowd of over fewHosts, witnesses do not scout either.
	fewHosts = 100
)

var errSummoned = errors.New("it is late, and the leader misses this host")

// summonses are those that the agent has yet to heed.
type summonses struct {
	first time.Time // zero if there is none
	by    []string  // the controllers that they name
}

func (c *Core) summoned(now time.Time, m witness.Summons) {
	s, by := &c.summonses, m.By
	c.dialer.crowd = max(c.dialer.crowd, m.Crowd)
	if s.first.IsZero() {
		s.first = now
	}
	if by != "" && !slices.Contains(s.by, by) {
		s.by = append(s.by, by)
	}
}

func (c *Core) heedDue() (time.Time, bool) {
	return c.summonses.first.Add(gathering), !c.summonses.first.IsZero()
}

// heed tests the present controller with a renewal, and leaves it if that is still unanswered at a later summons.
func (c *Core) heed(now time.Time) {
	d, l, serving := &c.dialer, c.link, c.summonses.by
	c.summonses, d.heeded = summonses{}, now
	doublings := d.hurried
	if !l.greeted {
		doublings /= 5 // a connection that was never made is more likely lost than slow, and five tries fit before a fence
	}
	limit := (hurry + time.Duration(d.crowd)*perHost) << min(doublings, 5)
	if len(l.staged) > 0 {
		limit *= 2 // a move starts those loads over
	}
	switch {
	case l.id == 0 && d.refused:
		return
	case l.id == 0:
	case l.waitingSince.IsZero():
		c.lease.renewAt = now
		return
	case now.Sub(l.waitingSince) < limit:
		return
	case slices.Contains(serving, l.addr) && now.Sub(l.heard) < limit:
		return // it serves, and has just been heard
	case c.Env.Behind():
		return
	default:
		d.hurried++
		c.Disconnected(now, l.id, errSummoned)
	}
	if d.at = now; len(serving) > 0 {
		fresh := d.untried(serving, l.addr)
		d.moveTo, d.summoned = fresh[c.Rand.IntN(len(fresh))], true
	}
}

// untried notes that the agent has left a controller, and narrows a choice to those that it has not left
// since its last prompt renewal. A controller that cannot hear this host summons it all the same.
func (d *dialer) untried(choice []string, left string) []string {
	if !slices.Contains(d.left, left) {
		d.left = append(d.left, left)
	}
	tried := func(addr string) bool { return slices.Contains(d.left, addr) }
	fresh := slices.DeleteFunc(slices.Clone(choice), tried)
	if len(fresh) == 0 { // all have been tried, so the round begins again
		d.left = []string{left}
		fresh = slices.DeleteFunc(slices.Clone(choice), tried)
	}
	if len(fresh) == 0 {
		return choice
	}
	return fresh
}

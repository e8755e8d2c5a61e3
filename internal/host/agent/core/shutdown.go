package core

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
)

// departure is how far a host that shuts down has got with giving its lease back.
type departure uint8

const (
	staying departure = iota
	// leaving says that the filter is closed, and that this agent will never open it again.
	leaving
	// left says that the log no longer has the session.
	left
)

// GiveBack ends the lease of a host that shuts down, so that no change need wait for it to run out.
//
// The controllers take the host's word and do not wait, so all that could give the session a lease ends before that word leaves.
// The memo comes first: it voids the answers that are on their way, and keeps a later agent from taking the session up.
// Until Left the agent goes on acknowledging and relaying, so the return itself holds up no change.
func (c *Core) GiveBack() error {
	m := c.memo
	session := m.Session
	if c.profile != nil {
		session = cmp.Or(session, c.profile.Latest) // a fenced session holds barriers too
	}
	m.Session, m.Leased, m.Returned, m.Roster = 0, false, max(m.Returned, session), rosterLog{}
	if err := c.remember(m); err != nil {
		return err
	}
	c.witness.Retire()
	if err := c.Filter.EndLease(); err != nil {
		return err
	}
	c.leasedUntil, c.departure = time.Time{}, leaving
	c.newHolder()
	return nil
}

// Left reports whether a host that has called GiveBack has nothing more to wait for.
func (c *Core) Left() bool { return c.departure != staying && c.returning() == 0 }

// returning is the session that the host's requests give back, or zero.
func (c *Core) returning() id.Session {
	if c.departure != leaving {
		return 0
	}
	return c.memo.Returned
}

// usable returns the session that a profile offers, or zero if the host has given it back.
// One whose join was on its way as the host began to leave is given back too.
func (c *Core) usable(m *memo, offered id.Session) id.Session {
	if c.departure != staying {
		m.Returned = max(m.Returned, offered)
	}
	if offered <= m.Returned {
		return 0
	}
	return offered
}

// GenerationsLogged reports whether the log has the generations of the host's store and disks.
func (c *Core) GenerationsLogged() bool {
	ofDisk := func(s *status) bool { return !s.settled && s.other.disk.ID != 0 }
	return c.vms.Store.Generation >= c.reports.store.Generation && !slices.ContainsFunc(c.reports.others, ofDisk)
}

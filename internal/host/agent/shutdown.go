package agent

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/node/pause"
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

// logGenerations has the log hear of the guests that the host's shutdown has ended, so that no copy from before it boots.
// It comes before the lease is given back, since a dark host reports nothing. It gives up when that lease would soon be over.
func (d *daemon) logGenerations(ctx context.Context) {
	if d.Kind != vm.Guests || d.HostStops == nil || !d.HostStops() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, timing.Fence)
	defer cancel()
	d.reconciler.passNow(ctx)
	for logged := false; !logged; {
		if pause.For(ctx, timing.Batch) != nil {
			d.Log.Warn("the host is shutting down, and no controller has logged the generations of its disks")
			return
		}
		d.do(func(time.Time) { logged = d.core.reports.generationsLogged() })
	}
}

func (r *reports) generationsLogged() bool {
	ofDisk := func(s *report) bool { return s.disk.ID != 0 }
	return r.assignment.Store.Generation >= r.store.Generation && !slices.ContainsFunc(r.unconfirmed, ofDisk)
}

// giveBack returns once that is logged, or the lease would soon be over in any case.
func (d *daemon) giveBack() {
	var err error
	d.do(func(time.Time) { err = d.core.GiveBack() })
	if err != nil {
		d.Log.Error("cannot close the filter, so changes will wait for the lease to run out", "err", err)
		return
	}
	for end := time.Now().Add(timing.Fence); time.Now().Before(end); time.Sleep(timing.Batch) {
		var done bool
		d.do(func(time.Time) { done = d.core.Left() })
		if done {
			d.Log.Info("the host is shutting down, and has given its lease back")
			return
		}
	}
	d.Log.Warn("the host is shutting down, and no controller has taken its lease back")
}

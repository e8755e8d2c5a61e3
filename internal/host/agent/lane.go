package agent

import (
	"errors"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A host has up to three pulls open, so that a revocation too large for a datagram waits for no snapshot and no list of VMs.
const (
	updateLane = iota
	loadLane
	vmLane
	lanes
)

// lane runs one pull at a time. A pull has no deadline, since to begin again would only add to the load that made
// it slow. Pings tell a slow replica from a lost one: a replica answers them as it does requests, before any pull.
type lane struct {
	wanted bool
	// failures and abandoned count since the last success.
	failures, abandoned int
	// waiting is when the first of those tries began, or else the present one.
	waiting time.Time
	// due is when to ping or, between tries, when the next may begin.
	due time.Time
	try
	fetch fetch
}

// try is a lane's dealings with one replica. It is zero between tries.
type try struct {
	from policy.Endpoint
	// open is nil while a try that follows a failure waits for an answer to its ping, which TCP's back-off would miss.
	open *Pull
	// heard is when the replica last answered a ping, or else began.
	began, heard time.Time
	// missed is when the first ping since then left, and rivalled when another replica first answered. Either may be zero.
	missed, rivalled time.Time
	// slow says that it is too late for hedgeLoad.
	slow bool
}

func (l *lane) trying() bool { return !l.began.IsZero() }

func (l *lane) begin(now time.Time, from policy.Endpoint) {
	l.try, l.due = try{from: from, began: now, heard: now}, now.Add(timing.Retry)
	if l.failures == 0 {
		l.waiting = now
	}
}

// pingWithin waits the longer, the longer the try has taken.
func (l *lane) pingWithin(now time.Time, most time.Duration) {
	l.due = now.Add(min(max(now.Sub(l.began)/4, timing.Retry), most))
}

func (c *Core) laneHasWork(i int) bool { return c.pulls[i].trying() || c.mustPull(i) }

// cannotPull reports that for a lease's time, pulls have failed at as many controllers as there are. One that was given up as silent does not count.
func (c *Core) cannotPull(now time.Time) bool {
	for i := range c.pulls {
		if l := &c.pulls[i]; c.laneHasWork(i) && l.failures-l.abandoned > max(c.present-1, 1) && now.Sub(l.waiting) >= timing.Lease {
			return true
		}
	}
	return false
}

func (c *Core) tickLane(now time.Time, i int) {
	l := &c.pulls[i]
	if !l.trying() {
		if l.begin(now, c.nthReplica(l.failures)); l.failures == 0 {
			c.pull(i)
			return
		}
	}
	l.pingWithin(now, timing.MaxRetry) // so that it takes many lost in a row to look like a cut
	ping := []byte{byte(wire.KindPing)}
	if c.Env.Send(l.from, ping); l.missed.IsZero() {
		l.missed = now
		return
	}
	for _, other := range c.controllers {
		if other != l.from {
			c.Env.Send(other, ping)
		}
	}
}

var errSilent = errors.New("it has stopped answering")

// pinged takes a replica's answer to a ping, and moves to that replica each try that is getting nowhere.
func (c *Core) pinged(now time.Time, from policy.Endpoint) {
	c.hedgeLoad(now, from)
	for i := range c.pulls {
		l := &c.pulls[i]
		if !l.trying() || !l.movesTo(now, from) {
			continue
		}
		if l.open != nil {
			c.Env.Abandon(l.open)
			c.failed(l, errSilent)
			l.abandoned++
		}
		if l.try = (try{}); c.mustPull(i) {
			l.begin(now, from)
			c.pull(i)
		}
	}
}

func (l *lane) movesTo(now time.Time, answered policy.Endpoint) bool {
	switch {
	case l.missed.IsZero():
	case answered == l.from:
		// After so long a cut, TCP has backed off as long again.
		if l.open == nil || now.Sub(l.missed) >= timing.Backoff(timing.Renew, l.abandoned, timing.MassFence) {
			return true
		}
		l.heard, l.missed, l.rivalled = now, time.Time{}, time.Time{}
		l.pingWithin(now, timing.Renew)
	case l.open == nil:
		return true
	case l.rivalled.IsZero():
		l.rivalled = now
	default:
		// If the rival too was slow to answer, all may be busy. And the more work a pull has had, the more there is to lose.
		patience := timing.Retry + 4*max(l.rivalled.Sub(l.missed)-timing.Retry, 0) + l.heard.Sub(l.began)
		return now.Sub(l.rivalled) >= timing.Backoff(patience, l.abandoned, timing.Fence)
	}
	return false
}

// failed ends the try. The pause counts from its start, so none follows one that took long.
func (c *Core) failed(l *lane, err error) {
	if l.failures&(l.failures+1) == 0 { // ever more seldom
		c.Log.Warn("cannot pull from a controller", "controller", l.from.String(), "err", err)
	}
	pause := timing.Backoff(timing.Retry, l.failures/2, timing.Renew)
	l.due = l.began.Add(pause/2 + time.Duration(c.Rand.Int64N(int64(pause/2))))
	l.try, l.wanted, l.failures = try{}, true, l.failures+1
}

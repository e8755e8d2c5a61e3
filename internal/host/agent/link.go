package agent

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

const (
	// patience is how long a controller may take over a request before the agent tries
	// another. It is longer than an election, so that a failover moves no one needlessly.
	patience    = 1200 * time.Millisecond
	maxPatience = 3 * time.Second

	minRedial = 20 * time.Millisecond
	maxRedial = 1500 * time.Millisecond
	// Witnesses are few, so they can look for a controller at a pace that would be a storm from all hosts.
	// Once one is served, the other hosts are summoned through it.
	scoutPatience = 200 * time.Millisecond
	scoutRedial   = 40 * time.Millisecond
	// refusedRedial is the pause after a controller has said no, which only an operator can change.
	refusedRedial = 5 * time.Second
	// After a request to move has led nowhere the agent ignores others: at first briefly, since
	// the controller may only have been busy, and ever longer in case this host cannot reach it.
	minShun, maxShun = 5 * time.Second, 10 * time.Minute
)

// link is the state of one connection. Its id is zero when there is none.
type link struct {
	id   LinkID
	addr string
	// waitingSince is when the agent began to wait for an answer, or zero if it waits for none.
	waitingSince time.Time
	heard        time.Time // when the last update came
	sparedUntil  time.Time // the wait is not given up before this, since the host was found to be behind
	moved        bool      // a controller sent the agent here
	summoned     bool      // a controller called it here
	greeted      bool

	seq    uint64
	staged map[id.Tenant][]byte
	// current says that an update has brought the filter up to date, and latest is the host's session as of the last.
	current bool
	latest  id.Session
	served  bool
	// fenced says that the session was fenced on this connection, which has not renewed a lease since.
	fenced bool
	// prepared are the tenants that the filter is ready for, and that the controller has yet to load.
	prepared []id.Tenant
}

type dialer struct {
	links     LinkID
	next      int // the place in the list of controllers
	at        time.Time
	failures  int      // connections that ended, since one last answered in good time
	hurried   int      // those of them that a summons ended
	crowd     int      // the largest that a summons has named meanwhile
	refused   bool     // the pause follows a refusal
	left      []string // the controllers that it has left on a summons, since one last answered promptly
	moveTo    string
	summoned  bool      // moveTo is from a summons
	heeded    time.Time // when a summons last was
	stayUntil time.Time
	shun      time.Duration // the last such stay
}

// controllers lists the addresses that the cluster has named, then any others that the operator gave.
func (c *Core) controllers() []string {
	if c.Pinned {
		return c.Controllers
	}
	list := slices.Clone(c.Saved.Controllers)
	for _, addr := range c.Controllers {
		if !slices.Contains(list, addr) {
			list = append(list, addr)
		}
	}
	return list
}

func (c *Core) dialDue() (time.Time, bool) { return c.dialer.at, c.link.id == 0 }

func (c *Core) dial(now time.Time) {
	c.check(now)
	d := &c.dialer
	d.links++
	c.link = link{id: d.links, addr: d.moveTo, moved: d.moveTo != "" && !d.summoned, summoned: d.summoned, waitingSince: now}
	if d.moveTo == "" {
		list := c.controllers()
		d.next++
		c.link.addr = list[d.next%len(list)]
	}
	d.moveTo, d.summoned = "", false
	c.Env.Connect(c.link.id, c.link.addr)
}

// Connected says that a connection is ready for messages.
func (c *Core) Connected(now time.Time, l LinkID) {
	if l != c.link.id {
		return
	}
	hello := &wire.Hello{Protocol: wire.Protocol, Token: c.token, Tunnel: c.Tunnel, Witness: c.Witness, Prepares: c.Prepare != nil, Heeds: true}
	if c.held != nil {
		hello.Epoch, hello.Head, hello.Tenants = c.epoch, c.head, slices.Sorted(maps.Keys(c.held))
	}
	c.link.waitingSince, c.link.greeted = now, true
	c.Env.Send(&wire.Up{Hello: hello})
}

// Disconnected says that a connection has failed, or could not be made.
func (c *Core) Disconnected(now time.Time, l LinkID, cause error) {
	if l != c.link.id {
		return
	}
	// An outage is logged when it begins, and then ever more rarely.
	if f := c.dialer.failures; f&(f-1) == 0 {
		c.Log.Warn("no connection to a controller", "controller", c.link.addr, "failures", f+1, "err", cause)
	}
	c.disconnect(now, 0)
}

// disconnect ends the connection, and plans the next after a growing, random pause of at least the one given.
func (c *Core) disconnect(now time.Time, pause time.Duration) {
	d := &c.dialer
	if c.link.moved && !c.link.served {
		d.shun = min(max(4*d.shun, minShun), maxShun)
		d.stayUntil = now.Add(d.shun)
	}
	if c.link.served {
		// Those who lose one controller must not all choose the same one next.
		list := c.controllers()
		d.next = slices.Index(list, c.link.addr) + c.Rand.IntN(max(1, len(list)-1))
	}
	c.hangup()
	backoff := min(minRedial<<min(d.failures, 10), maxRedial)
	if c.seat() >= 0 {
		backoff = min(backoff, scoutRedial)
	}
	d.refused = pause > 0
	d.at = now.Add(pause + backoff/2 + time.Duration(c.Rand.Int64N(int64(backoff/2))))
	d.failures++
}

func (c *Core) hangup() {
	c.Env.Hangup()
	c.link, c.lease.asked, c.lease.granted, c.lease.renewAt = link{}, nil, nil, time.Time{}
}

// seat is the host's place in the panel, or -1.
func (c *Core) seat() int {
	return slices.IndexFunc(c.memo.Panel.Seats, func(s wire.Seat) bool { return s.Host == c.Host })
}

// patientTry reports whether a witness gives this try as long as any host would, in case every controller is slow.
// The seats take turns, so that the others still notice the end of an outage at once. A panel with no seat to spare seldom does.
func (c *Core) patientTry() bool {
	f, seats := c.dialer.failures, len(c.memo.Panel.Seats)
	if seats < 3 {
		return f%251 == 0
	}
	const round = 29
	return f == 0 || f%round == c.seat()*round/seats
}

// scoutWait is how long a witness waits to connect, or then for its first update, if it does not wait as others do.
// One try in 7 waits a little longer. That is a prime, like those of patientTry, so that it comes round to each controller.
func (c *Core) scoutWait() (time.Duration, bool) {
	l, f := &c.link, c.dialer.failures
	switch {
	case l.id == 0 || l.seq > 0 || l.summoned && l.greeted || c.dialer.crowd > fewHosts || c.seat() < 0 || c.patientTry():
		return 0, false
	case l.summoned:
		// Summonses time the try for as long as they come. An outage may end them.
		return c.dialer.heeded.Sub(l.waitingSince) + 3*scoutPatience, true
	case f%7 == 0:
		return 3 * scoutPatience, true
	case l.greeted:
		return 2 * scoutPatience, true
	}
	return scoutPatience, true
}

func (c *Core) giveUpDue() (time.Time, bool) {
	l := &c.link
	return l.waitingSince.Add(max(c.longestWait(), l.sparedUntil.Sub(l.waitingSince))), !l.waitingSince.IsZero()
}

func (c *Core) longestWait() time.Duration {
	if wait, ok := c.scoutWait(); ok {
		return wait
	}
	wait := min(patience+time.Duration(c.dialer.failures)*patience/4, maxPatience)
	// A controller that still sends updates is busy, not gone, and to reconnect would make it busier.
	// But it may only hear its peers and not be heard, and no witness keeps a fenced host alive meanwhile.
	if c.link.heard.After(c.link.waitingSince) && !c.link.fenced {
		wait += min(c.link.heard.Sub(c.link.waitingSince), maxPatience)
	}
	return wait
}

func (c *Core) giveUp(now time.Time) {
	if c.Env.Behind() {
		c.link.sparedUntil = now.Add(patience / 2)
		return
	}
	c.dialer.hurried = 0 // more time did not help
	c.Disconnected(now, c.link.id, errNoAnswer)
}

// await notes that the agent has asked for something.
func (c *Core) await(now time.Time) {
	if c.link.waitingSince.IsZero() {
		c.link.waitingSince = now
	}
}

// Receive handles a controller's message, other than a Call.
func (c *Core) Receive(now time.Time, l LinkID, m *wire.Down) {
	switch {
	case l != c.link.id:
	case m.Update != nil:
		if err := c.update(now, m.Update); err != nil {
			c.Log.Error("cannot apply an update", "controller", c.link.addr, "err", err)
			c.disconnect(now, 0)
		}
	case m.Forward != nil:
		for _, d := range m.Forward {
			c.Env.SendDatagram(d.To, d.Data)
		}
	case m.Refusal != "":
		c.Log.Error("a controller refused this host", "controller", c.link.addr, "reason", m.Refusal)
		c.disconnect(now, refusedRedial)
	case m.Move != "" && !c.Pinned && now.After(c.dialer.stayUntil):
		c.hangup()
		c.dialer.moveTo, c.dialer.at = m.Move, now
	}
}

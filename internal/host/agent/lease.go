package agent

import (
	"maps"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/core/witness"
)

// lease is the agent's work to keep one session's lease. A new session starts it afresh.
type lease struct {
	// from is when the newest granted request was made. It only times the next
	// requests: the deadline that counts is the filter's. It is zero at a restart.
	from    time.Time
	renewAt time.Time
	asked   []request
	// granted is a first lease that waits for tenants to load.
	granted *request
	// awaited are those tenants: what is left of the ones that were loading when the session began.
	awaited []id.Tenant

	pollAt time.Time
	polls  []poll
}

// request is a lease that was armed in the filter before anyone was asked for it.
type request struct {
	nonce wire.Nonce
	until time.Time
	at    time.Time
}

type poll struct {
	request
	*witness.Poll
}

// openPolls is how many requests to the witnesses can still be answered.
const openPolls = 4

func (c *Core) arm(now time.Time) (request, bool) {
	return request{nonce: wire.Nonce(c.Rand.Uint64() | 1), until: now.Add(c.memo.Lease), at: now}, true
}

func (c *Core) extend(now time.Time, r request) error {
	if err := c.Filter.Extend(r.until); err != nil {
		return err
	}
	if r.at.After(c.lease.from) {
		c.lease.from, c.leasedUntil = r.at, r.at.Add(c.memo.Lease)
	}
	return nil
}

func (c *Core) renewDue() (time.Time, bool) {
	return c.lease.renewAt, c.link.current && c.memo.Session != 0
}

func (c *Core) renew(now time.Time) {
	if c.check(now); !c.link.current {
		return
	}
	// The jitter keeps hosts that started together from renewing together for ever.
	pause := c.period() - time.Duration(c.Rand.Int64N(int64(c.period()/10)))
	if c.seat() >= 0 {
		pause /= 2 // where no summons can reach a host, the witnesses find the silence first, and then carry the others'
	}
	c.lease.renewAt = now.Add(pause)
	if r, ok := c.arm(now); ok {
		c.lease.asked = append(c.lease.asked, r)
		c.await(now)
		c.Env.Send(&wire.Up{Renew: &wire.Renew{Session: c.memo.Session, Nonce: r.nonce}})
	}
	// One of these that went astray would keep the host loading for ever.
	for _, t := range c.link.prepared {
		c.Env.Send(&wire.Up{Prepared: t})
	}
}

// renewed puts a replica's grant to use, now that the filter holds the version that came with it.
func (c *Core) renewed(now time.Time, nonce wire.Nonce, loading []id.Tenant) error {
	l := &c.lease
	if i := slices.IndexFunc(l.asked, func(r request) bool { return r.nonce == nonce }); i >= 0 {
		r := l.asked[i]
		l.granted, l.asked = &r, slices.Delete(l.asked, 0, i+1)
		if c.link.waitingSince = (time.Time{}); len(l.asked) > 0 {
			c.link.waitingSince = l.asked[0].at
		}
		if now.Sub(r.at) < patience/2 {
			c.dialer.failures = 0
		}
		if now.Sub(r.at) < hurry {
			c.dialer.hurried, c.dialer.crowd, c.dialer.left = 0, 0, nil
		}
	}
	// Grants older than the session do not wait for it, so a host that is dark comes back only with their tenants.
	// One whose lease still runs keeps it: it denies what it is loading, and its other tenants must not suffer.
	l.awaited = slices.DeleteFunc(l.awaited, func(t id.Tenant) bool { return !slices.Contains(loading, t) })
	if l.granted == nil || (len(l.awaited) > 0 && !c.memo.Leased && now.After(c.leasedUntil)) {
		return nil
	}
	r := *l.granted
	l.granted = nil
	if err := c.extend(now, r); err != nil {
		return err
	}
	c.informed, c.joins = true, joins{}
	if !c.memo.Leased {
		m := c.memo
		m.Leased = true
		if err := c.remember(m); err != nil {
			return err
		}
	}
	if !c.link.served {
		c.link.served, c.link.fenced = true, false
		c.Log.Info("leased", "controller", c.link.addr, "session", c.memo.Session, "version", c.head)
		c.sendReports(slices.Collect(maps.Values(c.statuses)))
	}
	return nil
}

// The witnesses are asked once a renewal is half a period late. A host that
// they keep alive then always has the lease left that a restart of its agent needs.
func (c *Core) pollDue() (time.Time, bool) {
	at := c.lease.from.Add(c.period() * 3 / 2)
	if at.Before(c.lease.pollAt) {
		at = c.lease.pollAt
	}
	return at, c.memo.Leased && len(c.memo.Panel.Seats) > 0
}

func (c *Core) poll(now time.Time) {
	l := &c.lease
	l.pollAt = now.Add(c.period()/4 + time.Duration(c.Rand.Int64N(int64(c.period()/4))))
	if r, ok := c.arm(now); ok {
		p := witness.Ask(c.memo.Epoch, c.Host, c.memo.Session, r.nonce, c.memo.Panel, c.Env.SendDatagram)
		l.polls = append(l.polls[max(0, len(l.polls)+1-openPolls):], poll{r, p})
	}
}

// Datagram handles another host's request to this one as a witness, a witness's vouch, or a summons.
func (c *Core) Datagram(now time.Time, from policy.Endpoint, b []byte) {
	if s, ok := witness.Summoned(b, c.summonable.Epoch, c.Host, c.summonable.Panel, c.controllers); ok {
		c.summoned(now, s)
		return
	}
	if c.informed {
		if vouch := c.roster.Answer(c.Host, c.key, b); vouch != nil {
			c.Env.SendDatagram(from, vouch)
			return
		}
	}
	for _, p := range c.lease.polls {
		if !p.Count(b) {
			continue
		}
		if err := c.extend(now, p.request); err != nil {
			c.Log.Error("cannot extend the lease in the filter", "err", err)
		}
	}
}

package agent

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// fetch is a lane's pull in datagrams, which races the one over TLS. It is zero until that seems to get nowhere.
type fetch struct {
	pull *Pull
	id   wire.RequestID
	// fruitless counts the lane's earlier fetches, and repeats the requests since the last part.
	fruitless, repeats int
	// relay is the witness that requests go through, or zero.
	relay policy.Endpoint

	answer uint64
	parts  [][]byte // nil until the first has come
	// asked are the parts of the latest request that have yet to come. All before next have been asked for.
	asked      []int
	next       int
	heard, due time.Time
}

// running is false once all parts have come.
func (f *fetch) running() bool { return len(f.asked) > 0 }

// tickFetch is for a lane that has work. A load may rightly take long, so only a cut has that fetched.
func (c *Core) tickFetch(now time.Time, i int) {
	l := &c.pulls[i]
	switch f := &l.fetch; {
	case f.due.After(now) || c.memo.Epoch == 0: // with no epoch it has no keys
	case f.pull == nil:
		if c.route.cutOff || i == updateLane && now.Sub(l.waiting) >= timing.Renew {
			c.beginFetch(now, i)
		}
	case !f.running():
	case now.Sub(f.heard) >= timing.Backoff(timing.Renew, f.fruitless/max(c.present, 1), timing.MassFence):
		f.fruitless++
		c.beginFetch(now, i)
	default:
		f.repeats++
		c.askForParts(now, f)
	}
}

func (c *Core) beginFetch(now time.Time, i int) {
	f := &c.pulls[i].fetch
	*f = fetch{
		pull: c.newPull(i, c.nthReplica(f.fruitless)), id: wire.RequestID{Salt: c.sealer.Salt, At: now.UnixNano()},
		fruitless: f.fruitless, heard: now,
	}
	f.advance(wire.PartsAtOnce)
	c.askForParts(now, f)
}

func (f *fetch) advance(count int) {
	for ; f.next < count && len(f.asked) < wire.PartsAtOnce; f.next++ {
		f.asked = append(f.asked, f.next)
	}
}

func (c *Core) askForParts(now time.Time, f *fetch) {
	switch seats := c.memo.Panel.Seats; {
	case !c.route.cutOff || len(seats) == 0:
		f.relay = policy.Endpoint{}
	case f.repeats > 0:
		f.relay = seats[c.Rand.IntN(len(seats))].Addr
	case f.relay == policy.Endpoint{}:
		f.relay = c.route.witness
	}
	a := c.acknowledgement(now, 0)
	if a.Fetch = (&wire.Fetch{ID: f.id, Addr: c.Addr, Parts: f.asked}); f.parts == nil {
		a.Fetch.Pull = &f.pull.Pull
	}
	c.sendAck(f.pull.From, f.relay, a)
	if f.due = now.Add(timing.Backoff(timing.Retry, f.fruitless+f.repeats/4, timing.MaxRetry)); f.parts == nil && !c.route.cutOff {
		f.due = now.Add(timing.MaxRetry) // a busy replica may be keeping thousands of pulls waiting
	}
}

// sendAck goes direct if relay is zero.
func (c *Core) sendAck(replica, relay policy.Endpoint, a *wire.Ack) {
	if relay == (policy.Endpoint{}) {
		c.send(replica, c.link.Seal(c.out[:0], a))
	} else {
		c.send(relay, c.link.Seal(wire.Via{Replica: replica}.Append(c.out[:0], nil), a))
	}
}

func (c *Core) takePart(now time.Time, p *wire.Part) {
	for i := range c.pulls {
		f := &c.pulls[i].fetch
		if f.id != p.Fetch || !slices.Contains(f.asked, p.Index) || f.parts != nil && f.answer != p.Answer {
			continue
		}
		if f.parts == nil {
			f.answer, f.parts = p.Answer, make([][]byte, p.Count)
		}
		f.parts[p.Index], f.heard, f.repeats = p.Bytes, now, 0
		if f.asked = slices.DeleteFunc(f.asked, func(i int) bool { return i == p.Index || i >= p.Count }); f.running() {
			continue
		}
		if f.advance(p.Count); f.running() {
			c.askForParts(now, f)
		} else {
			c.Env.Fetched(f.pull, f.parts)
		}
	}
}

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
	// hedge is for a fetch that is asked for only by hedgeLoad. A real one takes its place.
	hedge bool
	// relay is the witness that requests go through, or zero.
	relay policy.Endpoint

	answer uint64
	parts  [][]byte // nil until the first has come
	// asked are the parts of the latest request that have yet to come. All before next have been asked for.
	asked      []int
	next       int
	heard, due time.Time
}

// lacksParts is false once all have come.
func (f *fetch) lacksParts() bool { return len(f.asked) > 0 }

// running reports whether to ask again when it is due.
func (f *fetch) running() bool { return f.lacksParts() && !f.hedge }

// tickFetch is for a lane that has work. A load may rightly take long, so only a cut has that fetched.
func (c *Core) tickFetch(now time.Time, i int) {
	l := &c.pulls[i]
	switch f := &l.fetch; {
	case f.due.After(now) || c.memo.Epoch == 0: // with no epoch it has no keys
	case f.pull == nil, f.hedge && f.lacksParts():
		if c.route.cutOff || i != loadLane && now.Sub(l.waiting) >= timing.Renew {
			c.beginFetch(now, i, false)
		}
	case !f.running():
	case now.Sub(f.heard) >= timing.Backoff(timing.Renew, f.fruitless/max(c.present, 1), timing.MassFence):
		f.fruitless++
		c.beginFetch(now, i, false)
	default:
		f.repeats++
		c.askForParts(now, f)
	}
}

// hedgeLoad races a load that TCP has not brought at once, since two lost packets stop that for 400 ms, and grants wait.
// It follows only a quick answer to the load's ping, so it adds nothing to a link that is full, or to a replica that is behind.
func (c *Core) hedgeLoad(now time.Time, answered policy.Endpoint) {
	l := &c.pulls[loadLane]
	switch f := &l.fetch; {
	case c.epoch == 0 || len(c.loading) == 0 || c.route.cutOff || l.open == nil || answered != l.from:
	case l.slow || now.Sub(l.missed) >= timing.Retry/2 || now.Sub(l.waiting) >= timing.Renew/2:
		l.slow = true // pings have no numbers, so a later answer could pass for that to a newer one
	case f.pull == nil && f.fruitless == 0:
		c.beginFetch(now, loadLane, true)
	case f.hedge && f.lacksParts():
		c.askForParts(now, f)
	}
}

func (c *Core) beginFetch(now time.Time, i int, hedge bool) {
	f := &c.pulls[i].fetch
	at := now.UnixNano()/lanes*lanes + int64(i) // several lanes may begin in one tick
	*f = fetch{
		pull: c.newPull(i, c.nthReplica(f.fruitless)), id: wire.RequestID{Salt: c.sealer.Salt, At: at},
		fruitless: f.fruitless, heard: now, hedge: hedge,
	}
	if hedge {
		f.pull.NoVMs = true // no grant waits for them, and they might not fit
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
	case f.hedge:
		f.relay = policy.Endpoint{}
	case !c.route.cutOff || len(seats) == 0:
		f.relay = c.prompter.addr
	case f.repeats > 0:
		f.relay = seats[c.Rand.IntN(len(seats))].Addr
	case f.relay == policy.Endpoint{}:
		f.relay = c.route.witness
	}
	a := c.acknowledgement(now, 0)
	if a.Fetch = (&wire.Fetch{ID: f.id, Addr: c.Addr, Parts: f.asked, Hedge: f.hedge}); f.parts == nil {
		a.Fetch.Pull = &f.pull.Pull
	}
	if c.sendAck(f.pull.From, f.relay, a); f.hedge {
		return
	}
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
		if f.asked = slices.DeleteFunc(f.asked, func(i int) bool { return i == p.Index || i >= p.Count }); f.lacksParts() {
			continue
		}
		if f.advance(p.Count); f.lacksParts() {
			c.askForParts(now, f)
		} else {
			c.Env.Fetched(f.pull, f.parts)
		}
	}
}

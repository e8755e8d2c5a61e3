package core

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// relay is the host's work for others: it hands on a replica's bundle, and answers for it in one datagram.
type relay struct {
	count uint16          // of bundles
	last  policy.Endpoint // which sent the latest
	open  []gathering
	// latest is the last bundle that was kept, whose count is latestCount, and waiting has its hosts that have yet to answer.
	latest      wire.Bundle
	latestCount uint16
	waiting     []id.Host
}

// gathering is the acknowledgements of one bundle so far.
type gathering struct {
	via     wire.Via
	missing int
	// Once only a few are missing, they get as long again as it has taken since began.
	few        int
	began, due time.Time
	answer     []byte // nil until the first
}

func (c *Core) handOn(now time.Time, replica policy.Endpoint, datagram []byte) {
	var bundle wire.Bundle
	if body, ok := c.link.Open(datagram); !ok || bundle.Parse(body) != nil {
		return
	}
	c.relay.count++
	c.relay.last = replica
	g := gathering{via: wire.Via{Replica: replica, Bundle: c.relay.count}, began: now, due: now.Add(min(bundle.Wait, timing.MaxRetry))}
	c.relay.keep(&bundle)
	var own, piece []byte
	bundle.EachParcel(func(to policy.Endpoint, update []byte) {
		if wire.KindOf(update) == wire.KindUpdate {
			g.missing++
		}
		if to == c.Addr {
			own, piece = update, bundle.Shared
		} else {
			c.send(to, append(g.via.Append(c.out[:0], bundle.Shared), update...))
		}
	})
	g.few = g.missing / 4
	if g.missing > 0 {
		c.relay.open = append(c.relay.open, g)
	}
	if wire.KindOf(own) == wire.KindParts {
		c.takeParts(now, replica, c.Addr, own)
	} else if wire.KindOf(own) == wire.KindGrant {
		c.takeGrant(now, replica, c.Addr, own)
	} else if ack := c.receive(now, replica, own, piece, c.out[:0]); ack != nil {
		c.gather(now, g.via, ack)
	}
}

// keep copies a bundle that may be repeated, in place of the last.
func (r *relay) keep(b *wire.Bundle) {
	if !b.Repeatable {
		return
	}
	r.latestCount, r.waiting = r.count, r.waiting[:0]
	b.EachParcel(func(_ policy.Endpoint, update []byte) { r.waiting = append(r.waiting, wire.HostOf(update)) })
	r.latest.Shared, r.latest.Parcels = append(r.latest.Shared[:0], b.Shared...), append(r.latest.Parcels[:0], b.Parcels...)
}

// repeat sends their updates again to the few hosts that have not answered the latest bundle. In a round of thousands some datagram
// is nearly always lost, and the replica would find that out only a round later.
func (c *Core) repeat(g *gathering) {
	r := &c.relay
	if g.via.Bundle != r.latestCount || g.missing <= 0 || g.missing > g.few {
		return
	}
	r.latest.EachParcel(func(to policy.Endpoint, update []byte) {
		if to != c.Addr && slices.Contains(r.waiting, wire.HostOf(update)) {
			c.send(to, append(g.via.Append(c.out[:0], r.latest.Shared), update...))
		}
	})
	r.waiting = r.waiting[:0]
}

// typicalAck is about the size of a sealed one.
const typicalAck = 64

func (c *Core) gather(now time.Time, via wire.Via, ack []byte) {
	r := &c.relay
	i := slices.IndexFunc(r.open, func(g gathering) bool { return g.via == via })
	if i < 0 {
		if via.Replica != r.last && !slices.Contains(c.controllers, via.Replica) {
			return
		}
		// It is late, and others may be too.
		i, r.open = len(r.open), append(r.open, gathering{via: via, due: now.Add(timing.Step)})
	}
	g := &r.open[i]
	if len(g.answer)+len(ack) >= wire.MaxDatagram-typicalAck && g.answer != nil {
		c.Env.Send(via.Replica, g.answer)
		g.answer = nil
	}
	if g.answer == nil {
		g.answer = wire.BeginGathered(make([]byte, 0, (max(g.missing, 0)+1)*typicalAck), c.Host)
	}
	g.answer = wire.AppendGathered(g.answer, ack)
	g.missing--
	if j := slices.Index(r.waiting, wire.HostOf(ack)); j >= 0 && via.Bundle == r.latestCount {
		r.waiting = slices.Delete(r.waiting, j, j+1)
	}
	if g.missing == 0 {
		g.due = now
		c.answerGathered(now)
	} else if soon := now.Add(max(now.Sub(g.began), timing.Step)); g.missing == g.few && soon.Before(g.due) {
		// Wait comes from the usual round trip. If most racks waited that long for a slow host, it would grow without end.
		g.due = soon
	}
}

func (c *Core) answerGathered(now time.Time) {
	c.relay.open = slices.DeleteFunc(c.relay.open, func(g gathering) bool {
		if !g.due.After(now) && g.answer != nil {
			c.Env.Send(g.via.Replica, g.answer)
			c.repeat(&g)
		}
		return !g.due.After(now)
	})
}

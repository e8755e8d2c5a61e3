package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/lease"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// renewer takes hosts' requests from the socket to the leader in batches, and sends the leader's grants back. It waits for no
// command, step or lane. It leaves them the rest of each request: its acknowledgement, what it asks to have logged, and its update.
type renewer struct {
	// Other goroutines use these.
	arrivals arrivals
	inbox    mailbox[*message]

	sealer wire.Sender
	epoch  id.Epoch
	keys   map[id.Host]hostKey

	sent   []sentBatch // oldest first
	count  uint64      // of batches
	sentAt time.Time
	// term is the last whose leader was known.
	term uint64
	granter

	// These are used again in each turn.
	newest        map[asker]int
	bytes, sealed []byte
	datagrams     []Datagram
}

type hostKey struct {
	key     wire.Key
	channel wire.Channel
}

// asker is a filter, and one of its two ways. It may hear answers on only one of them.
type asker struct {
	token   id.Token
	host    id.Host
	relayed bool
}

// sentBatch is one that the leader has yet to answer. askers has the way back for each of its renewals.
type sentBatch struct {
	*renewalBatch
	at     time.Time
	askers []returnPath
}

type returnPath struct {
	request   wire.RequestID
	to, relay recipient
}

// batchID never repeats, so an answer to an earlier start's batch means nothing.
type batchID struct {
	_           struct{} `cbor:",toarray"`
	Salt, Count uint64
}

// renewalBatch is a batch as the leader hears of it.
type renewalBatch struct {
	ID       batchID         `cbor:"1,keyasint"`
	Requests []lease.Renewal `cbor:"2,keyasint"`
}

// worthless is the age from which a request could bring under a second of lease.
const worthless = timing.Lease - timing.Renew

// Renewals is what Renew asks of its caller. Any of it may be lost.
type Renewals struct {
	// Datagrams are valid until the next call.
	Datagrams []Datagram
	// ToLeader goes to the leader's Hear, which may be this replica's.
	ToLeader [][]byte
	// Read, unless nil, needs a read that begins later, and that this replica confirms as leader.
	// It is given to Grants once a quorum has answered, and to Confirm once the state has caught up too.
	Read *Read
	// Again, unless zero, is when Renew must next be called, if WantRenew does not come first.
	Again time.Time
}

// Renew does all that a lease waits for. One goroutine calls it, with the leader and its term as consensus has them.
func (r *Replica) Renew(now time.Time, leader Peer, term uint64) (out Renewals) {
	g := &r.renewer
	messages, e := g.inbox.take(), r.newest.Load()
	if e.epoch != g.epoch {
		g.epoch, g.keys, g.sent = e.epoch, map[id.Host]hostKey{}, nil
	}
	g.bytes, g.datagrams = g.bytes[:0], g.datagrams[:0]
	g.sent = slices.DeleteFunc(g.sent, func(b sentBatch) bool { return now.Sub(b.at) > worthless })
	messages = slices.DeleteFunc(messages, func(m *message) bool { return m.Epoch != e.epoch })
	for _, m := range slices.Backward(messages) {
		for i := range m.Grants {
			g.sendGrants(&m.Grants[i])
		}
	}
	out.Datagrams, out.Read = g.datagrams, r.grant(now, term, messages)

	ask := func(b *renewalBatch) {
		out.ToLeader = append(out.ToLeader, wire.Marshal(&message{Epoch: e.epoch, Ask: b}))
	}
	if leader != 0 && term != g.term {
		g.term = term
		for _, b := range g.sent {
			if now.Sub(b.at) < timing.Retry { // or else its hosts have asked again
				ask(b.renewalBatch)
			}
		}
	}
	if next := g.sentAt.Add(timing.Batch); now.Before(next) {
		out.Again = next
	} else if requests := r.openRequests(now, e); len(requests) > 0 && leader != 0 {
		ask(r.beginBatch(now, e, requests))
	}
	return out
}

// openRequests returns each asker's newest, and passes their acknowledgements to the lanes.
func (r *Replica) openRequests(now time.Time, e *edition) (requests []request) {
	g, pings := &r.renewer, 0
	arrivals := g.arrivals.take()
	if e.epoch == 0 { // The cluster has not begun, or its upgrade is unfinished.
		return nil
	}
	clear(g.newest)
	for _, d := range arrivals {
		if wire.KindOf(d.data) == wire.KindPing {
			if pings++; pings <= e.hosts.Len()+updatesAtOnce { // anyone can send one
				requests = append(requests, request{came: now, from: d.from})
			}
			continue
		}
		q, ok := r.open(e, d)
		if !ok {
			continue
		}
		q.came = now
		who := asker{q.token, q.host, q.from.relay != 0}
		if i, again := g.newest[who]; !again {
			g.newest[who], requests = len(requests), append(requests, q)
		} else if q.ID.At > requests[i].ID.At {
			requests[i] = q
		}
	}
	if len(requests) == 0 {
		return nil
	}
	g.sentAt = now
	r.byLane(e.epoch, requests, func(l *Lane, now time.Duration, requests []request) {
		for i := range requests {
			if slot, own := l.slots.Of(requests[i].host); own {
				l.hearAck(now, requests[i].from, slot, requests[i].ack)
			}
		}
	})
	return requests
}

// open leaves a request to a lane if it is not under its host's present key.
func (r *Replica) open(e *edition, d arrival) (q request, ok bool) {
	h := e.hosts.Get(wire.HostOf(d.data))
	channel, sealed := r.renewer.channelTo(h), d.data
	if h != nil && len(h.revokedKeys) > 0 {
		sealed = bytes.Clone(sealed)
	}
	body, opened := channel.Open(sealed)
	if !opened {
		r.deal(e, d.from, d.data)
		return q, false
	}
	a := new(wire.Ack)
	if a.Parse(body) != nil || a.Request == nil {
		return q, false
	}
	return request{host: h.ID, lane: h.lane, from: d.from, token: a.Token, head: a.Head, Request: a.Request, ack: a}, true
}

// channelTo returns one that is zero if the host is nil or revoked.
func (g *renewer) channelTo(h *hostCopy) wire.Channel {
	if h == nil || h.linkKey == (wire.Key{}) {
		return wire.Channel{}
	}
	k := g.keys[h.ID]
	if k.key != h.linkKey {
		k = hostKey{h.linkKey, g.sealer.Channel(h.ID, h.linkKey)}
		g.keys[h.ID] = k
	}
	return k.channel
}

// beginBatch gives some requests to Step, and returns the renewals among them.
func (r *Replica) beginBatch(now time.Time, e *edition, requests []request) *renewalBatch {
	g := &r.renewer
	g.count++
	b := sentBatch{renewalBatch: &renewalBatch{ID: batchID{Salt: r.cfg.Salt, Count: g.count}}, at: now}
	for i := range requests {
		q := &requests[i]
		// A version means nothing to a host that has followed another log.
		if q.Request == nil || q.Session == 0 || !r.inHistory(e, q.host, q.ack) {
			continue
		}
		to, relay, ok := q.from.back(q.Addr, g.keys[q.host].channel, g.channelTo(e.hosts.Get(q.from.relay)))
		if ok {
			b.askers, b.Requests = append(b.askers, returnPath{q.ID, to, relay}), append(b.Requests, q.renewal())
		}
	}
	g.sent = append(g.sent, b)
	r.batches.post(batch{id: b.ID, epoch: e.epoch, sentAt: now, requests: requests})
	r.cfg.WantStep()
	return b.renewalBatch
}

func (q *request) renewal() lease.Renewal {
	return lease.Renewal{
		Host: q.host, Token: q.token, Session: q.Renews(), Asked: q.ID.At, Unanswered: q.Unanswered, RoundTrip: q.RoundTrip, Term: q.Term,
		Behind: q.Behind,
	}
}

// sendGrants answers a batch, once.
func (g *renewer) sendGrants(reply *grantReply) {
	i := slices.IndexFunc(g.sent, func(b sentBatch) bool { return b.ID == reply.ID })
	if i < 0 || len(reply.Verdicts) != len(g.sent[i].askers) {
		return
	}
	grant := &wire.Grant{Version: reply.Version, Time: reply.Time, Term: reply.Term}
	for j, path := range g.sent[i].askers {
		start := len(g.bytes)
		grant.Request, grant.Verdict = path.request, reply.Verdicts[j]
		if path.relay == (recipient{}) {
			g.bytes = path.to.channel.Seal(g.bytes, grant)
			g.datagrams = append(g.datagrams, Datagram{path.to.addr, g.bytes[start:]})
			continue
		}
		g.sealed = path.to.channel.Seal(g.sealed[:0], grant)
		g.bytes = path.relay.channel.Seal(g.bytes, &wire.Bundle{Parcels: wire.AppendParcel(nil, path.to.addr, g.sealed)})
		g.datagrams = append(g.datagrams, Datagram{path.relay.addr, g.bytes[start:]})
	}
	g.sent = slices.Delete(g.sent, i, i+1)
}

package replica

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A replica begins no more fetches than mostFetches, and answers none while it holds fetchMemory. Their hosts ask again.
// All together have no more on its link at once than pulls over TLS do.
const mostFetches, fetchMemory = 128, 128 << 20

// hedgeRoom is how many fetches may be open for a hedge to begin. The rest is for hosts that have no other way.
const hedgeRoom = mostFetches / 4

// fetches are the pulls that a replica serves in datagrams.
type fetches struct {
	open  []*Fetch
	count uint64 // of answers
}

// Fetch is one host's. A host has at most one each of updates, of loads and of VMs, and a hedge.
type Fetch struct {
	host  id.Host
	key   [32]byte
	id    wire.RequestID
	pull  *wire.Pull
	hedge bool
	// answer is nil until AnswerFetch.
	answer []byte
	name   uint64

	// These are of the latest request. parts have yet to be sent.
	asked     time.Time
	to, relay recipient
	parts     []int
}

// Fetches yields those that have begun. Each is for AnswerFetch, after a linearizable read.
func (r *Replica) Fetches() <-chan *Fetch { return r.begun }

func (r *Replica) fetch(now time.Time, from route, host id.Host, slot int32, q *wire.Fetch) {
	g := &r.fetches
	to, relay, ok := r.wayBack(from, q.Addr, r.rounds.links[slot].channel)
	if !ok {
		return
	}
	i := slices.IndexFunc(g.open, func(f *Fetch) bool { return f.host == host && f.id == q.ID })
	if i < 0 {
		if q.Pull == nil || !r.beginFetch(&Fetch{host: host, key: r.profiles.hosts[slot].key, id: q.ID, pull: q.Pull, hedge: q.Hedge}) {
			return
		}
		i = len(g.open) - 1
	}
	f := g.open[i]
	f.asked, f.to, f.relay, f.parts = now, to, relay, q.Parts[:min(len(q.Parts), wire.PartsAtOnce)]
}

func (f *Fetch) replaces(old *Fetch) bool {
	return old.host == f.host && old.pull.Tenants == f.pull.Tenants && old.pull.NoVMs == f.pull.NoVMs
}

func (r *Replica) beginFetch(f *Fetch) bool {
	g := &r.fetches
	if i := slices.IndexFunc(g.open, f.replaces); i >= 0 {
		if old := g.open[i].id; old.Salt == f.id.Salt && old.At > f.id.At {
			return false
		}
		g.open = slices.Delete(g.open, i, i+1)
	}
	if len(g.open) == mostFetches || f.hedge && len(g.open) >= hedgeRoom {
		return false
	}
	select {
	case r.begun <- f:
		g.open = append(g.open, f)
		return true
	default:
		return false
	}
}

// AnswerFetch says nothing to a host that Pull refuses. It learns why over TLS.
func (r *Replica) AnswerFetch(now time.Time, f *Fetch) {
	r.soft.Lock()
	wanted := slices.Contains(r.fetches.open, f) && r.fetches.held() < fetchMemory
	r.soft.Unlock()
	if !wanted {
		return
	}
	pulled, err := r.Pull(now, f.host, f.key, f.pull)
	if err != nil {
		return
	}
	answer := wire.Marshal(pulled)
	if f.hedge && len(answer) > wire.PartsAtOnce*wire.PartSize {
		return
	}
	r.soft.Lock()
	defer r.soft.Unlock()
	r.fetches.count++
	f.answer, f.name = answer, r.cfg.Salt+r.fetches.count
	r.wantSend()
}

func (g *fetches) held() (size int) {
	for _, f := range g.open {
		size += len(f.answer)
	}
	return size
}

func (f *Fetch) due() bool { return f.answer != nil && len(f.parts) > 0 }

// forgetIdle is the only end of a fetch, since no host says that it has all.
func (g *fetches) forgetIdle(now time.Time) {
	g.open = slices.DeleteFunc(g.open, func(f *Fetch) bool { return now.Sub(f.asked) > timing.Late })
}

func (r *Replica) sendParts(out *Outbox) {
	full := len(out.parcels) + updatesAtOnce
	for _, f := range r.fetches.open {
		first, count := len(out.parcels), (len(f.answer)+wire.PartSize-1)/wire.PartSize
		if !f.due() || first >= full {
			continue
		}
		for _, i := range f.parts {
			if 0 <= i && i < count {
				u, rest := out.add(f.to), f.answer[i*wire.PartSize:]
				part := &wire.Part{Fetch: f.id, Answer: f.name, Index: i, Count: count, Bytes: rest[:min(len(rest), wire.PartSize)]}
				*u = wire.Update{Token: f.pull.Token, Part: part, Edits: u.Edits[:0]}
			}
		}
		if f.parts = nil; f.relay != (recipient{}) {
			out.through(f.relay, first, 0, nil)
		}
	}
}

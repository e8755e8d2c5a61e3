package replica

import (
	"errors"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/core/witness"
)

const (
	// promptRead is how long a replica's read may take if it is to offer itself to the hosts that the leader misses.
	// The leader holds its own to half of that, since a follower's goes through it and back.
	promptRead = 500 * time.Millisecond
	// messengers is how many hosts pass on each summons, since any of them may have failed.
	// A long list has one, and the next round makes up for its loss. Of such a list only the witnesses are summoned directly.
	messengers = 3
	// longList is the most hosts of a short list, times the replicas that serve, which count as at least three.
	longList = 300
	// summoners is about how many replicas summon one host in a round, beside its own. If all of a large cluster did,
	// their datagrams would take the CPU that a slow host lacks. A replica leaves its share only to peers that have passed on
	// acknowledgements within lately, since those are up and have messengers.
	summoners = 4
	lately    = 5 * shareEvery / 2
)

// missed is a list from the leader.
type missed struct {
	hosts []id.Host
	crowd int // how many of them are silent
	heard time.Time
}

// encodeMissed returns nil if no host is.
func encodeMissed(hosts []id.Host, crowd int) []byte {
	if len(hosts) == 0 {
		return nil
	}
	b := le.AppendUint32(nil, uint32(crowd))
	for _, h := range hosts {
		b = le.AppendUint32(b, uint32(h))
	}
	return b
}

// HearMissed takes the Missed of the leader's Step. A read then shows whether this replica could serve those hosts.
func (r *Replica) HearMissed(now time.Time, payload []byte) error {
	if len(payload) == 0 || len(payload)%4 != 0 {
		return errors.New("a list of hosts is cut short")
	}
	m := &missed{crowd: int(le.Uint32(payload)), heard: now}
	for b := range slices.Chunk(payload[4:], 4) {
		m.hosts = append(m.hosts, id.Host(le.Uint32(b)))
	}
	r.inbox.mu.Lock()
	defer r.inbox.mu.Unlock()
	r.inbox.missed = m
	r.cfg.WantRead()
	return nil
}

// noteMessengers keeps the hosts that have acknowledged last, and so are the likeliest to be in touch.
func (s *stepper) noteMessengers(in *mail) {
	for _, a := range in.acks[max(0, len(in.acks)-messengers):] {
		s.messengers = append(slices.DeleteFunc(s.messengers, func(h id.Host) bool { return h == a.Host }), a.Host)
	}
	s.messengers = slices.Delete(s.messengers, 0, max(0, len(s.messengers)-messengers))
}

func (s *stepper) notePeers(now time.Time, heard []Peer) {
	if s.peers == nil {
		s.peers = map[Peer]time.Time{}
	}
	for _, p := range heard {
		s.peers[p] = now
	}
}

// serving counts this replica, and the peers that could summon in its place.
func (s *stepper) serving(now time.Time) int {
	maps.DeleteFunc(s.peers, func(_ Peer, heard time.Time) bool { return now.Sub(heard) > lately })
	return len(s.peers) + 1
}

// Summonses are one round's, for the hosts that the leader misses. They take two ways,
// since a replica may have no host of its own, and a firewall may stop its datagrams.
type Summonses struct {
	// Message goes to this replica's hosts in Through, which pass it on.
	Message *wire.Down
	Through []id.Host
	// Direct are for the replica itself to send.
	Direct []wire.Datagram
}

// Summon returns what is due, often nothing. Call it after each Step, with the address at which hosts reach this replica.
func (r *Replica) Summon(now time.Time, addr string) (out Summonses) {
	r.inbox.mu.Lock()
	missed := r.inbox.summonable
	r.inbox.summonable = nil
	r.inbox.mu.Unlock()
	if missed == nil || now.Sub(missed.heard) > promptRead {
		return out
	}
	r.mu.RLockAhead()
	defer r.mu.RUnlock()
	r.soft.Lock()
	s := &r.stepper
	if s.rounds++; now.Sub(missed.heard) <= promptRead/2 {
		s.unreadSince = time.Time{}
	}
	if s.coordinator != nil {
		s.coordinator.ReadTook(now.Sub(missed.heard))
	}
	through, round, serving := slices.Clone(s.messengers), s.rounds, s.serving(now)
	r.soft.Unlock()

	ledger := r.state.Ledger()
	// A host may know either panel, so the seats take turns.
	seats := slices.Concat(ledger.Panel().Seats, ledger.PreviousPanel().Seats)
	if len(seats) == 0 {
		return out
	}
	var all, toWitnesses []wire.Datagram
	lots := rand.New(rand.NewPCG(uint64(now.UnixNano()), 0))
	for _, host := range missed.hosts {
		h := ledger.Host(host)
		if h == nil || len(h.Sessions) == 0 {
			continue
		}
		link, seated := r.links.newest(h.Slot()), ledger.Panel().Has(host) || ledger.PreviousPanel().Has(host)
		if !seated && link == nil && lots.IntN(serving) >= summoners {
			continue
		}
		summons := witness.Summon(ledger.Secret(), ledger.Epoch(), host, seats[round%len(seats)].Host, witness.Summons{By: addr, Crowd: missed.crowd})
		all = append(all, wire.Datagram{To: h.Sessions[len(h.Sessions)-1].Witness, Data: summons})
		if seated {
			toWitnesses = append(toWitnesses, all[len(all)-1])
		}
		if seated && link != nil {
			link.prod()
		}
	}
	if len(all) == 0 {
		return out
	}
	out = Summonses{Message: &wire.Down{Forward: all}, Through: through, Direct: all}
	if len(missed.hosts)*max(3, serving) > longList {
		out.Through, out.Direct = through[max(0, len(through)-1):], toWitnesses
	}
	return out
}

// prod sends an update to an agent that heeds no summons. The leader fences no one promptly unless it hears the witnesses often.
func (l *Link) prod() {
	if !l.hello.Heeds {
		l.mu.Lock()
		l.stream.whole = true
		l.mu.Unlock()
		l.want(atOnce)
	}
}

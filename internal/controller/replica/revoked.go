package replica

import (
	"bytes"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A revoked machine hears of no more fences, yet may have a seat. If most of a panel were revoked, they would
// vouch for each other for ever, and no fence could be acknowledged. So a revoked machine is told one thing,
// that it is shut out. It then vouches for no one, and its word for that is the one thing heard from it.

// revocations are a lane's dealings with revoked machines.
type revocations struct {
	// channels has those of each host's revoked keys.
	channels map[id.Host][]wire.Channel
	toTell   []shutOut
}

// shutOut is a revoked machine that is about to be told so.
type shutOut struct {
	to, relay recipient // relay is zero if it asked direct
	token     id.Token
	// at is a version at which its key was revoked.
	at id.Version
}

func (l *Lane) followRevoked(h *hostCopy) {
	delete(l.revoked.channels, h.ID)
	for _, key := range h.revokedKeys {
		l.revoked.channels[h.ID] = append(l.revoked.channels[h.ID], l.sealer.Channel(h.ID, key))
	}
}

// receiveRevoked takes a datagram that is under a revoked key, and leaves any other as it is.
func (l *Lane) receiveRevoked(from route, datagram []byte) {
	host := wire.HostOf(datagram)
	for _, channel := range l.revoked.channels[host] {
		if body, opened := channel.Open(bytes.Clone(datagram)); opened {
			if a := new(wire.Ack); a.Parse(body) == nil {
				l.heardRevoked(from, host, channel, a)
			}
			return
		}
	}
}

func (l *Lane) heardRevoked(from route, host id.Host, channel wire.Channel, a *wire.Ack) {
	g, t := &l.revoked, &l.tidings
	if a.Request != nil && len(g.toTell) < updatesAtOnce {
		if to, relay, ok := l.wayBack(from, a.Request.Addr, channel); ok {
			g.toTell = append(g.toTell, shutOut{to, relay, a.Token, l.edition.version})
		}
	}
	if a.Vouches == nil {
		return
	}
	if a.Request != nil && a.Vouches.RevokedAt != 0 && len(t.resigned) < updatesAtOnce {
		t.resigned = append(t.resigned, rollout.Resignation{Host: host, Addr: a.Vouches.Addr, RevokedAt: a.Vouches.RevokedAt})
	}
	// Once the host is enrolled again, only its new machine is a sign of its life.
	if slot, known := l.slots.Of(host); known && l.rounds.links[slot].channel == (wire.Channel{}) {
		a.Vouches.Head = 0 // no one has checked that its versions are this log's
		t.whole = append(t.whole, wholeAck{host: host, Ack: wire.Ack{Token: a.Token, Vouches: a.Vouches}, revoked: true})
	}
	t.urgent = true
}

func (l *Lane) tellRevoked(out *Outbox) {
	for _, s := range l.revoked.toTell {
		u := out.add(s.to)
		*u = wire.Update{Token: s.token, From: s.at, To: s.at, Revoked: true, Edits: u.Edits[:0]}
		if s.relay != (recipient{}) {
			out.through(s.relay, len(out.parcels)-1, l.rounds.relayWait(), nil)
		}
	}
	l.revoked.toTell = l.revoked.toTell[:0]
}

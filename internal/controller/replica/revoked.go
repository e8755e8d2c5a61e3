package replica

import (
	"bytes"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A revoked machine hears of no more fences, yet may have a seat. If most of a panel were revoked, they would
// vouch for each other for ever, and no fence could be acknowledged. So a revoked machine is told one thing,
// that it is shut out. It then vouches for no one, and its word for that is the one thing heard from it.

// revocations are a replica's dealings with revoked machines.
type revocations struct {
	// channels has those of each host's revoked keys.
	channels map[id.Host][]wire.Channel
	toTell   []shutOut
	resigned []rollout.Resignation
}

// shutOut is a revoked machine that is about to be told so.
type shutOut struct {
	to, relay recipient // relay is zero if it asked direct
	token     id.Token
	// at is a version at which its key was revoked.
	at id.Version
}

func (r *Replica) followRevoked(h *state.Host) {
	keys := h.FormerKeys
	if h.Revoked {
		keys = append(slices.Clone(keys), h.Key)
	}
	for _, key := range keys {
		r.revoked.channels[h.ID] = append(r.revoked.channels[h.ID], r.sealer.Channel(h.ID, r.epochKey.ForHost(h.ID, key)))
	}
}

// receiveRevoked takes a datagram that is under a revoked key, and leaves any other as it is.
func (r *Replica) receiveRevoked(now time.Time, from route, datagram []byte) {
	host := wire.HostOf(datagram)
	for _, channel := range r.revoked.channels[host] {
		if body, opened := channel.Open(bytes.Clone(datagram)); opened {
			if a := new(wire.Ack); a.Parse(body) == nil {
				r.heardRevoked(now, from, host, channel, a)
			}
			return
		}
	}
}

func (r *Replica) heardRevoked(now time.Time, from route, host id.Host, channel wire.Channel, a *wire.Ack) {
	g := &r.revoked
	if a.Request != nil && len(g.toTell) < updatesAtOnce {
		if to, relay, ok := r.wayBack(from, a.Request.Addr, channel); ok {
			g.toTell = append(g.toTell, shutOut{to, relay, a.Token, r.tracker.Version()})
		}
	}
	if a.Vouches == nil {
		return
	}
	if a.Request != nil && a.Vouches.RevokedAt != 0 && len(g.resigned) < updatesAtOnce {
		g.resigned = append(g.resigned, rollout.Resignation{Host: host, Addr: a.Vouches.Addr, RevokedAt: a.Vouches.RevokedAt})
	}
	// Once the host is enrolled again, only its new machine is a sign of its life.
	if slot, known := r.tracker.SlotOf(host); known && r.rounds.links[slot].channel == (wire.Channel{}) {
		r.heard(now, host, slot, &wire.Ack{Token: a.Token, Vouches: a.Vouches}, false)
	}
	r.cfg.WantStep()
}

func (r *Replica) tellRevoked(out *Outbox) {
	for _, s := range r.revoked.toTell {
		u := out.add(s.to)
		*u = wire.Update{Token: s.token, From: s.at, To: s.at, Revoked: true, Edits: u.Edits[:0]}
		if s.relay != (recipient{}) {
			out.through(s.relay, len(out.parcels)-1, r.rounds.relayWait(), nil)
		}
	}
	r.revoked.toTell = r.revoked.toTell[:0]
}

func (g *revocations) takeResigned() []rollout.Resignation {
	resigned := g.resigned
	g.resigned = nil
	return resigned
}

package replica

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// A revoked host hears of no more fences, yet may have a seat. If most of a panel were revoked, they would
// vouch for each other for ever, and no fence could be acknowledged. So a revoked host is told one thing,
// that it is shut out. It then vouches for no one, and its word for that is the one thing heard from it.

// shutOut is a revoked host that is about to be told so.
type shutOut struct {
	to    recipient
	token id.Token
	// at is a version at which it was revoked, and had not been enrolled again.
	at id.Version
}

// receiveRevoked takes a datagram that no enrolled host's key opens.
func (r *Replica) receiveRevoked(now time.Time, from route, datagram []byte) {
	host, a := wire.HostOf(datagram), new(wire.Ack)
	channel := r.revoked[host]
	body, opened := channel.Open(datagram)
	slot, known := r.tracker.SlotOf(host)
	if !opened || !known || a.Parse(body) != nil {
		return
	}
	if a.Request != nil && from.relay == 0 && len(r.renewals.shut) < updatesAtOnce {
		r.renewals.shut = append(r.renewals.shut, shutOut{recipient{from.addr, channel}, a.Token, r.tracker.Version()})
	}
	if a.Request != nil && a.Vouches != nil && a.Vouches.RevokedAt != 0 {
		resignation := &rollout.Resignation{Host: host, Addr: a.Vouches.Addr, RevokedAt: a.Vouches.RevokedAt}
		r.ask(request{host: host, Request: new(wire.Request), resignation: resignation}, 0)
	}
	if a.Vouches != nil {
		r.heard(now, host, slot, &wire.Ack{Token: a.Token, Vouches: a.Vouches}, false)
		r.cfg.WantStep()
	}
}

func (r *Replica) tellRevoked(out *Outbox) {
	for _, s := range r.renewals.shut {
		u := out.add(s.to)
		*u = wire.Update{Token: s.token, From: s.at, To: s.at, Revoked: true, Edits: u.Edits[:0]}
	}
	r.renewals.shut = r.renewals.shut[:0]
}

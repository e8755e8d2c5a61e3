package sim

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// wantRenew stands for the goroutine of a replica's renewals.
func (c *controller) wantRenew() {
	if !c.renewing {
		c.renewing = true
		c.later(c.between(0, 300*time.Microsecond)+c.takes.renewals, func() {
			c.renewing = false
			c.renew()
		})
	}
}

func (c *controller) renew() {
	leader, term := c.raft.Leader()
	out := c.replica.Renew(c.clock(), replica.Peer(leader), term)
	c.post(out.Datagrams)
	for _, payload := range out.ToLeader {
		c.tell(c.w.controllers[leader-1], payload)
	}
	if out.Read != nil {
		c.raft.LeaderRead(c.reply(out.Read, c.replica.Grants), c.reply(out.Read, c.replica.Confirm))
		c.flush()
	}
	if !out.Again.IsZero() {
		c.later(c.until(out.Again), c.wantRenew)
	}
}

// reply returns what answers the batches of a read, if this controller has confirmed that as leader.
func (c *controller) reply(read *replica.Read, answer func(*replica.Read, uint64) map[replica.Peer][]byte) func(uint64, error) {
	return func(term uint64, err error) {
		if err != nil {
			return
		}
		c.later(c.spread(time.Microsecond, 5*time.Millisecond), func() {
			payloads := answer(read, term)
			for _, peer := range c.w.controllers {
				c.tell(peer, payloads[replica.Peer(peer.id)])
			}
		})
	}
}

// noteWaiver takes a datagram that a controller sends. A waiver counts as a vouch, which a host that is pulling may never hear.
func (w *world) noteWaiver(b []byte) {
	if kind := wire.KindOf(b); kind != wire.KindGrant && kind != wire.KindBundle || len(b) > 256 {
		return
	}
	i := slices.IndexFunc(w.hosts, func(h *host) bool { return h.id == wire.HostOf(b) })
	pulls := func(h *host) bool { return h.pulledAt != 0 && w.now.Sub(h.pulledAt) < timing.MaxRetry }
	if i < 0 || !slices.ContainsFunc(w.hosts, pulls) {
		return
	}
	channel, grant, bundle := w.channel(w.hosts[i]), wire.Grant{}, wire.Bundle{}
	switch body, ok := channel.Open(slices.Clone(b)); {
	case !ok:
	case wire.KindOf(b) == wire.KindBundle && bundle.Parse(body) == nil:
		bundle.EachParcel(func(_ policy.Endpoint, parcel []byte) { w.noteWaiver(parcel) })
	case wire.KindOf(b) == wire.KindGrant && grant.Parse(body) == nil && grant.Waived && pulls(w.hosts[i]):
		w.vouchedFor(w.hosts[i])
	}
}

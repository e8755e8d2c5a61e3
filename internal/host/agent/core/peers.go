package core

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// Every controller that a host knows may be replaced while it is off. So it saves the addresses of the witnesses, and asks those hosts.
// They may all have been off too, so the leader summons the witnesses. It summons no other host, and a restore leaves it no witnesses
// but those that have joined it. So a cluster that was restored on other machines as a trial cannot draw a host away.

// referralsKept bounds what other hosts can add to the search for a controller.
const referralsKept = 4

// inquiry is a dark host's search among its peers.
type inquiry struct {
	nonce   uint64
	askedAt time.Time
	asked   int
	// referrals are the controllers that they have named, or that have summoned the host, the latest first.
	referrals []policy.Endpoint
}

// keepPeers puts the present witnesses before the earlier ones.
func (c *Core) keepPeers(seats []wire.Seat) {
	var fresh []policy.Endpoint
	for _, seat := range seats {
		if seat.Addr != c.Addr {
			fresh = append(fresh, seat.Addr)
		}
	}
	if peers := LatestFirst(fresh, c.Saved.Peers, FormerKept); !slices.Equal(peers, c.Saved.Peers) {
		c.Saved.Peers = peers
		c.Env.Save(c.Saved)
	}
}

// LatestFirst puts fresh addresses before the earlier ones, and keeps at most so many.
func LatestFirst(fresh, earlier []policy.Endpoint, most int) []policy.Endpoint {
	all := slices.Concat(fresh, slices.DeleteFunc(slices.Clone(earlier), func(e policy.Endpoint) bool { return slices.Contains(fresh, e) }))
	return all[:min(len(all), most)]
}

// astray reports whether the host is dark, and no controller answers it.
func (c *Core) astray(now time.Time) bool {
	return !now.Before(c.leasedUntil) && (c.HearsNoController(now) || c.keys.failures > 0)
}

// inquire asks one peer a second, while the host is astray.
func (c *Core) inquire(now time.Time) {
	q := &c.inquiry
	if len(c.Saved.Peers) == 0 || now.Sub(q.askedAt) < timing.Renew || !c.astray(now) {
		return
	}
	if q.nonce == 0 {
		q.nonce = c.Rand.Uint64() | 1
	}
	c.send(c.Saved.Peers[q.asked%len(c.Saved.Peers)], wire.Referral{Nonce: q.nonce}.Append(c.out[:0], wire.KindInquiry))
	q.askedAt, q.asked = now, q.asked+1
}

// refer names the controller that serves this host. It names none while a restore waits for hosts, since that may be only a trial.
func (c *Core) refer(now time.Time, asker policy.Endpoint, datagram []byte) {
	var m wire.Referral
	if m.Parse(datagram) == nil && c.served && !c.HearsNoController(now) && c.profile != nil && c.profile.Restoring == nil {
		m.Controller = c.replica
		c.send(asker, m.Append(c.out[:0], wire.KindReferral))
	}
}

func (c *Core) referred(datagram []byte) {
	var m wire.Referral
	if m.Parse(datagram) == nil && c.inquiry.nonce != 0 && m.Nonce == c.inquiry.nonce {
		c.alsoTry(m.Controller, "another host has named a controller")
	}
}

func (c *Core) summoned(now time.Time, by policy.Endpoint) {
	if c.astray(now) {
		c.alsoTry(by, "a controller that this host did not know has summoned it")
	}
}

// alsoTry adds a controller to those that the host tries, as if the cluster had once named it.
func (c *Core) alsoTry(controller policy.Endpoint, why string) {
	if slices.Contains(c.controllers, controller) {
		return
	}
	c.Log.Info(why, "controller", controller.String())
	q := &c.inquiry
	named := c.controllers[:len(c.controllers)-len(q.referrals)]
	q.referrals = LatestFirst([]policy.Endpoint{controller}, q.referrals, referralsKept)
	c.controllers = slices.Concat(named, q.referrals)
}

// FormerKept bounds a search, which takes under half a second for each controller, and a second for each peer.
const FormerKept = 32

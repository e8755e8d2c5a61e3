package replica

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// scratch is memory that is used again for each message.
type scratch struct {
	update   wire.Update
	ack      wire.Ack
	bundle   wire.Bundle
	sealed   []byte
	backlogs []id.Tenant
}

// update makes the datagram's update that takes a host's filter from a version to the present one. It is valid until the next.
func (r *Replica) update(h *rollout.Host, token id.Token, from id.Version) *wire.Update {
	u, l := &r.scratch.update, &r.rounds.links[h.Slot()]
	if _, at := h.Tenants(); l.listedAt != at {
		l.tenants, l.listedAt = r.feedsOf(h), at
	}
	*u = wire.Update{Token: token, From: min(from, r.state.Ledger().Version()), To: r.state.Ledger().Version(), Edits: u.Edits[:0]}
	if !r.addChanges(u, l.tenants, r.cfg.MaxUpdate) {
		u.Omitted, u.Edits, u.Directory = true, u.Edits[:0], nil
	} else if r.profileChanged(h, from) {
		// A few thousand tenants on one host, or as many pools, would not fit.
		if u.Profile = r.profile(h, token); 8*(len(u.Profile.Tenants)+2*len(u.Profile.Network.Pools)) > wire.MaxUpdate/2 {
			u.Omitted, u.Edits, u.Directory, u.Profile = true, u.Edits[:0], nil, nil
		}
	}
	return u
}

func (r *Replica) feedsOf(h *rollout.Host) []*tenantFeed {
	tenants, _ := h.Tenants()
	feeds := make([]*tenantFeed, len(tenants))
	for i, t := range tenants {
		feeds[i] = r.feed.tenants[t]
	}
	return feeds
}

// addChanges fills in the edits and entries since u.From, or returns false if they are over a limit or forgotten.
func (r *Replica) addChanges(u *wire.Update, tenants []*tenantFeed, limit int) bool {
	if u.From < r.feed.directory.base {
		return false
	}
	u.Directory = r.feed.directory.since(u.From)
	limit -= len(u.Directory)
	for _, t := range tenants {
		if t.touched <= u.From {
			continue
		}
		if u.From < t.base {
			return false
		}
		ops := t.since(u.From)
		if len(u.Edits)+len(ops) > limit {
			return false
		}
		u.Edits = wire.AppendEdit(u.Edits, policy.Edit{Tenant: t.tenant, Floor: t.floor, Ops: ops})
	}
	return limit >= 0
}

func (r *Replica) profileChanged(h *rollout.Host, since id.Version) bool {
	ledger := r.state.Ledger()
	_, tenantsAt := h.Tenants()
	_, networkAt := ledger.Network()
	return max(h.ChangedAt(), tenantsAt, networkAt, ledger.Panel().ID) > since || r.feed.profileChanged(h, since) || r.state.HostsAddrs(since) != nil
}

func (r *Replica) profile(h *rollout.Host, token id.Token) *wire.Profile {
	ledger := r.state.Ledger()
	record, _ := r.state.Host(h.ID)
	panel := ledger.Panel()
	p := &wire.Profile{
		Latest: h.Latest, Cloned: h.Cloned && slices.Contains(h.Superseded, token), VMsAt: record.Reassigned,
		Panel: wire.Panel{ID: panel.ID}, Seated: panel.Has(h.ID) || ledger.PreviousPanel().Has(h.ID), Controllers: r.state.HostsAddrs(0),
	}
	if live := h.Live(); live != nil && live.Token == token {
		p.Session, p.Tunnel, p.Addr = live.ID, h.Tunnel, live.Witness
	}
	for _, seat := range panel.Seats {
		p.Panel.Seats = append(p.Panel.Seats, wire.Seat{Host: seat.Host, Addr: seat.Addr, Key: r.epochKey.ForWitness(seat.Host).ForAsker(h.ID)})
	}
	tenants, _ := h.Tenants()
	p.Tenants = slices.Clone(tenants)
	p.Network, _ = ledger.Network()
	return p
}

// channel returns the one to a host, or nil if the host is revoked.
func (r *Replica) channel(h *rollout.Host) *wire.Channel {
	l := &r.rounds.links[h.Slot()]
	if !l.keyed {
		record, _ := r.state.Host(h.ID)
		if record.Revoked {
			return nil
		}
		l.channel, l.keyed = r.sealer.Channel(h.ID, r.epochKey.ForHost(h.ID, record.Key)), true
	}
	return &l.channel
}

package replica

import (
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// profiles is a copy of what the state says of hosts, so that no update waits for a command. Nothing overwrites its parts.
type profiles struct {
	// These are the same for all hosts. at is the last version that changed what a profile shows of them.
	at              id.Version
	panel, previous rollout.Panel
	network         policy.Network
	controllers     []string
	restoring       bool
	inheritsSecrets bool
	starts          rollout.Starts
	begun           bool // the cluster has had its Genesis

	hosts []hostCopy // by slot
}

type hostCopy struct {
	*rollout.Host
	vmsAt, unboundAt id.Version
	key              [32]byte
}

func (ps *profiles) copyCommon(s *state.State) {
	ledger := s.Ledger()
	network, networkAt := ledger.Network()
	if addrs := s.HostsAddrs(ps.at); addrs != nil {
		ps.controllers, ps.at = addrs, ledger.Version()
	}
	if ps.restoring != ledger.Restoring() {
		ps.restoring, ps.at = ledger.Restoring(), ledger.Version()
	}
	ps.network, ps.panel, ps.previous = network, ledger.Panel(), ledger.PreviousPanel()
	ps.starts, ps.begun = ledger.Starts(), ledger.Epoch() != 0
	ps.inheritsSecrets = ledger.InheritsSecrets()
	ps.at = max(ps.at, networkAt, ps.panel.ID, ps.starts.Latest().At)
}

// touchProfile copies a host anew, and has its profile sent until it acknowledges the present version.
func (r *Replica) touchProfile(h *rollout.Host) {
	if h == nil {
		return
	}
	if l, v := &r.rounds.links[h.Slot()], r.state.Ledger().Version(); l.profileAt != v {
		record, _ := r.state.Host(h.ID)
		r.profiles.hosts = rollout.Grown(r.profiles.hosts, h.Slot())
		r.profiles.hosts[h.Slot()], l.profileAt, l.tenants = hostCopy{h.Clone(), record.Reassigned, record.UnboundAt, record.Key}, v, nil
	}
}

func (r *Replica) profile(slot int32, token id.Token) *wire.Profile {
	ps := &r.profiles
	h := ps.hosts[slot]
	p := &wire.Profile{
		Latest: h.Latest, Cloned: h.Cloned, Tenants: h.Tenants(), VMsAt: h.vmsAt, UnboundAt: h.unboundAt,
		Panel: wire.Panel{ID: ps.panel.ID}, Seated: ps.panel.Has(h.ID) || ps.previous.Has(h.ID), Network: ps.network, Controllers: ps.controllers,
		Start: ps.starts.Latest(), InheritsSecrets: ps.inheritsSecrets,
	}
	if ps.restoring {
		p.Tenants, p.Restoring = nil, &wire.Restoring{Tenants: h.Tenants()}
	}
	if live := h.Live(); live != nil && live.Token == token {
		p.Session, p.Tunnel, p.Addr, p.NAT = live.ID, h.Tunnel, live.Witness, h.NAT
	}
	for _, seat := range ps.panel.Seats {
		p.Panel.Seats = append(p.Panel.Seats, wire.Seat{Host: seat.Host, Addr: seat.Addr, Key: r.epochKey.ForWitness(seat.Host).ForAsker(h.ID)})
	}
	return p
}

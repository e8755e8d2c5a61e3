package replica

import (
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// profile is what one of a host's filters is told of itself and of the fleet.
func (s *standing) profile(h *hostCopy, token id.Token) *wire.Profile {
	ledger := s.state.Ledger()
	network, _ := ledger.Network()
	network.KnownNAT = h.KnownNAT()
	p := &wire.Profile{
		Latest: h.Latest, Cloned: h.Cloned, Tenants: h.Tenants(), UnboundAt: h.unboundAt, DetachedAt: h.detachedAt, FloatingAt: h.floatingAt,
		Panel: s.panelFor(h), Seated: ledger.Seated(h.ID), Network: network, Controllers: s.controllers,
		Start: ledger.Starts().Latest(), InheritsSecrets: ledger.InheritsSecrets(),
	}
	if ledger.Restoring() {
		p.Tenants, p.Restoring = nil, &wire.Restoring{Tenants: h.Tenants()}
	}
	if live := h.Live(); live != nil && live.Token == token {
		p.Session, p.Tunnel, p.Addr, p.NAT = live.ID, h.Tunnel, live.Witness, h.NAT
	}
	return p
}

// panelFor derives a host's keys for the witnesses only once. That takes ten HMACs.
func (s *standing) panelFor(h *hostCopy) wire.Panel {
	panel := s.state.Ledger().Panel()
	if known := h.panel.Load(); known != nil && known.ID == panel.ID {
		return *known
	}
	p := wire.Panel{ID: panel.ID}
	for _, seat := range panel.Seats {
		p.Seats = append(p.Seats, wire.Seat{Host: seat.Host, Addr: seat.Addr, Key: s.epochKey.ForWitness(seat.Host).ForAsker(h.ID)})
	}
	h.panel.Store(&p)
	return p
}

package rollout

import (
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// PanelSize is how many witnesses a fleet of at least that many hosts has.
const PanelSize = 5

// Panel is the hosts that extend leases when no controller answers.
type Panel struct {
	// ID is the version that named the panel, or zero if there is none.
	ID    id.Version `cbor:"1,keyasint,omitempty"`
	Seats []Seat     `cbor:"2,keyasint,omitempty"` // never modified in place
}

// Seat belongs to a host at one address. It outlasts a reboot, since two machines
// cannot answer at one address, while a clone at another address never counts for it.
type Seat struct {
	Host id.Host         `cbor:"1,keyasint"`
	Addr policy.Endpoint `cbor:"2,keyasint"`
	// Off says that nothing vouches here: the operator has declared the host off, or it has resigned or shut down.
	Off bool `cbor:"3,keyasint,omitempty"`
}

// Majority is how many of n witnesses must vouch for a lease.
func Majority(n int) int { return n/2 + 1 }

// Blocking is how many of n witnesses leave the rest no majority. Every majority has one of any so many.
func Blocking(n int) int { return n - Majority(n) + 1 }

// Blocked reports whether so many seats are off or refuse that the rest are no majority.
func (p Panel) Blocked(refuses func(Seat) bool) bool {
	n := 0
	for _, s := range p.Seats {
		if s.Off || refuses(s) {
			n++
		}
	}
	return n >= Blocking(len(p.Seats))
}

// silenced reports whether too many seats are off for the rest to be a majority.
func (p Panel) silenced() bool { return p.Blocked(func(Seat) bool { return false }) }

// sits reports whether the host has a seat that is not off.
func (p Panel) sits(h id.Host) bool {
	return slices.ContainsFunc(p.Seats, func(s Seat) bool { return s.Host == h && !s.Off })
}

// Has reports whether the host has a seat.
func (p Panel) Has(h id.Host) bool {
	return slices.ContainsFunc(p.Seats, func(s Seat) bool { return s.Host == h })
}

// Panel returns the newest panel.
func (l *Ledger) Panel() Panel { return l.panel }

// PreviousPanel returns the panel that hosts may still know while a change of panel is under way.
func (l *Ledger) PreviousPanel() Panel { return l.previous }

// Seated reports whether a host is a witness, on the panel or on the one that it is replacing.
func (l *Ledger) Seated(host id.Host) bool { return l.Panel().Has(host) || l.PreviousPanel().Has(host) }

// PanelChanging reports whether some host with a lease may not know the newest panel yet.
func (l *Ledger) PanelChanging() bool {
	if l.held { // no floor moves, so the previous panel is retired by a command
		return l.previous.ID != 0
	}
	return l.Floor(id.Fleet) < l.panel.ID
}

// PanelKnown reports whether every host with a lease knows the newest panel.
func (t *Tracker) PanelKnown() bool {
	var v watch
	v.clear(t, t.ledger.published.window(id.Fleet))
	return v.Cleared >= t.ledger.panel.ID
}

// spares reports whether the panel could still acknowledge a fence without this host.
func (l *Ledger) spares(p *Panel, host id.Host) bool {
	return p.Blocked(func(s Seat) bool { return s.Host != host && l.hosts[s.Host] != nil })
}

// Sits reports whether a wait may need the host's word as a witness.
func (l *Ledger) Sits(h id.Host) bool { return l.panel.sits(h) || l.previous.sits(h) }

// Vacates reports whether a resignation would turn a seat off. One from before the host's latest join is void.
func (l *Ledger) Vacates(r *Resignation) bool {
	h, seat := l.Host(r.Host), Seat{Host: r.Host, Addr: r.Addr}
	return h != nil && h.Latest.Joined() <= r.RevokedAt && (slices.Contains(l.panel.Seats, seat) || slices.Contains(l.previous.Seats, seat))
}

// resign keeps a revoked witness's word for later fences and leaders, since its machine may never answer at that address again.
func (l *Ledger) resign(r *Resignation) {
	if l.Vacates(r) {
		l.vacate(r.Host, r.Addr)
	}
}

// vacate turns off a host's seats at one address.
func (l *Ledger) vacate(host id.Host, addr policy.Endpoint) {
	l.markSeats(host, func(s *Seat) { s.Off = s.Off || s.Addr == addr })
	l.events.Off = append(l.events.Off, host)
}

func (l *Ledger) markSeats(host id.Host, mark func(*Seat)) {
	for _, p := range []*Panel{&l.panel, &l.previous} {
		if i := slices.IndexFunc(p.Seats, func(s Seat) bool { return s.Host == host }); i >= 0 {
			p.Seats = slices.Clone(p.Seats)
			mark(&p.Seats[i])
		}
	}
}

// changePanel names a new panel, unless the one that it was planned against has gone or is still being rolled out.
// A change with no seats keeps the panel, and says that every host with a lease knows it.
func (l *Ledger) changePanel(c *PanelChange) {
	if len(c.Seats) == 0 {
		if c.Replaces == l.panel.ID && l.previous.ID != 0 {
			l.previous, l.events.PanelRetired = Panel{}, true
		}
		return
	}
	missing := slices.ContainsFunc(c.Seats, func(s Seat) bool { return !l.Live(s.Host) })
	if c.Replaces != l.panel.ID || l.PanelChanging() || missing {
		return
	}
	l.previous, l.panel = l.panel, Panel{ID: l.version, Seats: c.Seats}
	l.fleetBarrier()
}

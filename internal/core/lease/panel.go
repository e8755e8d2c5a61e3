package lease

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// nextPanel returns a better panel than the present one, or nil. It keeps the
// witnesses that answer, and spreads the seats over the zones, and then over the racks, as evenly as it can.
func (l *Leader) nextPanel(now time.Time) *rollout.PanelChange {
	panel := l.ledger.Panel()
	if l.ledger.PanelChanging() {
		if l.ledger.Held() && l.tracker.PanelKnown() {
			return &rollout.PanelChange{Replaces: panel.ID}
		}
		return nil
	}
	// heard returns a host's session, if that could take a seat and has been heard within a time.
	heard := func(h *rollout.Host, within time.Duration) *rollout.View {
		v := l.tracker.Latest(h.Slot())
		if v == nil || v.FencedAt != 0 || v.Witness == (policy.Endpoint{}) || now.Sub(v.Heard) >= within {
			return nil
		}
		return v
	}
	var sitting, others []*rollout.Host
	for _, seat := range panel.Seats {
		// A witness keeps its seat through a restart of its agent.
		if h := l.ledger.Host(seat.Host); h != nil && !seat.Off && heard(h, timing.Lease) != nil && h.Live().Witness == seat.Addr {
			sitting = append(sitting, h)
		}
	}
	for _, h := range l.candidates(sitting) {
		// The first panel does not wait to hear from its hosts. A fleet that joins all at once could not change it until all are in.
		if v := heard(h, timing.Late); v != nil && (v.Leased && l.hears(now, h.Slot(), timing.Late) || len(panel.Seats) == 0) && !slices.Contains(sitting, h) {
			others = append(others, h)
		}
	}
	// The longest-lived sessions are the likeliest to last.
	bySeniority := func(a, b *rollout.Host) int { return cmp.Compare(a.Latest, b.Latest) }
	slices.SortFunc(sitting, bySeniority)
	slices.SortFunc(others, bySeniority)
	chosen := keeping(spread(append(slices.Clone(sitting), others...)), sitting, len(panel.Seats)-1)
	unchanged := len(chosen) == len(panel.Seats) && !slices.ContainsFunc(chosen, func(h *rollout.Host) bool { return !slices.Contains(sitting, h) })
	// With no one to take its seat, a witness keeps it until its lease is lost: it may be about to join again.
	mayReturn := slices.ContainsFunc(panel.Seats, func(s rollout.Seat) bool {
		h := l.ledger.Host(s.Host)
		return h != nil && len(h.Sessions) > 0 && !slices.Contains(chosen, h)
	})
	if unchanged || len(chosen) == 0 || (len(chosen) < len(panel.Seats) && mayReturn) {
		return nil
	}
	change := &rollout.PanelChange{Replaces: panel.ID}
	for _, h := range chosen {
		change.Seats = append(change.Seats, rollout.Seat{Host: h.ID, Addr: h.Live().Witness})
	}
	return change
}

// panelSearch names a search for hosts that would improve a full panel.
type panelSearch struct{ panel, hostsAt id.Version }

// candidates lists the hosts that could fill a seat, or would spread the sitting witnesses better.
// That reads every host while barriers wait, so a search that found none is not repeated until the hosts change.
func (l *Leader) candidates(sitting []*rollout.Host) (hosts []*rollout.Host) {
	if len(sitting) < rollout.PanelSize {
		return slices.Collect(l.ledger.Hosts())
	}
	search, worst := panelSearch{l.ledger.Panel().ID, l.tracker.HostsAt()}, mostCrowded(sitting)
	if search == l.fruitless {
		return nil
	}
	for h := range l.ledger.Hosts() {
		if near := seatsNear(h, sitting); near.zone+1 < worst.zone || near.rack+1 < worst.rack {
			hosts = append(hosts, h)
		}
	}
	if len(hosts) == 0 {
		l.fruitless = search
	}
	return hosts
}

// crowding counts the seats in one host's zone and in its rack.
type crowding struct{ zone, rack int }

func seatsNear(h *rollout.Host, seated []*rollout.Host) (near crowding) {
	for _, s := range seated {
		if s.Zone == h.Zone {
			near.zone++
		}
		if s.RackID() == h.RackID() {
			near.rack++
		}
	}
	return near
}

func mostCrowded(seated []*rollout.Host) (worst crowding) {
	for _, h := range seated {
		near := seatsNear(h, seated)
		worst = crowding{max(worst.zone, near.zone), max(worst.rack, near.rack)}
	}
	return worst
}

// spread picks a panel. Each seat goes to a zone that has the fewest, then to a rack that has the fewest, and then to the earliest host.
func spread(hosts []*rollout.Host) (chosen []*rollout.Host) {
	for len(chosen) < rollout.PanelSize && len(hosts) > 0 {
		next := slices.MinFunc(hosts, func(a, b *rollout.Host) int {
			nearA, nearB := seatsNear(a, chosen), seatsNear(b, chosen)
			return cmp.Or(cmp.Compare(nearA.zone, nearB.zone), cmp.Compare(nearA.rack, nearB.rack))
		})
		chosen = append(chosen, next)
		hosts = slices.DeleteFunc(hosts, func(h *rollout.Host) bool { return h == next })
	}
	return chosen
}

// keeping gives the last newcomers' seats back to witnesses that would lose theirs, until so many stay.
// A fence is acknowledged for the old panel only by those that sit on the new one.
func keeping(chosen, sitting []*rollout.Host, stay int) []*rollout.Host {
	unseated := slices.DeleteFunc(slices.Clone(sitting), func(h *rollout.Host) bool { return slices.Contains(chosen, h) })
	for i := len(chosen) - 1; len(unseated) > 0 && len(sitting)-len(unseated) < stay; i-- {
		if !slices.Contains(sitting, chosen[i]) {
			chosen[i], unseated = unseated[0], unseated[1:]
		}
	}
	return chosen
}

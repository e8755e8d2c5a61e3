package rollout

import (
	"cmp"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// nextPanel returns a better panel than the present one, or nil. It keeps the
// witnesses that answer, and spreads the seats over as many racks as it can.
func (c *Coordinator) nextPanel(now time.Time) *PanelChange {
	l := c.ledger
	if l.panelChanging() {
		return nil
	}
	var sitting, others []*Host
	for h := range l.Hosts() {
		v := c.live(h.slot)
		if v == nil || v.Witness == (policy.Endpoint{}) {
			continue
		}
		silence := now.Sub(v.heard)
		if slices.Contains(l.panel.Seats, Seat{Host: h.ID, Addr: v.Witness}) {
			// A witness keeps its seat through a restart of its agent.
			if silence < c.timing.Lease {
				sitting = append(sitting, h)
			}
		} else if silence < c.timing.quietAfter() && (v.head != 0 || len(l.panel.Seats) == 0) {
			// The first panel does not wait to hear from its hosts. A fleet that joins all at once could not change it until all are in.
			others = append(others, h)
		}
	}
	if len(sitting) == PanelSize && racks(sitting) == PanelSize {
		return nil
	}
	// The longest-lived sessions are the likeliest to last.
	bySeniority := func(a, b *Host) int { return cmp.Compare(a.Latest, b.Latest) }
	slices.SortFunc(sitting, bySeniority)
	slices.SortFunc(others, bySeniority)
	chosen := spread(append(slices.Clone(sitting), others...))
	unchanged := len(chosen) == len(l.panel.Seats) && len(sitting) == len(chosen) && racks(sitting) == racks(chosen)
	// With no one to take its seat, a witness keeps it until its lease is lost: it may be about to join again.
	mayReturn := slices.ContainsFunc(l.panel.Seats, func(s Seat) bool {
		h := l.hosts[s.Host]
		return h != nil && len(h.Sessions) > 0 && !slices.Contains(chosen, h)
	})
	if unchanged || len(chosen) == 0 || (len(chosen) < len(l.panel.Seats) && mayReturn) {
		return nil
	}
	change := &PanelChange{Replaces: l.panel.ID}
	for _, h := range chosen {
		change.Seats = append(change.Seats, Seat{Host: h.ID, Addr: h.Live().Witness})
	}
	return change
}

// spread picks a panel, taking earlier hosts first, but no second from a rack while another rack has none.
func spread(hosts []*Host) []*Host {
	var chosen []*Host
	seats := map[string]int{}
	for perRack := 1; perRack <= PanelSize; perRack++ {
		for _, h := range hosts {
			if len(chosen) == PanelSize {
				return chosen
			}
			if seats[h.Rack] < perRack && !slices.Contains(chosen, h) {
				seats[h.Rack]++
				chosen = append(chosen, h)
			}
		}
	}
	return chosen
}

func racks(hosts []*Host) int {
	seen := map[string]bool{}
	for _, h := range hosts {
		seen[h.Rack] = true
	}
	return len(seen)
}

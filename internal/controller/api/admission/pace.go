package admission

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// pace measures how fast requests have been served since none last waited, to foretell a wait.
type pace struct {
	took time.Duration
	// served is the work of all tenants, and share is what each one that waited throughout was given of it.
	served, share int
	// stands says that the backlog has outlasted any that an election or a pause leaves.
	stands bool
}

// tick adds time, and lets what is older fade. load stands in for a measurement at first.
func (p *pace) tick(d time.Duration, load int) {
	if p.took == 0 {
		p.served += 2 * load
	}
	if p.took += d; p.took > timing.Turn {
		*p = pace{p.took / 2, p.served / 2, p.share / 2, true}
	}
}

// tooSlow reports whether a token would wait longer than timing.Turn for its requests of one kind, and extra more work.
func (p *pace) tooSlow(token *flow, k kind, extra int) bool {
	work := func(f *flow, each int) int { return min(each*max(len(f.turns), 1), f.queued[k]+extra) }
	tenants := work(token.parent, token.queued[k]+extra)
	if p.stands {
		return float64(tenants)*p.took.Seconds() > float64(p.share)*timing.Turn.Seconds()
	}
	// Shares grow as a passing backlog drains, so only what waits now is counted.
	return float64(work(token.parent.parent, tenants))*p.took.Seconds() > float64(p.served)*timing.Turn.Seconds()
}

package admission

import (
	"time"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// pace measures how fast requests have been served since none last waited, to foretell a wait.
type pace struct {
	// age is all of that time, and took is the part that has not faded.
	age, took time.Duration
	// served is the work of all tenants, and share is what each one that waited throughout was given of it.
	served, share int
	// crowded says that processors have been short, which no change of leader mends.
	crowded bool
}

// smallBacklog is gone after a few quick commits, however slow the last ones were.
const smallBacklog = 8 * maxWindow

// tick adds time, and lets what is older fade. load stands in for a measurement at first.
func (p *pace) tick(d time.Duration, load int) {
	if p.age == 0 {
		p.served += 2 * load
	}
	if p.age, p.took = p.age+d, p.took+d; p.took > timing.Turn {
		p.took, p.served, p.share = p.took/2, p.served/2, p.share/2
	}
}

// tooSlow reports whether a token would wait longer than timing.Turn for its requests of one kind, and extra more work.
func (p *pace) tooSlow(token *class, k kind, extra int) bool {
	work := func(c *class, each int) int { return min(each*max(len(c.turns), 1), c.queued[k]+extra) }
	over := func(work, served int) bool {
		return float64(work)*p.took.Seconds() > float64(served)*timing.Turn.Seconds()
	}
	tenants, all := work(token.parent, token.queued[k]+extra), token.parent.parent
	switch {
	case !p.crowded && p.age <= 2*timing.Turn && all.queued[grant]+all.queued[revocation] < smallBacklog:
		return false // a slow leader may yet hand over
	case p.age <= timing.Turn:
		return over(work(all, tenants), p.served) // shares grow as a passing backlog drains, so only what waits now is counted
	}
	return over(tenants, p.share) || over(work(all, extra), p.served)
}

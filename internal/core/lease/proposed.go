package lease

import (
	"maps"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// lossesAtOnce is how many may be on their way into the log. A loss touches each VM of its host,
// so a zone's in one command would hold up every lease and confirmation for over a second.
const lossesAtOnce = 256

// proposed keeps the leader from adding a zone's sessions to each of its commands while the first is still being committed.
type proposed map[rollout.SessionRef]proposal

type proposal struct{ madeAt, dueAt time.Time }

// next returns those of the sessions that are due which should be proposed now, so that at most so many are on their way.
func (p proposed) next(now time.Time, due []rollout.SessionRef, most int) (fresh []rollout.SessionRef) {
	for _, ref := range due {
		if last, ok := p[ref]; ok {
			p[ref] = proposal{last.madeAt, now}
		}
	}
	maps.DeleteFunc(p, func(_ rollout.SessionRef, q proposal) bool {
		return q.dueAt.Before(now) || now.Sub(q.madeAt) >= timing.Renew
	})
	for _, ref := range due {
		if _, ok := p[ref]; !ok && len(p) < most {
			p[ref], fresh = proposal{now, now}, append(fresh, ref)
		}
	}
	return fresh
}

// Refused says that the log did not take a command.
func (l *Leader) Refused() {
	l.book.reprieve()
	clear(l.fencing)
	clear(l.losing)
}

package spacing

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// line is the leader's. The next turn goes to the tenant whose last was longest ago, so a quiet one waits only for the turn in hand.
type line struct {
	places []place // in the order of arrival
	turns  uint64
	last   map[id.Tenant]uint64
}

type place struct {
	message
	from    consensus.NodeID
	heardAt time.Time
}

// hear returns the places whose controllers need an answer.
func (l *line) hear(now time.Time, from consensus.NodeID, m message) (answers []place) {
	i := slices.IndexFunc(l.places, func(p place) bool { return p.Claim == m.Claim })
	if i < 0 {
		i, l.places = len(l.places), append(l.places, place{message: m, from: from})
	}
	p := &l.places[i]
	if p.Stage, p.heardAt = max(p.Stage, m.Stage), now; m.Stage == waiting {
		answers = append(answers, *p)
	}
	l.places = slices.DeleteFunc(l.places, func(p place) bool { return p.Stage == done || now.Sub(p.heardAt) >= silence })
	if len(l.places) == 0 || l.last == nil {
		l.last = map[id.Tenant]uint64{}
	}
	if next := l.next(); next != nil {
		l.turns++
		next.Stage, l.last[next.Change.Tenant] = holding, l.turns
		answers = append(answers, *next)
	}
	return answers
}

// next is nil while a turn lasts.
func (l *line) next() (best *place) {
	for i := range l.places {
		switch p := &l.places[i]; {
		case p.Stage == holding:
			return nil
		case best == nil, l.last[p.Change.Tenant] < l.last[best.Change.Tenant],
			p.Change.Tenant == best.Change.Tenant && p.Change.Urgent && !best.Change.Urgent:
			best = p
		}
	}
	return best
}

package spacing

import (
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
)

// urgentInARow is how many urgent changes may pass the others, which any tenant could otherwise shut out.
const urgentInARow = 2

// line is the leader's. Urgent changes go first. Within a kind, the next turn goes to the tenant whose
// last of that kind was longest ago, so a quiet one waits only for the turn in hand.
type line struct {
	places []place // in the order of arrival
	turns  uint64
	last   map[Change]uint64
	// passed counts the urgent turns since the last other.
	passed int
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
		l.last, l.passed = map[Change]uint64{}, 0
	}
	if next := l.next(); next != nil {
		l.turns++
		next.Stage, l.last[next.Change] = holding, l.turns
		if l.passed++; !next.Change.Urgent {
			l.passed = 0
		}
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
		case best == nil || l.before(p.Change, best.Change):
			best = p
		}
	}
	return best
}

func (l *line) before(a, b Change) bool {
	if a.Urgent != b.Urgent {
		return a.Urgent == (l.passed < urgentInARow)
	}
	return l.last[a] < l.last[b]
}

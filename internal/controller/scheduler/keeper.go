package scheduler

import (
	"slices"
	"time"
)

// keeper is the leader's line for the slot. Revocations go first. Within a kind, the slot goes to the tenant whose
// last of that kind was longest ago, so a quiet one waits only for the change in hand.
type keeper struct {
	places []place // in the order of arrival
	turns  uint64
	last   map[claimant]uint64
	// passed counts the revocations since the last other change.
	passed int
}

type place struct {
	message
	from    Peer
	heardAt time.Time
}

// hear returns the places whose controllers need an answer.
func (k *keeper) hear(now time.Time, from Peer, m message) (answers []place) {
	i := slices.IndexFunc(k.places, func(p place) bool { return p.Claim == m.Claim })
	if i < 0 {
		i, k.places = len(k.places), append(k.places, place{message: m, from: from})
	}
	p := &k.places[i]
	p.Stage, p.heardAt = max(p.Stage, m.Stage), now
	if m.Stage == waiting {
		answers = append(answers, *p)
	}
	k.places = slices.DeleteFunc(k.places, func(p place) bool { return p.Stage == done || now.Sub(p.heardAt) >= silence })
	if len(k.places) == 0 || k.last == nil {
		k.last, k.passed = map[claimant]uint64{}, 0
	}
	if next := k.next(); next != nil {
		k.turns++
		k.passed++
		next.Stage, k.last[next.Claimant] = holding, k.turns
		if !next.Claimant.Revokes {
			k.passed = 0
		}
		answers = append(answers, *next)
	}
	return answers
}

// next is nil while the slot is held.
func (k *keeper) next() (best *place) {
	for i := range k.places {
		switch p := &k.places[i]; {
		case p.Stage == holding:
			return nil
		case best == nil || k.before(p.Claimant, best.Claimant):
			best = p
		}
	}
	return best
}

func (k *keeper) before(a, b claimant) bool {
	if a.Revokes != b.Revokes {
		return a.Revokes == (k.passed < urgentPerOrdinary)
	}
	return k.last[a] < k.last[b]
}

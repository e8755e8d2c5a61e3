package usage

import (
	"slices"
	"sync"

	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// A look at the state can come late, as on a machine that stalls. What it finds must still be dated by the log, and not by the look.

// seconds has the last state of each second of the log's since the last look, oldest first.
type seconds struct {
	mu     sync.Mutex
	states []*store.View
}

// lookAfter is the first look that could have seen a state.
func lookAfter(s *store.View) Second { return SecondOf(s.Clock().Reached.Reading()) + 1 }

// Applied takes the frozen state after each batch of commands.
func (k *Keeper) Applied(s *store.View) {
	k.seconds.mu.Lock()
	defer k.seconds.mu.Unlock()
	kept := &k.seconds.states
	if n := len(*kept); n > 0 && lookAfter((*kept)[n-1]) == lookAfter(s) {
		(*kept)[n-1] = s
	} else if *kept = append(*kept, s); n > int(longestBlink) {
		*kept = slices.Delete(*kept, 0, 1)
	}
}

// take gives those up to the state that a look has found.
func (s *seconds) take(found *store.View) (taken []*store.View) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.states = slices.DeleteFunc(s.states, func(one *store.View) bool {
		seen := one.Ledger().Version() <= found.Ledger().Version()
		if seen {
			taken = append(taken, one)
		}
		return seen
	})
	return append(taken, found)
}

// catchUp makes up for the looks that were missed before a time. It takes the hosts to have stayed as they were last seen.
func (m *meter) catchUp(states []*store.View, now Second, rest func()) {
	if m.scene.View == nil || now > m.watched.To+longestBlink {
		return
	}
	for i, s := range states {
		at := max(lookAfter(s), m.watched.To+1)
		overtaken := i+1 < len(states) && lookAfter(states[i+1]) <= at
		if at < now && !overtaken && s.Ledger().Version() > m.scene.Ledger().Version() {
			m.see(scene{s, m.scene.absent}, at, rest)
		}
	}
}

package scheduler

import (
	"slices"
	"testing"
	"time"
)

func TestUrgentChangesGoFirstButShutNoOthersOut(t *testing.T) {
	var l keeper
	now, claims := time.Now(), uint64(0)
	join := func(c claimant) {
		claims++
		l.hear(now, 1, message{Claim: claims, Claimant: c})
	}
	for _, c := range []claimant{{1, false}, {2, false}, {3, false}, {1, true}, {4, true}, {5, true}, {6, true}} {
		join(c)
	}
	var order []claimant
	for len(l.places) > 0 {
		p := l.places[slices.IndexFunc(l.places, func(p place) bool { return p.Stage == holding })]
		order = append(order, p.Claimant)
		l.hear(now, 1, message{Claim: p.Claim, Stage: done})
	}
	if want := []claimant{{1, false}, {1, true}, {4, true}, {2, false}, {5, true}, {6, true}, {3, false}}; !slices.Equal(order, want) {
		t.Errorf("the order was %v", order)
	}
}

package scheduler

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestSlowGrantsHoldBackOrdinaryWritesAndNoRevocation(t *testing.T) {
	now := time.Unix(1e9, 0)
	s := New(Config{Processors: 4, Outpaced: func() bool { return false }})
	s.SetGrantDelay(now, 2*timing.Renew)
	const each = 100
	for tenant := range id.Tenant(each) {
		for _, class := range []Class{Ordinary, Revocation} {
			s.Submit(now, Request{Tenant: tenant + 1, Class: class, Deadline: now.Add(time.Minute)})
		}
	}
	started := map[Class]int{}
	step := func() {
		for _, ticket := range s.Step(now).Decided {
			started[ticket.Class]++
		}
	}
	if step(); started[Revocation] != each || started[Ordinary] != ownWindow/requestCost {
		t.Errorf("while grants are slow, %v start", started)
	}
	s.SetGrantDelay(now, timing.Retry)
	if step(); started[Ordinary] != each {
		t.Errorf("once they are quick, %v have started", started)
	}
}

package controller

import (
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestWaitersBehindABarrierAreNotTested(t *testing.T) {
	var ws waiters
	for _, from := range []id.Version{9, 5, 0, 7, 5, 8} {
		ws.add(1, &waiter{from: from})
	}
	var tested, left []id.Version
	ws.drop(1, 0, 7, func(w *waiter) bool {
		tested = append(tested, w.from)
		return w.from == 5
	})
	ws.remove(1, ws.byTenant[1].waiters[2])
	for _, w := range ws.byTenant[1].waiters {
		left = append(left, w.from)
	}
	if !slices.Equal(tested, []id.Version{0, 5, 5, 7}) || !slices.Equal(left, []id.Version{0, 7, 9}) {
		t.Errorf("tested %v, and left %v", tested, left)
	}
}

func TestWaitersThatTheFloorPassedBeforeAreNotTested(t *testing.T) {
	var ws waiters
	for from := range id.Version(10) {
		ws.add(1, &waiter{from: from})
	}
	var tested []id.Version
	ws.drop(1, 4, 6, func(w *waiter) bool {
		tested = append(tested, w.from)
		return w.from == 5
	})
	if left := len(ws.byTenant[1].waiters); !slices.Equal(tested, []id.Version{4, 5, 6}) || left != 9 {
		t.Errorf("tested %v, and left %d", tested, left)
	}
}

// The tenant has no facts, so no command touches it.
func TestTheEndOfAHoldWakesEveryWaiter(t *testing.T) {
	s := state.New()
	s.Apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}})
	v := s.Apply(&apply.Command{Restore: &apply.Restore{Epoch: 2}}).Version
	ws := newWaiters(s.Freeze)
	ws.add(1, &waiter{from: v, done: func(s *store.View) bool { return s.Enforced(1, v) }, met: make(chan struct{})})
	for _, resume := range []bool{false, true} {
		ws.tell(newsOf([]replica.Applied{{Result: s.Apply(&apply.Command{Rollout: &rollout.Command{Resume: resume}})}}))
		ws.check()
		if woken := len(ws.byTenant) == 0; woken != resume {
			t.Errorf("the hold has ended: %t; the waiter is woken: %t", resume, woken)
		}
	}
}

func TestAWaiterThatJustMissesTheNewsIsNotLeftWaiting(t *testing.T) {
	s := state.New()
	ws, tested := newWaiters(s.Freeze), s.Freeze()
	s.Apply(&apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}})
	if ws.enlist(id.Fleet, &waiter{done: func(s *store.View) bool { return s.Ledger().Epoch() != 0 }}, tested) {
		t.Error("it waits for news that has been read")
	}
}

package lease

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// cloneHost has a second machine join as a host, and the first come back.
func (w *world) cloneHost(h id.Host) {
	w.join(h, 99)
	w.join(h, id.Token(h))
}

func TestBothMachinesThatClaimAHostAreRefusedUntilItIsRevoked(t *testing.T) {
	w := newWorld(t, 12)
	w.cloneHost(12)
	for _, token := range []id.Token{12, 99, 100} {
		w.join(12, token)
		if w.Live(12) || !w.Host(12).Cloned {
			t.Fatalf("after token %d asked to join: %+v", token, w.Host(12))
		}
	}
	w.do(func() { w.Shut(12) })
	w.join(12, 12)
	if !w.Live(12) || w.Host(12).Cloned {
		t.Errorf("after the remedy: %+v", w.Host(12))
	}
}

// joinElsewhere has a machine at another address join as a host.
func (w *world) joinElsewhere(h id.Host) {
	c := joinOf(h, 99, w.Host(h).Latest)
	c.Join.Witness.Addr += 1000
	w.apply(c)
}

func TestClonesOfMostWitnessesDoNotEndAHold(t *testing.T) {
	for name, account := range map[string]func(*world){
		"the machine at a seat joins": func(w *world) { w.join(2, 98) },
		"a witness is declared off":   func(w *world) { w.do(func() { w.DeclareOff(2) }) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, 3)
			w.do(func() { w.Restore(2, 0) })
			w.join(1, 1)
			w.joinElsewhere(2)
			w.failOver()
			w.joinElsewhere(3)
			w.run(time.Minute)
			if !w.Held() {
				t.Fatal("the hold ended while two of three witnesses could vouch for each other in the old epoch")
			}
			account(w)
			w.run(timing.Lease)
			if !w.Held() {
				t.Fatal("the hold ended while their last vouches could run")
			}
			w.run(timing.Lease / 10)
			if w.Held() {
				t.Error("the hold waits for a witness that is no majority")
			}
		})
	}
}

func TestAResignationIsOfOneSeatAndVoidAfterAJoin(t *testing.T) {
	w := newWorld(t, 3)
	word := rollout.Resignation{Host: 1, Addr: w.Host(1).Live().Witness, RevokedAt: w.do(func() { w.Shut(1) })}
	clones := word
	clones.Addr.Addr += 1000
	w.apply(&rollout.Command{Resignation: &clones})
	if !w.Sits(1) {
		t.Fatal("a machine at another address gave up the seat")
	}
	w.apply(&rollout.Command{Resignation: &word})
	if w.Sits(1) {
		t.Fatal("the witness could not give up its seat")
	}
	w.join(1, 1)
	w.apply(&rollout.Command{Resignation: &word})
	if !w.Sits(1) {
		t.Error("a late resignation turned off a seat that vouches")
	}
}

// The machines at their old addresses may be vouching still.
func TestWitnessesThatMoveUnrevokedHoldChangesUpUntilTheyAreDeclaredOff(t *testing.T) {
	w := newWorld(t, 3)
	w.place(1, 1)
	w.joinElsewhere(1)
	w.joinElsewhere(2)
	v := w.rule(1, policy.RemoveRule)
	w.stillPending(1, v, time.Minute)
	w.do(func() { w.DeclareOff(2) })
	w.enforcedAfter(1, v, lease, boundedWait)
}

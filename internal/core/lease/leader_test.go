package lease

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

// All times here are simulated.
const (
	atOnce      = 2 * step
	lease       = 5105*time.Millisecond - step
	boundedWait = 5200 * time.Millisecond
)

func TestADeadHostHoldsOnlyItsOwnTenantsAndForOneLease(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 1, 12)
	w.place(2, 1, 2)
	w.silent[12] = true
	deleted := w.change(1, policy.Op{Kind: policy.DeleteVM, VM: policy.VM{Addr: 1012}})
	grant := w.rule(1, policy.AddRule)
	w.enforcedAfter(2, w.rule(2, policy.RemoveRule), 0, atOnce)

	w.stillPending(1, deleted, 4500*time.Millisecond)
	p := w.tracker.Progress(w.now, 1, deleted)
	if p.Hosts != 2 || p.Done != 1 || p.Waiting[0].Host != 12 || p.Waiting[0].LosesLeaseIn < 500*time.Millisecond {
		t.Errorf("progress: %+v", p)
	}
	if w.Floor(1) >= deleted || len(w.seen.Freed) > 0 {
		t.Errorf("floor %d and freed %v while host 12 has its lease", w.Floor(1), w.seen.Freed)
	}
	w.enforcedAfter(1, grant, lease-4500*time.Millisecond, boundedWait-4500*time.Millisecond)
	if !slices.Equal(w.seen.Freed, []policy.Addr{1012}) || len(w.Members(1)) != 1 {
		t.Errorf("freed %v, members %v", w.seen.Freed, w.Members(1))
	}
}

func TestTwoHostsThatDieInTurnAreWaitedOutTogether(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 10, 12)
	w.silent[12] = true
	w.rule(1, policy.RemoveRule)
	w.run(200 * time.Millisecond)
	w.silent[10] = true
	w.enforcedAfter(1, w.rule(1, policy.RemoveRule), lease, boundedWait)
}

func TestAHostThatHasShedATenantClearsItsRevocationsButOpensNoGrant(t *testing.T) {
	w := newWorld(t, 3)
	w.place(1, 1, 2)
	w.loading[2], w.sheds = []id.Tenant{1}, true
	grant := w.rule(1, policy.AddRule)
	w.enforcedAfter(1, w.rule(1, policy.RemoveRule), 0, atOnce)
	w.stillPending(1, grant, time.Second)
	delete(w.loading, 2)
	w.enforcedAfter(1, grant, 0, atOnce)
}

func TestNoGrantWaitsForAHostToLoadATenantThatIsNewToIt(t *testing.T) {
	w := newWorld(t, 3)
	w.loading[2] = []id.Tenant{1}
	w.place(1, 1, 2)
	w.enforcedAfter(1, w.rule(1, policy.AddRule), 0, atOnce)
}

func TestANewSessionStandsForAnOldOneOnlyWithItsToken(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 12)
	w.join(12, 12)
	w.enforcedAfter(1, w.rule(1, policy.RemoveRule), 0, atOnce)
	w.join(12, 99)
	w.enforcedAfter(1, w.rule(1, policy.RemoveRule), lease, lease+3*step)
}

func TestALateJoinIsIgnoredAndAReturningTokenIsAClone(t *testing.T) {
	w := newWorld(t, 3)
	late := joinOf(3, 50, w.Host(3).Latest)
	w.join(3, 51)
	w.apply(late)
	if w.Host(3).Live().Token != 51 {
		t.Fatal("a late join superseded a newer boot")
	}
	w.join(3, 3)
	if !w.Host(3).Cloned || w.Live(3) {
		t.Errorf("after the first token came back: %+v", w.Host(3))
	}
}

func TestANewLeaderWaitsAWholeLease(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 12)
	w.silent[12] = true
	v := w.rule(1, policy.RemoveRule)
	w.stillPending(1, v, 5*time.Second)
	w.failOver()
	w.enforcedAfter(1, v, lease, boundedWait)
}

func TestNoOneIsBlamedForTheLeadersOwnPause(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 12)
	w.silent[12] = true
	v := w.rule(1, policy.RemoveRule)
	w.now = w.now.Add(10 * time.Second)
	w.run(time.Second)
	w.silent[12] = false
	w.enforcedAfter(1, v, 0, atOnce)
	if len(w.seen.Fenced) > 0 {
		t.Errorf("fenced %v", w.seen.Fenced)
	}
}

func TestThePanelSpansRacksAndReplacesADeadWitness(t *testing.T) {
	w := newWorld(t, 12)
	if got := w.witnesses(); !slices.Equal(got, []id.Host{1, 3, 5, 7, 9}) {
		t.Fatalf("witnesses %v", got)
	}
	w.silent[3] = true
	w.run(15 * time.Second)
	if got := w.witnesses(); !slices.Equal(got, []id.Host{1, 4, 5, 7, 9}) || w.PreviousPanel().ID != 0 {
		t.Errorf("witnesses %v, previous panel %v", got, w.PreviousPanel())
	}
}

func TestNoRackKeepsMoreSeatsThanItMust(t *testing.T) {
	w := newWorld(t, 0)
	for i, rack := range "aaabcbcbc" {
		h := id.Host(i + 1)
		w.do(func() { w.AddHost(h, string(rack)) })
		w.join(h, id.Token(h))
		w.run(time.Second)
	}
	if got := w.witnesses(); !slices.Equal(got, []id.Host{1, 2, 4, 5, 6}) {
		t.Errorf("witnesses %v", got)
	}
}

func TestSpreadingThePanelUnseatsOneWitnessAtATime(t *testing.T) {
	w := newWorld(t, 0)
	for i, rack := range "aaaaabcde" {
		h := id.Host(i + 1)
		w.do(func() { w.AddHost(h, string(rack)) })
		w.join(h, id.Token(h))
		if h == rollout.PanelSize {
			w.run(10 * time.Second)
		}
	}
	for range 1000 {
		before := w.witnesses()
		w.run(10 * time.Millisecond)
		if gone := slices.DeleteFunc(before, w.Panel().Has); len(gone) > 1 {
			t.Fatalf("%v lost their seats at once", gone)
		}
	}
	if got := w.witnesses(); !slices.Equal(got, []id.Host{1, 6, 7, 8, 9}) {
		t.Errorf("witnesses %v", got)
	}
}

func TestAPanelIsNamedAndMendedDuringAHold(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 1)
	w.do(func() { w.Restore(2, 1000) })
	w.lead()
	for h := id.Host(1); h < 12; h++ {
		w.join(h, id.Token(h))
		w.run(time.Second)
	}
	w.silent[3] = true
	w.run(15 * time.Second)
	if got := w.witnesses(); !slices.Equal(got, []id.Host{1, 4, 5, 7, 9}) || w.PreviousPanel().ID != 0 || !w.Held() || w.Floor(id.Fleet) >= 1000 {
		t.Fatalf("witnesses %v, previous panel %v, held %v, floor %d", got, w.PreviousPanel(), w.Held(), w.Floor(id.Fleet))
	}
	// A panel stays until the last host that may ask it has lost its lease.
	w.silent[2] = true
	w.apply(&rollout.Command{Panel: &rollout.PanelChange{Replaces: w.Panel().ID, Seats: w.Panel().Seats}})
	w.run(4 * time.Second)
	if w.PreviousPanel().ID == 0 {
		t.Error("the previous panel was retired before a host knew the next")
	}
	w.do(func() { w.DeclareOff(12) })
	w.enforcedAfter(1, w.rule(1, policy.AddRule), lease, boundedWait)
}

func TestWithoutWitnessesABarrierWaitsForTheOperator(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 12)
	for _, h := range []id.Host{1, 3, 5, 12} {
		w.silent[h] = true
	}
	v := w.rule(1, policy.RemoveRule)
	w.stillPending(1, v, 2*time.Minute)
	w.do(func() { w.DeclareOff(1) })
	w.enforcedAfter(1, v, lease, boundedWait)
}

// One of two racks has most seats. Its loss looks just like a cut behind which its witnesses go on vouching.
func TestOfTwoRacksOnlyTheOneWithFewerSeatsCanBeLostWithNoOperator(t *testing.T) {
	const hosts = 12
	for _, most := range []bool{false, true} {
		w := newWorld(t, 0)
		for h := id.Host(1); h <= hosts; h++ {
			w.do(func() { w.AddHost(h, []string{"even", "odd"}[h%2]) })
			w.join(h, id.Token(h))
		}
		w.run(5 * time.Second)
		w.place(1, hosts-1, hosts)
		for h := id.Host(1); h <= hosts; h++ {
			w.silent[h] = (h%2 == 1) == most
		}
		v := w.rule(1, policy.RemoveRule)
		if most {
			w.stillPending(1, v, 2*time.Minute)
			w.do(func() { w.DeclareOff(1) })
		}
		w.enforcedAfter(1, v, lease, boundedWait)
	}
}

func TestSmallFleetsFenceTheirOwnWitnesses(t *testing.T) {
	for n := id.Host(2); n <= 5; n++ {
		w := newWorld(t, n)
		w.place(1, 1)
		w.silent[1] = true
		w.enforcedAfter(1, w.rule(1, policy.RemoveRule), lease, boundedWait)
	}
}

func TestARebootOfEveryHostNeedsNoOperator(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 12)
	for h := id.Host(1); h <= 12; h++ {
		w.join(h, id.Token(100+h))
	}
	w.enforcedAfter(1, w.rule(1, policy.RemoveRule), lease, boundedWait)
}

func TestAfterARestoreNothingIsConfirmedUntilEveryHostIsBack(t *testing.T) {
	w := newWorld(t, 3)
	w.place(1, 1)
	w.do(func() { w.Restore(2, 1000) })
	w.lead()
	grant := w.rule(1, policy.AddRule)
	w.join(1, 1)
	w.join(2, 2)
	w.stillPending(1, grant, time.Minute)
	if w.Floor(1) >= grant || !w.Held() {
		t.Fatalf("floor %d, held %v", w.Floor(1), w.Held())
	}
	if p := w.tracker.Progress(w.now, 1, grant); p.Hosts != 3 || p.Done != 2 || !slices.Equal(p.Waiting, []rollout.Waiting{{Host: 3}}) {
		t.Errorf("progress: %+v", p)
	}
	w.do(func() { w.DeclareOff(3) })
	w.enforcedAfter(1, grant, lease, boundedWait)
}

func TestAHostIsRemovedOnlyWhenNothingNeedsIt(t *testing.T) {
	w := newWorld(t, 1)
	remove := func(want error) {
		t.Helper()
		w.do(func() {
			if err := w.RemoveHost(1); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
	w.place(1, 1)
	w.change(1, policy.Op{Kind: policy.DeleteVM, VM: policy.VM{Addr: 1001}})
	remove(rollout.ErrHoldsTenants)
	w.run(atOnce)
	remove(rollout.ErrNeededSeat)
	w.do(func() { w.DeclareOff(1) })
	remove(nil)
}

func TestASnapshotIsNotChangedByLaterCommands(t *testing.T) {
	w := newWorld(t, 3)
	w.place(1, 1, 2)
	w.rule(1, policy.AddRule)
	want, later := joined(w.Snapshot()), w.Snapshot()
	w.rule(1, policy.RemoveRule)
	w.join(2, 77)
	w.run(10 * time.Second)
	if !bytes.Equal(joined(later), want) {
		t.Error("the snapshot changed")
	}
}

func TestANewLeaderGivesHostsTimeToFindIt(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 12)
	w.silent[12] = true
	w.failOver()
	w.rule(1, policy.RemoveRule)
	w.run(3900 * time.Millisecond)
	if len(w.seen.Fenced) > 0 {
		t.Errorf("fenced %v", w.seen.Fenced)
	}
}

func TestASmallPanelDoesNotShrinkForAWitnessThatMayReturn(t *testing.T) {
	w := newWorld(t, 3)
	w.place(1, 3)
	w.silent[3] = true
	w.rule(1, policy.RemoveRule)
	w.run(4500 * time.Millisecond)
	if len(w.seen.Fenced) != 1 || len(w.witnesses()) != 3 {
		t.Errorf("fenced %v, witnesses %v", w.seen.Fenced, w.witnesses())
	}
}

func TestAJoinAskedBeforeAHostWasDeclaredOffIsIgnored(t *testing.T) {
	w := newWorld(t, 3)
	late := joinOf(3, 3, w.Host(3).Latest)
	w.do(func() { w.DeclareOff(3) })
	w.apply(late)
	if w.Live(3) || !w.Host(3).Off {
		t.Errorf("the host is back: %+v", w.Host(3))
	}
}

func TestTheFirstPanelIsFullThoughNoHostHasBeenHeard(t *testing.T) {
	w := newWorld(t, 0)
	for h := id.Host(1); h <= 12; h++ {
		w.do(func() { w.AddHost(h, fmt.Sprint("rack", h)) })
		w.join(h, id.Token(h))
		w.silent[h] = h > 1
	}
	w.run(500 * time.Millisecond)
	if len(w.Panel().Seats) != rollout.PanelSize {
		t.Errorf("the first panel is %v", w.Panel().Seats)
	}
}

package lease

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// lastRelease returns a fleet of 12 hosts that is about to be upgraded.
func lastRelease(t *testing.T) *world {
	w := newWorld(t, 0)
	w.addHosts(12)
	return w
}

func (w *world) upgrade() {
	w.do(func() { w.Revise(revision.Current) })
	w.failOver()
}

func (w *world) staysHeld(why string) {
	w.t.Helper()
	w.run(time.Minute)
	if !w.Held() {
		w.t.Fatal("the hold ended while", why)
	}
}

func TestAnUpgradesHoldEndsOneLeaseAfterMostWitnessesHaveRejoined(t *testing.T) {
	w := lastRelease(t)
	seats := w.Panel().Seats
	w.upgrade()
	for h := id.Host(1); h <= 12; h++ {
		if h != 12 && !w.HoldsFor(w.Host(h)) {
			w.join(h, 100)
		}
	}
	w.join(seats[0].Host, 100)
	w.join(seats[1].Host, 100)
	w.joinElsewhere(seats[2].Host)
	w.staysHeld("three old witnesses could vouch")
	w.join(seats[3].Host, 100)
	w.run(timing.Lease)
	if !w.Held() {
		t.Fatal("the hold ended while their last vouches could run")
	}
	w.run(timing.Lease / 10)
	if w.Held() {
		t.Error("the hold waits for hosts that can have no lease")
	}
}

func TestAnUpgradeDuringARestoreStillWaitsForEveryHost(t *testing.T) {
	w := lastRelease(t)
	w.do(func() { w.Restore(2, 0) })
	w.upgrade()
	for h := id.Host(1); h < 12; h++ {
		w.join(h, 100)
	}
	w.staysHeld("a host could serve the old epoch")
	if !w.Restoring() {
		t.Error("the upgrade has ended the restore")
	}
}

// During a restore's hold a host withholds its tenants, which an upgrade gives no cause for.
func TestAnUpgradeIsNoRestore(t *testing.T) {
	w := lastRelease(t)
	w.do(func() { w.Restore(2, 0) })
	w.apply(&rollout.Command{Resume: true})
	w.upgrade()
	if !w.Held() || w.Restoring() {
		t.Errorf("held: %v; restoring: %v", w.Held(), w.Restoring())
	}
}

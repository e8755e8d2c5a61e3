package lease

import (
	"testing"

	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
)

func TestOnlyAHostThatIsNotToBlameHasItsVersionWaived(t *testing.T) {
	w, _ := silentHost(t)
	expect := func(why string, r Renewal, want bool) {
		t.Helper()
		w.run(step)
		if v := w.renew(r); v.Session == 0 || v.Waived != want {
			t.Errorf("%s: %+v", why, v)
		}
	}
	w.silent[10] = true
	expect("not behind", Renewal{Host: 10}, false)
	expect("holding no barrier", Renewal{Host: 10, Behind: true}, true)
	expect("holding one", Renewal{Host: 12, Behind: true}, false)
	w.lead()
	expect("under a new leader", Renewal{Host: 12, Behind: true}, true)
}

func TestAnOverdueHostIsToldBeforeItIsFenced(t *testing.T) {
	w, v := silentHost(t)
	w.run(timing.Shed - timing.Retry)
	if early := w.renew(Renewal{Host: 12}); early.Overdue != 0 {
		t.Errorf("it is told too soon: %+v", early)
	}
	w.run(timing.Renew)
	if told := w.renew(Renewal{Host: 12}); told.Overdue < v || !w.Live(12) {
		t.Errorf("it was told %+v, and whether it is still live is %v", told, w.Live(12))
	}
}

// The last leader may have been behind, or have waived the version.
func TestANewLeaderCountsABarrierFromItsElection(t *testing.T) {
	w, _ := silentHost(t)
	w.apply(&rollout.Command{Fences: []rollout.SessionRef{{Host: 12, Session: w.Host(12).Latest}}})
	v := w.rule(1, policy.RemoveRule)
	w.run(timing.Off)
	w.leader = NewLeader(w.now, 0, w.tracker)
	w.leader.Book().CaughtUp(w.now, w.Version())
	w.stillPending(1, v, timing.Lease)
	w.enforcedAfter(1, v, 0, timing.Renew)
}

// The replica went on following the log for a moment after another leader had taken over, and had granted the session.
func TestAnExcuseEndsWithItsTerm(t *testing.T) {
	w, _ := silentHost(t)
	w.run(2 * timing.Lease)
	w.join(12, 12)
	v := w.rule(1, policy.RemoveRule)
	w.leader.Review(w.now, new(rollout.Command))
	w.leader, w.planner = NewLeader(w.now, 0, w.tracker), rollout.Planner{}
	w.leader.Book().CaughtUp(w.now, w.Version())
	w.stillPending(1, v, timing.Lease)
}

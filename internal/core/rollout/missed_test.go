package rollout

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func (w *world) missed() []id.Host {
	hosts, _ := w.coordinator.Missed(w.now)
	return hosts
}

func TestAHostIsMissedWithTheWitnessesLongBeforeItIsFenced(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 12)
	w.silent[12] = true
	if got := w.missed(); got != nil {
		t.Errorf("missed %v at rest", got)
	}
	w.rule(1, policy.RemoveRule)
	w.run(300 * time.Millisecond)
	if got, want := w.missed(), append(w.witnesses(), 12); !slices.Equal(got, want) {
		t.Errorf("missed %v, want %v", got, want)
	}
}

func TestManyLateHostsAreLeftAloneAndSilentOnesSummonedInTurns(t *testing.T) {
	w := newWorld(t, 12)
	var many []id.Host
	for h := id.Host(13); h < 13+2*missedPerRound; h++ {
		w.do(func() { w.AddHost(h, "rack0") })
		w.join(h, id.Token(h))
		many = append(many, h)
	}
	w.place(1, many[:200]...)
	for _, h := range many {
		w.silent[h] = true
	}
	w.rule(1, policy.RemoveRule)
	w.run(time.Second)
	if got := w.missed(); !slices.Equal(got, w.witnesses()) {
		t.Errorf("missed %d hosts while a tenth of the fleet was late", len(got))
	}
	seen := map[id.Host]bool{}
	for range 2 {
		w.run(time.Second)
		got := w.missed()
		if len(got) > missedPerRound+PanelSize {
			t.Errorf("%d hosts in one round", len(got))
		}
		for _, h := range got {
			seen[h] = true
		}
	}
	if len(seen) != len(many)+PanelSize {
		t.Errorf("two rounds named %d hosts", len(seen))
	}
}

func TestALeaderThatCannotSummonWaitsThirtySeconds(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 12)
	w.silent[12] = true
	since := w.now
	w.rule(1, policy.RemoveRule)
	for len(w.seen.Fenced) == 0 && w.now.Sub(since) < time.Minute {
		w.coordinator.Unread(w.now, since)
		w.run(step)
	}
	if took := w.now.Sub(since); took < 30*time.Second || took > 31*time.Second {
		t.Errorf("the fence came after %v", took)
	}
}

// The tenant has an old change pending when it comes to a host that has long been loading others.
func TestEachLoadIsTimedByItself(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 10)
	w.loading[12] = []id.Tenant{2}
	w.silent[10] = true
	w.rule(1, policy.RemoveRule)
	w.run(2 * time.Second)
	w.loading[12] = []id.Tenant{2, 1}
	w.place(1, 12)
	if w.run(time.Second); slices.Contains(w.seen.Fenced, 12) {
		t.Error("the host was fenced within a second of the load's start")
	}
}

func TestAHostThatJoinsAgainAndGoesOnLoadingHoldsAGrantForOneLease(t *testing.T) {
	w := newWorld(t, 12)
	w.loading[12] = []id.Tenant{1}
	w.place(1, 12)
	grant := w.rule(1, policy.AddRule)
	w.run(2 * time.Second)
	w.join(12, 12)
	if w.enforcedAfter(1, grant, lease-time.Second, boundedWait-2*time.Second); len(w.seen.Fenced) != 1 {
		t.Errorf("fenced %v", w.seen.Fenced)
	}
}

func TestAHostThatComesAndGoesDoesNotProlongAMassWait(t *testing.T) {
	w := newWorld(t, 40)
	w.place(1, 38, 40)
	w.silent[38], w.silent[40] = true, true
	w.silent[36] = true
	w.run(2 * time.Second)
	v := w.rule(1, policy.RemoveRule)
	w.run(20 * time.Second)
	w.silent[36] = false
	w.run(2 * step)
	w.place(2, 36)
	w.silent[36] = true
	w.rule(2, policy.RemoveRule)
	w.enforcedAfter(1, v, 0, 17*time.Second)
}

func TestADeadHostThatIsGivenAVMHoldsUpNoEarlierChange(t *testing.T) {
	w := newWorld(t, 12)
	w.place(1, 10)
	w.silent[10], w.silent[12] = true, true
	v := w.rule(1, policy.RemoveRule)
	w.run(6 * time.Second)
	w.place(1, 12)
	later := w.rule(1, policy.RemoveRule)
	w.enforcedAfter(1, v, 0, boundedWait-6*time.Second)
	w.enforcedAfter(1, later, lease, boundedWait)
}

func TestManyHostsThatAreAlwaysALittleLateAreSummonedLessOften(t *testing.T) {
	w := newWorld(t, 800)
	crowd := map[id.Host]bool{}
	for h := range id.Host(fewHosts + 1) {
		crowd[12+h] = true
	}
	w.place(1, slices.Sorted(maps.Keys(crowd))...)
	// They answer once in 800 ms, so each is missed in about five rounds of eight.
	listings := func(answers int) (n int) {
		for range answers {
			w.silent = crowd
			w.rule(1, policy.RemoveRule)
			for range 8 {
				if w.run(missEvery); slices.Contains(w.missed(), 12) {
					n++
				}
			}
			w.silent = nil
			w.run(missEvery)
		}
		return n
	}
	first := listings(2)
	listings(10)
	if later := listings(2); later == 0 || later > first/2 {
		t.Errorf("listed %d times at first, and %d later", first, later)
	}
	if w.run(10 * time.Second); listings(2) != first || len(w.seen.Fenced) > 0 {
		t.Errorf("a host that has recovered is not summoned as at first, or was fenced: %v", w.seen.Fenced)
	}
}

func TestOneAcknowledgementAfterASilenceDoesNotEndTheSummonses(t *testing.T) {
	w := newWorld(t, 12)
	w.silent[12] = true
	w.run(3 * time.Second)
	for range 2 { // it was held up on its way, and then its copy came
		w.tracker.Hear(w.now, &Ack{Host: 12, Token: 12, Head: w.Version()})
		w.run(200 * time.Millisecond)
	}
	if got := w.missed(); !slices.Equal(got, []id.Host{12}) {
		t.Errorf("missed %v", got)
	}
	w.silent[12] = false
	if w.run(200 * time.Millisecond); w.missed() != nil {
		t.Error("a host that answers again is still missed")
	}
}

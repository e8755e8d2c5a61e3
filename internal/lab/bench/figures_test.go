package bench

import (
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"github.com/palisade-cloud/palisade/internal/lab/fleet"
	"github.com/palisade-cloud/palisade/internal/lab/record"
	"github.com/palisade-cloud/palisade/internal/lab/workload"
)

const second = record.Time(time.Second)

func TestChangesThatFailedCountAsSlowest(t *testing.T) {
	r := &run{spec: &workload.Spec{Phases: []workload.Phase{{}}}, world: &workload.World{Tenants: []workload.Tenant{{Size: 5}}}}
	var outcomes []outcome
	for i := range record.Time(98) {
		outcomes = append(outcomes, outcome{due: second, sent: 2 * second, answered: (i + 2) * second, state: record.Enforced})
	}
	outcomes = append(outcomes, outcome{state: record.Refused, answered: second / 100}, outcome{state: record.Committed})
	got := r.loadOf(outcomes, func(*outcome) bool { return true })
	if want := (Times{Count: 100, P50: 50_000, P99: Never, P999: Never, Max: Never}); got.EnforcedMs.All != want {
		t.Errorf("got %+v, want %+v", got.EnforcedMs.All, want)
	}
	if want := (Changes{Due: 100, Enforced: 98, Refused: 1, Unanswered: 1, SendLagP99Ms: 1000}); got.Changes != want {
		t.Errorf("got %+v, want %+v", got.Changes, want)
	}
	if accepted, refused := got.AcceptedMs.All, got.RefusedMs.All; accepted.Count != 99 || accepted.Max != Never || refused.Count != 1 || refused.Max != 10 {
		t.Errorf("accepted %+v, refused %+v", accepted, refused)
	}
}

func TestLapses(t *testing.T) {
	leases := []fleet.Lease{
		{Host: 1, Asked: 1, At: 2, Until: 10},
		{Host: 1, Asked: 8, At: 9, Until: 18},
		{Host: 1, Asked: 19, At: 20, Until: 30},
		{Host: 1, At: 25, Until: 25}, // a reboot
		{Host: 1, Asked: 27, At: 28, Until: 37},
	}
	want := []record.Span{{Host: 1, From: 18, To: 20}, {Host: 1, From: 25, To: 28}, {Host: 1, From: 37, To: record.Forever}}
	if diff := cmp.Diff(want, appendLapses(nil, leases, 40)); diff != "" {
		t.Error(diff)
	}
	if got := appendLapses(nil, leases[:2], 15); got != nil {
		t.Errorf("a lease that outlasts the run gave %v", got)
	}
}

func TestAHostIsHealthyAgainAtItsNextLeaseOrSoonAfterAQuorum(t *testing.T) {
	down := func(from, to record.Time, controllers ...int) injected {
		return injected{Fault: workload.Fault{Kind: workload.Kill}, controllers: controllers, beginning: from * second, undone: to * second}
	}
	faults := []injected{down(5, 20, 0), down(8, 12, 1, 2), down(12, 30, 1)}
	quorum := quorumAfter(10*second, faults, 3)
	// Two voters have restarted by then, so it takes all three.
	if quorum != 30*second || quorumAfter(6*second, faults, 3) != 6*second {
		t.Fatalf("the quorum is back at %v", quorum)
	}
	leases := []fleet.Lease{{Asked: 9 * second, At: 11 * second}, {Asked: 21 * second, At: 22 * second}}
	if got := healthyAgain(10*second, quorum.Add(convalescence), leases); got != 22*second {
		t.Errorf("with a new lease: %v", got)
	}
	if got := healthyAgain(10*second, quorum.Add(convalescence), leases[:1]); got != 35*second {
		t.Errorf("with only a lease that was asked for during the fault: %v", got)
	}
}

func TestRemoteStampsLandWithinTheUncertainty(t *testing.T) {
	// The other clock is an hour behind and runs 0.02% fast, and every request
	// takes 1 ms while its answer takes none.
	remote := func(t record.Time) record.Time { return t - 3600*second + t/5000 }
	c := &remoteClock{}
	for at := 4000 * second; at <= 4010*second; at += second {
		shown := remote(at.Add(time.Millisecond))
		c.samples = append(c.samples, clockSample{shown, at.Add(time.Millisecond / 2).Sub(shown), time.Millisecond / 2})
	}
	clock := c.since(4003 * second)
	for at := 4003 * second; at < 4010*second; at += second / 7 {
		if miss := clock.local(remote(at)).Sub(at).Abs(); miss > clock.uncertainty() || clock.uncertainty() > time.Millisecond {
			t.Fatalf("a stamp is out by %v, and the uncertainty is %v", miss, clock.uncertainty())
		}
	}
}

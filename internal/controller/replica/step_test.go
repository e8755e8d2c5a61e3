package replica_test

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// A step can wait long for the state, and then finds a fence that is newer than its call.
// The host may have renewed until that fence, so the wait for its lease must not start before.
func TestAStepThatIsHeldUpDoesNotShortenTheWaitForALease(t *testing.T) {
	p := newPair(t)
	fence := state.Command{Rollout: &rollout.Command{Fences: []rollout.SessionRef{{Host: p.here, Session: p.agent.Status().Session}}}}

	// If commands can still be applied when the step reads the clock, it is held up right there.
	var fencedAt time.Time
	applied := make(chan []replica.Applied, 1)
	p.Step(func() time.Time {
		read := p.now
		fencedAt = read.Add(time.Second)
		go func() {
			results, _ := p.Replica.Apply(fencedAt, [][]byte{fence.Encode()})
			applied <- results
		}()
		select {
		case results := <-applied:
			applied <- results
		case <-time.After(100 * time.Millisecond):
		}
		return read
	}, true)
	if results := <-applied; len(results) != 1 || len(results[0].Outcome.Fenced) != 1 {
		t.Fatalf("the host was not fenced: %+v", results)
	}

	writtenOffAfter := func(d time.Duration) (yes bool) {
		p.stepReplica(d)
		p.View(func(s *state.State) { yes = len(s.Ledger().Host(p.here).Sessions) == 0 })
		return yes
	}
	p.now = fencedAt
	if writtenOffAfter(0) || writtenOffAfter(rollout.DefaultTiming.Lease) {
		t.Error("the lease was written off while the host could still have it")
	}
	if !writtenOffAfter(time.Second) {
		t.Error("the lease was never written off")
	}
}

// A replica that is cut off keeps what it could not log. By the time that it can, the host has told another of newer things.
func TestAReportIsDroppedOnceItsHostHasGoneElsewhere(t *testing.T) {
	p := newPair(t)
	p.createVMs(p.tenant("acme"), p.here, 1)
	p.run(time.Second)
	var spec vm.Spec
	p.View(func(s *state.State) { specs, _ := s.Assignments(p.here); spec = specs[0] })

	p.agent.Report([]vm.Status{{ID: spec.ID, Boot: spec.Boot, Phase: vm.Running}})
	if err := p.link.Receive(p.now, p.up[len(p.up)-1]); err != nil {
		t.Fatal(err)
	}
	if lost := p.Step(func() time.Time { return p.now }, false); len(lost.Propose) != 1 {
		t.Fatalf("it proposed %d commands", len(lost.Propose))
	}
	p.Hangup()
	crashed := state.Command{Reports: []state.VMReport{{Host: p.here, Status: vm.Status{ID: spec.ID, Boot: spec.Boot, Phase: vm.Crashed}}}}
	p.commit(crashed.Encode())
	p.stepReplica(time.Second)
	p.View(func(s *state.State) {
		if got := s.FindVM(spec.ID).Reported; got != vm.Crashed {
			t.Errorf("the crashed VM is in phase %v", got)
		}
	})
}

package replica_test

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// Bounded wait confirms the VM's grant in the end, and its host keeps its lease. So only the host's report can hold "running" back.
func TestAVMIsNotRunningWhileItsHostLoadsItsTenant(t *testing.T) {
	p, large := newPairThatPrepares(t)
	create := p.createVMs(large, p.here, 1)
	p.run(100 * time.Millisecond)
	var spec vm.Spec
	p.View(func(s *state.State) { specs, _ := s.Assignments(p.here); spec = specs[0] })
	status := func() (got state.Status) {
		p.View(func(s *state.State) { got, _ = s.Status(s.FindVM(spec.ID)) })
		return got
	}
	p.agent.Report([]vm.Status{{ID: spec.ID, Boot: spec.Boot, Phase: vm.Running}})
	p.fence()
	if p.run(7 * time.Second); !p.enforced(large, create) || !p.agent.Status().Served || p.set.Table(large) != nil {
		t.Fatalf("enforced %v, loaded %v, %+v", p.enforced(large, create), p.set.Table(large) != nil, p.agent.Status())
	}
	if got := status(); got != state.StatusStarting {
		t.Errorf("the VM is %v while its host denies its tenant", got)
	}
	p.agent.Prepared(p.linkID, large)
	if p.run(100 * time.Millisecond); status() != state.StatusRunning {
		t.Errorf("the VM is %v after the load", status())
	}
}

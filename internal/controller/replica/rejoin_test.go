package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func (p *pair) fence() {
	p.must(state.Command{Rollout: &rollout.Command{Fences: []rollout.SessionRef{{Host: p.here, Session: p.agent.Status().Session}}}})
}

// A follower that hears its leader, but is not heard, sends updates and logs no join.
func TestAFencedHostLeavesAControllerThatOnlySendsUpdates(t *testing.T) {
	p := newPair(t)
	tenant := p.tenant("acme")
	p.createVMs(tenant, p.here, 1)
	p.run(time.Second)
	link := p.linkID
	p.fence()
	for port := range uint16(200) { // two seconds
		p.allowOnly(tenant, 1+port)
		p.agent.Tick(p.now)
		p.up = slices.DeleteFunc(p.up, func(m *wire.Up) bool { return m.Join != nil })
		p.step()
	}
	if p.linkID == link {
		t.Error("the agent is still waiting for its join, while its lease runs out")
	}
}

func TestAHostRecoversFromALostPrepared(t *testing.T) {
	p, large := newPairThatPrepares(t)
	p.createVMs(large, p.here, 1)
	p.run(500 * time.Millisecond)
	p.agent.Prepared(p.linkID, large)
	p.up = slices.DeleteFunc(p.up, func(m *wire.Up) bool { return m.Prepared != 0 })
	p.fence()
	if p.run(2 * time.Second); !p.agent.Status().Served || p.set.Table(large) == nil {
		t.Errorf("the host has not loaded the tenant and taken a lease: %+v", p.agent.Status())
	}
}

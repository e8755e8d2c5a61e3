package replica_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/agent"
)

// holdsExactly fails unless the agent's filter has these tenants, as the replica has them, and no other.
func (p *pair) holdsExactly(tenants ...id.Tenant) {
	p.t.Helper()
	p.run(2 * time.Second)
	held := 0
	for t, table := range p.set.Tables() {
		held++
		p.View(func(s *state.State) {
			if !slices.Contains(tenants, t) || !bytes.Equal(table.Encode(), s.Ledger().Table(t).Encode()) {
				p.t.Errorf("the host should not hold %s, or holds it wrongly", t)
			}
		})
	}
	if held != len(tenants) {
		p.t.Errorf("the host holds %d tenants, want %d", held, len(tenants))
	}
}

func TestAHostHoldsItsOwnTenantsAndNoOthers(t *testing.T) {
	p := newPair(t)
	mine, other := p.tenant("mine"), p.tenant("other")
	p.createVMs(other, p.there, 3)
	p.edit(mine, state.Edit{CreateVM: &state.CreateVM{Name: "only", Host: p.here}})
	p.allowOnly(other, 80)
	p.holdsExactly(mine)
	p.edit(mine, state.Edit{DeleteVM: &state.VMRef{Name: "only"}})
	p.holdsExactly()
}

func TestALargeTenantLoadsBesideOtherTenantsChanges(t *testing.T) {
	p := newPair(t)
	small, large := p.tenant("small"), p.tenant("large")
	p.createVMs(small, p.here, 1)
	p.createVMs(large, p.there, 40_000)
	p.run(time.Second)

	create := p.createVMs(large, p.here, 1)
	p.step()
	change := p.allowOnly(small, 80)
	for range 4 {
		p.step()
	}
	if !p.enforced(small, change) || p.enforced(large, create) || p.set.Table(large) != nil {
		t.Errorf("in mid-load: small enforced %v, large enforced %v", p.enforced(small, change), p.enforced(large, create))
	}
	p.allowOnly(large, 22)
	p.holdsExactly(small, large)
}

func TestASlowFilterPreparesBeforeATenantCounts(t *testing.T) {
	p, large := newPairThatPrepares(t)
	create := p.createVMs(large, p.here, 1)
	if p.run(500 * time.Millisecond); !slices.Equal(p.prepare, []id.Tenant{large}) || p.enforced(large, create) {
		t.Fatalf("asked to prepare %v; enforced %v", p.prepare, p.enforced(large, create))
	}
	p.agent.Prepared(p.linkID, large)
	if p.holdsExactly(large); !p.enforced(large, create) {
		t.Error("the create was never enforced")
	}
}

func TestARevocationDoesNotWaitForAHostThatIsPreparingItsTenant(t *testing.T) {
	p, large := newPairThatPrepares(t)
	p.createVMs(large, p.here, 1)
	p.run(50 * time.Millisecond)
	for i := range 3 {
		name := fmt.Sprint("doomed-", i)
		p.edit(large, state.Edit{CreateVM: &state.CreateVM{Name: name, Host: p.there}})
		revocation := p.edit(large, state.Edit{DeleteVM: &state.VMRef{Name: name}})
		if p.run(100 * time.Millisecond); !p.enforced(large, revocation) || p.set.Table(large) != nil {
			t.Errorf("revocation %d: enforced %v, loaded %v", i, p.enforced(large, revocation), p.set.Table(large) != nil)
		}
	}
}

func TestAnAgentThatDoesNotAnswerGetsOneMergedUpdate(t *testing.T) {
	p := newPair(t)
	tenant := p.tenant("acme")
	p.createVMs(tenant, p.here, 1)
	p.step() // its acknowledgement stays on the way
	for port := range uint16(500) {
		p.allowOnly(tenant, port+1)
		if u, err := p.link.Next(p.now.Add(time.Second)); u != nil || err != nil {
			t.Fatalf("a second update in flight: %v, %v", u, err)
		}
	}
	last := p.allowOnly(tenant, 1000)
	if p.step(); p.set.Head < last {
		t.Errorf("the next update reached %d, not %d", p.set.Head, last)
	}
	p.holdsExactly(tenant)
}

func TestAHostResumesFromHistoryOrElseStartsOver(t *testing.T) {
	for away, wantReset := range map[time.Duration]bool{10 * time.Second: false, 100 * time.Second: true} {
		p := newPair(t)
		tenant := p.tenant("acme")
		p.createVMs(tenant, p.here, 1)
		p.run(time.Second)
		p.agent.Disconnected(p.now, p.linkID, errors.New("cut"))
		for port := range uint16(10) {
			p.allowOnly(tenant, port+1)
			p.stepReplica(away / 10)
		}
		p.updates = nil
		if p.holdsExactly(tenant); (p.updates[0].Reset != 0) != wantReset {
			t.Errorf("after %v: reset is %v", away, !wantReset)
		}
	}
}

func TestARestartedAgentKeepsItsSession(t *testing.T) {
	p := newPair(t)
	before := p.agent.Status()
	p.startAgent(false, agent.Saved{})
	if p.run(time.Second); p.agent.Status().Session != before.Session || !p.agent.Status().Served || !before.Served {
		t.Errorf("before %+v, after %+v", before, p.agent.Status())
	}
}

func TestAnAgentNeverReturnsToAnEpochThatItLeft(t *testing.T) {
	p := newPair(t)
	p.startAgent(false, agent.Saved{Epochs: []id.Epoch{7, 8}})
	if p.run(5 * time.Second); p.agent.Status().Head != 0 {
		t.Errorf("it took an update of the old epoch: %+v", p.agent.Status())
	}
}

func TestRefusalsSayWhy(t *testing.T) {
	p := newPair(t)
	for want, c := range map[string]struct {
		key      [32]byte
		protocol int
	}{"version 99 of the host protocol": {hostKey, 99}, "not enrolled": {[32]byte{3}, wire.Protocol}} {
		link := p.Replica.Connect(p.here, c.key, func(time.Time) {})
		err := link.Receive(p.now, &wire.Up{Hello: &wire.Hello{Protocol: c.protocol, Token: 1}})
		if p.stepReplica(time.Second); err == nil {
			_, err = link.Next(p.now)
		}
		if refusal, ok := errors.AsType[replica.Refusal](err); !ok || !strings.Contains(string(refusal), want) {
			t.Errorf("got %v, want a refusal with %q", err, want)
		}
	}
}

func TestARevokedHostIsFencedAndSentNothingMore(t *testing.T) {
	p := newPair(t)
	tenant := p.tenant("acme")
	p.createVMs(tenant, p.here, 1)
	p.run(time.Second)
	revoked := p.must(state.Command{RevokeHost: &state.HostCommand{Host: p.here}}).Version
	p.allowOnly(tenant, 80)
	p.run(time.Second)
	p.View(func(s *state.State) {
		if s.Ledger().Live(p.here) || p.set.Head >= revoked {
			t.Errorf("live %v, head %d, revoked at %d", s.Ledger().Live(p.here), p.set.Head, revoked)
		}
	})
}

// Whatever one message says, in either direction, the pair must recover.
func FuzzHostProtocol(f *testing.F) {
	seeds := newPair(f)
	seeds.createVMs(seeds.tenant("acme"), seeds.here, 2)
	seeds.run(time.Second)
	for _, u := range seeds.updates {
		f.Add(encoded(f, wire.Down{Update: u}), false)
	}
	f.Add(encoded(f, wire.Up{Hello: &wire.Hello{Protocol: wire.Protocol, Token: 1, Epoch: 7, Head: 3, Tenants: []id.Tenant{5, 5}}}), true)
	f.Add(encoded(f, wire.Up{Renew: &wire.Renew{Session: 1, Nonce: 1}}), true)
	f.Fuzz(func(t *testing.T, data []byte, upwards bool) {
		p := newPair(t)
		var up wire.Up
		var down wire.Down
		if upwards && cbor.Unmarshal(data, &up) == nil {
			fresh := p.Replica.Connect(p.here, hostKey, func(time.Time) {})
			_ = fresh.Receive(p.now, &up)
			p.Send(&up)
			p.step()
			_, _ = fresh.Next(p.now)
			fresh.Close()
		} else if cbor.Unmarshal(data, &down) == nil && down.Update != nil {
			down.Update.Seq = uint64(len(p.updates)) + 1
			p.agent.Receive(p.now, p.linkID, &down)
			// An agent believes its controller's versions, so only a reboot undoes a false one.
			p.set, p.memo = policy.Set{}, nil
			p.startAgent(false, agent.Saved{})
		}
		if p.run(10 * time.Second); !p.agent.Status().Served {
			t.Errorf("the agent is not served: %+v", p.agent.Status())
		}
	})
}

package replica_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/agent"
	"github.com/palisade-cloud/palisade/internal/host/filter"
)

// pair is one replica that is its own log, and one agent, joined by hand.
// A second host, which never connects, holds the VMs that the first does not.
type pair struct {
	*replica.Replica
	t           testing.TB
	now         time.Time
	operator    state.TokenID
	here, there id.Host

	agent   *agent.Core
	set     policy.Set
	memo    []byte
	linkID  agent.LinkID
	link    *replica.Link
	up      []*wire.Up
	updates []*wire.Update // all that the agent was given
	prepare []id.Tenant    // what the agent has asked its filter to prepare
}

var hostKey = [32]byte{1}

func newPair(t testing.TB) *pair {
	p := &pair{t: t, now: time.Unix(1.7e9, 0)}
	p.Replica = replica.New(p.now, replica.Config{Timing: rollout.DefaultTiming, Pacing: replica.DefaultPacing, WantStep: func() {}, WantRead: func() {}})
	p.operator = p.must(state.Command{Genesis: &state.Genesis{Epoch: 7, OperatorToken: [32]byte{2}}}).Token
	size := state.Size{CPUs: 1 << 16, MemoryMiB: 1 << 26}
	p.here = p.must(state.Command{EnrolHost: &state.EnrolHost{Name: "here", Capacity: size, Key: hostKey}}).Host
	p.there = p.must(state.Command{EnrolHost: &state.EnrolHost{Name: "there", Capacity: size, Key: [32]byte{3}}}).Host
	p.must(state.Command{AddPool: &state.AddPool{Prefix: policy.Prefix{Addr: 0x0a000000, Bits: 16}}})
	p.startAgent(false, agent.Saved{})
	p.run(time.Second)
	return p
}

// newPairThatPrepares also returns a tenant, not yet on this host, that is large enough to be prepared.
func newPairThatPrepares(t testing.TB) (*pair, id.Tenant) {
	p := newPair(t)
	p.startAgent(true, agent.Saved{})
	large := p.tenant("large")
	p.createVMs(large, p.there, 2000)
	p.run(time.Second)
	return p, large
}

func (p *pair) startAgent(prepares bool, saved agent.Saved) {
	cfg := agent.CoreConfig{
		Host: p.here, Controllers: []string{"controller"}, Tunnel: policy.Endpoint{Addr: 1, Port: 1}, Saved: saved,
		Filter: p, Env: p, Rand: rand.New(rand.NewPCG(uint64(p.now.UnixNano()), 0)), Log: slog.New(slog.DiscardHandler),
	}
	if prepares {
		cfg.Prepare = func(_ agent.LinkID, t id.Tenant, _ []byte) { p.prepare = append(p.prepare, t) }
	}
	p.Hangup()
	var err error
	if p.agent, err = agent.NewCore(p.now, cfg); err != nil {
		p.t.Fatal(err)
	}
}

func (p *pair) commit(data []byte) state.Result {
	results, err := p.Replica.Apply(p.now, [][]byte{data})
	if err != nil {
		p.t.Fatal(err)
	}
	return results[0].Result
}

func (p *pair) must(c state.Command) state.Result {
	p.t.Helper()
	c.Actor, c.At = p.operator, state.TimeOf(p.now)
	r := p.commit(c.Encode())
	if r.Err != nil {
		p.t.Fatal(r.Err)
	}
	return r
}

func (p *pair) tenant(name string) id.Tenant {
	return p.must(state.Command{CreateTenant: &state.CreateTenant{Name: name}}).Tenant
}

func (p *pair) edit(t id.Tenant, e state.Edit) id.Version {
	p.t.Helper()
	return p.must(state.Command{Change: &state.Change{Tenant: t, Edits: []state.Edit{e}}}).Version
}

func (p *pair) createVMs(t id.Tenant, on id.Host, count int) (v id.Version) {
	p.t.Helper()
	for ; count > 0; count -= 500 {
		v = p.edit(t, state.Edit{CreateVM: &state.CreateVM{Count: min(count, 500), Host: on}})
	}
	return v
}

// allowOnly replaces the default group's rules, which both revokes and grants.
func (p *pair) allowOnly(t id.Tenant, port uint16) id.Version {
	rule := state.RuleSpec{Rule: policy.Rule{Direction: policy.Ingress, Proto: policy.TCP, Lo: port, Hi: port}}
	return p.edit(t, state.Edit{SetRules: &state.SetRules{Group: state.GroupRef{Name: "default"}, Rules: []state.RuleSpec{rule}}})
}

func (p *pair) enforced(t id.Tenant, v id.Version) (yes bool) {
	p.View(func(s *state.State) { yes = s.Enforced(t, v) })
	return yes
}

// stepReplica lets time pass for the replica alone.
func (p *pair) stepReplica(d time.Duration) {
	p.now = p.now.Add(d)
	if read := p.BeginRead(); read != nil {
		p.EndRead(read)
	}
	out := p.Step(func() time.Time { return p.now }, true)
	for _, data := range append(out.Propose, out.Lead) {
		if data != nil {
			p.commit(data)
		}
	}
}

// step carries at most one update to the agent.
func (p *pair) step() {
	p.agent.Tick(p.now)
	if p.linkID != 0 && p.link == nil {
		p.link = p.Replica.Connect(p.here, hostKey, func(time.Time) {})
		p.agent.Connected(p.now, p.linkID)
	}
	var err error
	for ; len(p.up) > 0 && err == nil; p.up = p.up[1:] {
		err = p.link.Receive(p.now, p.up[0])
	}
	p.stepReplica(10 * time.Millisecond)
	if p.link == nil {
		return
	}
	var u *wire.Update
	if err == nil {
		u, err = p.link.Next(p.now)
	}
	if err != nil {
		p.agent.Disconnected(p.now, p.linkID, err)
	} else if u != nil {
		var m wire.Down
		if err := cbor.Unmarshal(encoded(p.t, wire.Down{Update: u}), &m); err != nil {
			p.t.Fatal(err)
		}
		p.updates = append(p.updates, m.Update)
		p.agent.Receive(p.now, p.linkID, &m)
	}
}

func (p *pair) run(d time.Duration) {
	for end := p.now.Add(d); p.now.Before(end); {
		p.step()
	}
}

func encoded(t testing.TB, m any) []byte {
	b, err := cbor.Marshal(m)
	if err != nil {
		t.Fatal(err)
	}
	return b
}

// The agent's environment.

func (p *pair) Connect(l agent.LinkID, _ string)     { p.linkID = l }
func (p *pair) Behind() bool                         { return false }
func (p *pair) Send(m *wire.Up)                      { p.up = append(p.up, m) }
func (p *pair) SendDatagram(policy.Endpoint, []byte) {}
func (p *pair) Assign([]vm.Spec)                     {}
func (p *pair) Save(agent.Saved) error               { return nil }

func (p *pair) Hangup() {
	if p.link != nil {
		p.link.Close()
	}
	p.linkID, p.link, p.up = 0, nil, nil
}

// Its filter, which judges no packets.

func (p *pair) State() (filter.State, error) {
	return filter.State{Token: 1, Epoch: p.set.Epoch, Head: p.set.Head, Memo: p.memo}, nil
}
func (p *pair) Apply(u *policy.Update) error { return p.set.Apply(u) }
func (p *pair) Remember(memo []byte) error   { p.memo = memo; return nil }
func (p *pair) Extend(time.Time) error       { return nil }

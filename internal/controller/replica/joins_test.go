package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// newcomer is a host that has just booted, played by hand.
type newcomer struct {
	*pair
	host id.Host
	*replica.Link
}

// newcomers enrols hosts, and connects them as far as their first update.
func (p *pair) newcomers(count int) (crowd []newcomer) {
	for i := range count {
		key := [32]byte{9, byte(i)}
		host := p.must(state.Command{EnrolHost: &state.EnrolHost{Name: fmt.Sprint("new-", i), Capacity: state.Size{CPUs: 1, MemoryMiB: 1}, Key: key}}).Host
		n := newcomer{p, host, p.Replica.Connect(host, key, func(time.Time) {})}
		n.say(wire.Up{Hello: &wire.Hello{Protocol: wire.Protocol, Token: 5}})
		p.step()
		n.take()
		crowd = append(crowd, n)
	}
	return crowd
}

func (n newcomer) say(m wire.Up) {
	if err := n.Receive(n.now, &m); err != nil {
		n.t.Fatal(err)
	}
}

// take acknowledges the update that is due, if one is, and returns it.
func (n newcomer) take() *wire.Update {
	u, err := n.Next(n.now)
	if err != nil {
		n.t.Fatal(err)
	}
	if u != nil {
		n.say(wire.Up{Ack: u.Seq})
	}
	return u
}

// askToJoin returns how many of the crowd have a session once all have asked.
func (p *pair) askToJoin(crowd []newcomer) (joined int) {
	for _, n := range crowd {
		n.say(wire.Up{Join: &wire.Join{}})
	}
	p.stepReplica(50 * time.Millisecond)
	p.View(func(s *state.State) {
		for _, n := range crowd {
			if s.Ledger().Live(n.host) {
				joined++
			}
		}
	})
	return joined
}

func TestHostsThatHaveBootedTakeTurnsToJoin(t *testing.T) {
	p := newPair(t)
	crowd := p.newcomers(3 * replica.TurnsAtOnce)
	want := func(joined int, when string) {
		t.Helper()
		if got := p.askToJoin(crowd); got != joined {
			t.Fatalf("%s, %d hosts have joined in place of %d", when, got, joined)
		}
	}
	want(replica.TurnsAtOnce, "at first")
	want(replica.TurnsAtOnce, "while none has acknowledged its session")
	crowd[0].take()
	crowd[1].Close()
	want(replica.TurnsAtOnce+2, "after one has, and one has left")
	p.now = p.now.Add(2 * time.Second)
	crowd = crowd[replica.TurnsAtOnce+2:]
	want(replica.TurnsAtOnce, "after those have long been silent")
}

func TestAHostThatMustWaitToJoinIsAnsweredOnlyAfterARead(t *testing.T) {
	p := newPair(t)
	crowd := p.newcomers(replica.TurnsAtOnce + 1)
	p.askToJoin(crowd)
	last := crowd[replica.TurnsAtOnce]
	for range 3 {
		if u := last.take(); u != nil {
			t.Fatalf("a replica that may be cut off sent %+v", u)
		}
		p.stepReplica(50 * time.Millisecond)
		if u := last.take(); u == nil || u.Standing == nil || u.Standing.Session != 0 {
			t.Fatalf("the waiting host was sent %+v", u)
		}
		p.askToJoin([]newcomer{last})
	}
}

func TestAFencedHostJoinsAheadOfThoseThatHaveBooted(t *testing.T) {
	p := newPair(t)
	p.askToJoin(p.newcomers(replica.TurnsAtOnce))
	old := p.agent.Status().Session
	p.fence()
	if p.run(300 * time.Millisecond); p.agent.Status().Session == old || !p.agent.Status().Served {
		t.Errorf("the host has no new lease: %+v", p.agent.Status())
	}
}

// A follower that hears its leader, but is not heard, completes no read and still sends updates.
// Each standing among them would make the agent begin its wait anew.
func TestOtherUpdatesDoNotAnswerAHostThatMustWaitToJoin(t *testing.T) {
	p := newPair(t)
	crowd := p.newcomers(replica.TurnsAtOnce + 1)
	last := crowd[replica.TurnsAtOnce]
	p.askToJoin(crowd)
	p.BeginRead() // it never ends
	p.must(state.Command{AddPool: &state.AddPool{Prefix: policy.Prefix{Addr: 0x0b000000, Bits: 16}}})
	if u := last.take(); u == nil || u.Standing != nil {
		t.Fatalf("a replica that may be cut off sent %+v", u)
	}
}

// No fenced lease is lost, and so nothing that it holds up is confirmed, until most witnesses have sessions.
func TestAWitnessThatHasBootedJoinsAheadOfOthers(t *testing.T) {
	p := newPair(t)
	crowd := p.newcomers(replica.TurnsAtOnce + 1)
	seated := crowd[replica.TurnsAtOnce]
	p.must(state.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: seated.host, Token: 4, Lease: time.Minute}}})
	var before id.Session
	p.View(func(s *state.State) { before = s.Ledger().Host(seated.host).Latest })
	p.must(state.Command{Rollout: &rollout.Command{Panel: &rollout.PanelChange{Seats: []rollout.Seat{{Host: seated.host}}}}})
	p.askToJoin(crowd[:replica.TurnsAtOnce])
	seated.say(wire.Up{Join: &wire.Join{After: before}})
	p.stepReplica(50 * time.Millisecond)
	p.View(func(s *state.State) {
		if l := s.Ledger(); !l.Panel().Has(seated.host) {
			t.Fatalf("the panel is %+v", l.Panel())
		} else if l.Host(seated.host).Latest == before {
			t.Error("the witness was put off")
		}
	})
}

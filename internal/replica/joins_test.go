package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/id"
	"github.com/palisade-cloud/palisade/internal/replica"
	"github.com/palisade-cloud/palisade/internal/state"
	"github.com/palisade-cloud/palisade/internal/wire"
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
	if err := n.Link.Receive(n.now, &m); err != nil {
		n.t.Fatal(err)
	}
}

// take acknowledges the update that is due, if one is, and returns it.
func (n newcomer) take() *wire.Update {
	u, err := n.Link.Next(n.now)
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

package replica_test

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/wire"
	"github.com/palisade-cloud/palisade/internal/host/agent"
)

func (p *pair) seat() { p.seatHost(p.here) }

// seatOther leaves the agent's host an ordinary one.
func (p *pair) seatOther() {
	p.must(state.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: p.there, Token: 1, Lease: time.Minute}}})
	p.seatHost(p.there)
}

func (p *pair) seatHost(h id.Host) {
	p.must(state.Command{Rollout: &rollout.Command{Panel: &rollout.PanelChange{Seats: []rollout.Seat{{Host: h}}}}})
	for p.run(time.Second); len(p.up) > 0; {
		p.step()
	}
}

// summon has the leader miss the host, and the replica's read take a time.
func (p *pair) summon(read time.Duration, crowd uint32) replica.Summonses {
	le := binary.LittleEndian
	if err := p.HearMissed(p.now, le.AppendUint32(le.AppendUint32(nil, crowd), uint32(p.here))); err != nil {
		p.t.Fatal(err)
	}
	p.stepReplica(read)
	return p.Summon(p.now, "controller")
}

func TestOnlyAPromptReplicaSummons(t *testing.T) {
	p := newPair(t)
	p.seat()
	if s := p.summon(time.Second, 0); s.Message != nil || s.Direct != nil {
		t.Error("a replica that took a second over a read called hosts to itself")
	}
	if s := p.summon(time.Millisecond, 0); len(s.Direct) != 1 || len(s.Message.Forward) != 1 || !slices.Equal(s.Through, []id.Host{p.here}) {
		t.Errorf("got %+v", s)
	}
}

func TestASummonsCostsAServedHostOneRenewalAndAForgedOneNothing(t *testing.T) {
	p := newPair(t)
	p.seatOther()
	renewals := func(datagram []byte) (n int) {
		for seen := len(p.updates); len(p.updates) == seen; { // so that none is due by itself
			p.step()
		}
		link, seen := p.linkID, len(p.updates)
		p.agent.Datagram(p.now, policy.Endpoint{}, datagram)
		if p.run(500 * time.Millisecond); p.linkID != link {
			t.Error("the host left a controller that answers")
		}
		return len(p.updates) - seen
	}
	m := p.summon(time.Millisecond, 0).Message
	summons := m.Forward[0].Data
	if n := renewals(summons); n != 1 {
		t.Errorf("a summons brought %d renewals", n)
	}
	summons[len(summons)-1]++
	if n := renewals(summons); n != 0 {
		t.Errorf("a forged summons brought %d renewals", n)
	}
}

func TestAWitnessOfTheFirstReleaseIsSentAnUpdateInPlaceOfASummons(t *testing.T) {
	for _, heeds := range []bool{true, false} {
		p := newPair(t)
		p.seat()
		p.startAgent(false, agent.Saved{})
		p.agent.Tick(p.now)
		p.link = p.Replica.Connect(p.here, hostKey, func(time.Time) {})
		p.agent.Connected(p.now, p.linkID)
		p.up[0].Hello.Heeds = heeds
		p.run(300 * time.Millisecond)
		p.summon(time.Millisecond, 0)
		if u, err := p.link.Next(p.now); err != nil || (u == nil) != heeds {
			t.Errorf("an agent that heeds (%v) was sent %+v, %v", heeds, u, err)
		}
	}
}

func TestAHostThatHadALeaseJoinsAgainWithNoPause(t *testing.T) {
	p := newPair(t)
	for i := range 8 {
		p.fence()
		if p.run(120 * time.Millisecond); !p.agent.Status().Served {
			t.Fatalf("the host has no lease 120 ms after fence %d", i+1)
		}
	}
}

// A host that never gets as far as a lease pauses ever longer, but not on top of the time that it took to reach a controller.
func TestThePauseBeforeAJoinCountsFromTheJoinBefore(t *testing.T) {
	p := newPair(t)
	joinsWithin := func(d time.Duration) bool {
		old := p.agent.Status().Session
		p.fence()
		for end := p.now.Add(d); p.now.Before(end); p.step() {
			if s := p.agent.Status().Session; s != old && s != 0 {
				return true
			}
		}
		return false
	}
	for range 7 {
		if !joinsWithin(2500 * time.Millisecond) {
			t.Fatal("the host did not join")
		}
	}
	if p.now = p.now.Add(3 * time.Second); !joinsWithin(200 * time.Millisecond) {
		t.Error("the host paused again, 3 s after its last join")
	}
}

func TestADarkHostWaitsForTheLoadsThatItJoinedWithAndNoLaterOnes(t *testing.T) {
	p := newPair(t)
	p.startAgent(true, agent.Saved{})
	first, second := p.tenant("first"), p.tenant("second")
	p.createVMs(first, p.there, 2000)
	p.createVMs(second, p.there, 2000)
	p.run(time.Second)
	p.createVMs(first, p.here, 1)
	p.run(200 * time.Millisecond)
	p.now = p.now.Add(6 * time.Second)
	p.fence()
	if p.run(500 * time.Millisecond); p.agent.Status().Served || p.agent.Status().Session == 0 {
		t.Fatalf("before the load has ended: %+v", p.agent.Status())
	}
	p.createVMs(second, p.here, 1)
	p.run(200 * time.Millisecond)
	p.agent.Prepared(p.linkID, first)
	if p.run(200 * time.Millisecond); !p.agent.Status().Served || p.set.Table(second) != nil {
		t.Errorf("while only the second tenant loads: %+v", p.agent.Status())
	}
}

func TestALostPreparedIsRepeatedThoughNothingGetsTheHostFenced(t *testing.T) {
	p, large := newPairThatPrepares(t)
	p.createVMs(large, p.here, 1)
	p.run(100 * time.Millisecond)
	session := p.agent.Status().Session
	p.agent.Prepared(p.linkID, large)
	p.up = slices.DeleteFunc(p.up, func(m *wire.Up) bool { return m.Prepared != 0 })
	if p.run(1100 * time.Millisecond); p.set.Table(large) == nil || p.agent.Status().Session != session {
		t.Errorf("the host has not loaded the tenant in its session: %+v", p.agent.Status())
	}
}

func TestInACrowdAHostDoesNotGiveUpItsHandshake(t *testing.T) {
	for crowd, stays := range map[uint32]bool{0: false, 1000: true} {
		p := newPair(t)
		p.seat()
		m := p.summon(time.Millisecond, crowd).Message
		p.startAgent(false, agent.Saved{})
		p.agent.Tick(p.now)
		link := p.linkID
		p.agent.Datagram(p.now.Add(700*time.Millisecond), policy.Endpoint{}, m.Forward[0].Data)
		if p.agent.Tick(p.now.Add(800 * time.Millisecond)); (p.linkID == link) != stays {
			t.Errorf("in a crowd of %d the host stays: %v", crowd, !stays)
		}
	}
}

func TestAReplicaLeavesMostSummonsesToManyPeersThatServe(t *testing.T) {
	const rounds = 200
	p := newPair(t)
	p.seatOther()
	summonses := func(peers replica.Peer) (n int) {
		for range rounds {
			for peer := range peers {
				if err := p.Hear(peer, make([]byte, 4)); err != nil {
					t.Fatal(err)
				}
			}
			n += len(p.summon(time.Millisecond, 0).Direct)
		}
		return n
	}
	if n := summonses(19); n != rounds {
		t.Errorf("the host's own replica summoned it in %d rounds of %d", n, rounds)
	}
	p.Hangup()
	if n := summonses(19); n < rounds/10 || n > rounds/3 {
		t.Errorf("one replica of 20 summoned the host in %d rounds of %d", n, rounds)
	}
	if p.now = p.now.Add(time.Second); summonses(3) != rounds {
		t.Error("a replica left summonses to peers that have gone quiet")
	}
}

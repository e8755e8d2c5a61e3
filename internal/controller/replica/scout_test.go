package replica_test

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/replica"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// connectBehindASlowRead plays the agent's next try, on a controller that takes a time to answer its greeting.
func (p *pair) connectBehindASlowRead(read time.Duration) {
	for ; p.linkID == 0; p.agent.Tick(p.now) {
		p.now = p.now.Add(10 * time.Millisecond)
	}
	link := p.linkID
	p.link = p.Replica.Connect(p.here, hostKey, func(time.Time) {})
	p.agent.Connected(p.now, link)
	for end := p.now.Add(read); p.now.Before(end) && p.linkID == link; p.agent.Tick(p.now) {
		p.now = p.now.Add(10 * time.Millisecond)
	}
	if p.linkID == link {
		p.step()
	}
}

// Such a controller summons no one, and no host can be fenced while the witnesses are away.
func TestAWitnessGetsBackToControllersWhoseReadsAreSlow(t *testing.T) {
	for _, read := range []time.Duration{700 * time.Millisecond, 2 * time.Second} {
		p := newPair(t)
		last := p.updates[len(p.updates)-1]
		panel := &wire.Panel{ID: last.To, Seats: []wire.Seat{{Host: p.there}, {Host: p.here}, {Host: p.there + 1}}}
		p.agent.Receive(p.now, p.linkID, &wire.Down{Update: &wire.Update{Seq: last.Seq + 1, From: last.To, To: last.To, Panel: panel}})
		p.agent.Disconnected(p.now, p.linkID, replica.ErrStartOver)
		for began, seen := p.now, len(p.updates); len(p.updates) == seen; p.connectBehindASlowRead(read) {
			if p.now.Sub(began) > 20*time.Second {
				t.Fatalf("with reads of %v the witness is still away after 20 s", read)
			}
		}
	}
}

// The outage that swallows the connection also ends the summonses, so only the witness itself can try again.
func TestAWitnessScoutsAgainIfItCannotFollowASummons(t *testing.T) {
	p := newPair(t)
	p.seat()
	m := p.summon(time.Millisecond, 0).Message
	p.agent.Disconnected(p.now, p.linkID, replica.ErrStartOver)
	p.agent.Datagram(p.now.Add(-time.Second), policy.Endpoint{}, m.Forward[0].Data)
	p.agent.Tick(p.now)
	summoned := p.linkID
	if p.agent.Tick(p.now.Add(700 * time.Millisecond)); summoned == 0 || p.linkID == summoned {
		t.Errorf("the witness still waits for connection %d", summoned)
	}
}

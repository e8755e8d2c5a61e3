package replica_test

import (
	"testing"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

// runAhead makes the link's next updates, each for one change, by acknowledging them in the agent's place.
// A link otherwise has one in flight, so no network could reorder them.
func (p *pair) runAhead(tenant id.Tenant, count int) (updates []*wire.Down) {
	for port := range count {
		p.allowOnly(tenant, uint16(100+port))
		p.now = p.now.Add(50 * time.Millisecond)
		u, err := p.link.Next(p.now)
		if u == nil || err != nil {
			p.t.Fatalf("no update: %v", err)
		}
		m := new(wire.Down)
		if err := cbor.Unmarshal(encoded(p.t, wire.Down{Update: u}), m); err != nil {
			p.t.Fatal(err)
		}
		if err := p.link.Receive(p.now, &wire.Up{Ack: u.Seq}); err != nil {
			p.t.Fatal(err)
		}
		updates = append(updates, m)
	}
	return updates
}

func TestUpdatesOutOfOrderNeverReachTheFilter(t *testing.T) {
	for name, c := range map[string]struct {
		order    []int
		renumber bool // each gets the Seq that the agent expects, so only its versions give it away
		applied  int
		goesOn   bool
	}{
		"in order":             {order: []int{0, 1, 2}, applied: 3, goesOn: true},
		"late copies":          {order: []int{0, 1, 0, 2, 1}, applied: 3, goesOn: true},
		"reversed":             {order: []int{2, 1, 0}},
		"one overtakes":        {order: []int{0, 2, 1}, applied: 1},
		"a gap in versions":    {order: []int{0, 2, 1}, renumber: true, applied: 1},
		"versions that repeat": {order: []int{0, 1, 0}, renumber: true, applied: 2},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t)
			tenant := p.tenant("acme")
			p.createVMs(tenant, p.here, 1)
			for p.run(time.Second); len(p.up) > 0; {
				p.step()
			}
			link, want := p.linkID, p.set.Head
			updates := p.runAhead(tenant, 3)
			if c.applied > 0 {
				want = updates[c.applied-1].Update.To
			}
			for n, i := range c.order {
				u := *updates[i].Update
				if c.renumber {
					u.Seq = updates[n].Update.Seq
				}
				p.agent.Receive(p.now, link, &wire.Down{Update: &u})
			}
			if p.set.Head != want || (p.linkID == link) != c.goesOn {
				t.Errorf("the head is %d, want %d; the link goes on: %v", p.set.Head, want, p.linkID == link)
			}
			p.holdsExactly(tenant)
		})
	}
}

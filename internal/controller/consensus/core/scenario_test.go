package core_test

import (
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
	"github.com/palisade-cloud/palisade/internal/controller/consensus/memory"
)

// scenario starts from three sure voters, of which a leads.
type scenario func(w *world, a, b, c *node)

func (s scenario) play(seed uint64) any {
	return broken(func() {
		w := newWorld(seed, 3)
		nodes := w.settle(w.nodes...)
		w.write(nodes[0], 3)
		nodes = w.settle(nodes...)
		w.run(200 * time.Millisecond)
		s(w, nodes[0], nodes[1], nodes[2])
	})
}

func require(condition bool, promise string) {
	if !condition {
		panic(promise)
	}
}

// diskScenarios each lose acknowledged commands under plain Raft.
var diskScenarios = map[string]scenario{
	"old disk, leader down, third lagging": func(w *world, a, b, c *node) {
		loseQuorumsCopy(w, a, b, c, b.disk.Data.Copy())
	},
	"empty disk, leader down, third lagging": func(w *world, a, b, c *node) {
		loseQuorumsCopy(w, a, b, c, memory.Data{})
	},
	"old disk meets a paused and deposed leader": func(w *world, a, b, c *node) {
		old := b.disk.Data.Copy()
		a.paused = true
		w.isolate(a)
		w.write(c, 50)
		w.isolate(c)
		w.setBack(b, old)
		w.run(core.Silence + quantum)

		w.join(a, b)
		a.paused = false
		require(a.leads(), "the scenario needs a to believe that it leads")
		w.propose(a)
		answered := w.read(a)
		w.run(5 * time.Second)
		require(!*answered, "the deposed leader answered a read")
		clear(w.cut)
		w.verify(a, b, c)
	},
}

func loseQuorumsCopy(w *world, a, b, c *node, data memory.Data) {
	w.isolate(c)
	w.write(a, 20)
	a.Replica = nil
	w.setBack(b, data)
	clear(w.cut)
	for range 10 {
		w.propose(b)
		w.propose(c)
		w.run(time.Second)
	}
	w.restart(a)
	w.verify(a, b, c)
}

var serviceScenarios = map[string]scenario{
	"a wiped follower is refilled by the same leader": func(w *world, a, b, _ *node) {
		w.write(a, 40)
		term := a.Status().Term
		w.setBack(b, memory.Data{})
		w.verify(b)
		require(a.leads() && a.Status().Term == term, "the leader changed")
	},
	"a repaired voter makes a majority": func(w *world, a, b, c *node) {
		w.setBack(b, memory.Data{})
		w.settle(a, b, c)
		a.Replica = nil
		w.verify(b, c)
	},
	"all return from a power cut": func(w *world, a, b, c *node) {
		w.propose(a)
		w.restart(a)
		w.restart(b)
		w.setBack(c, memory.Data{})
		w.verify(a, b, c)
	},
	"two restarted voters need the override without the third": func(w *world, a, b, c *node) {
		c.Replica = nil
		w.restart(a)
		w.restart(b)
		answered := w.read(a)
		w.run(10 * time.Second)
		require(!*answered, "two unsure voters answered a read")
		a.gone, b.gone = []core.NodeID{c.id}, []core.NodeID{c.id}
		w.restart(a)
		w.restart(b)
		w.verify(a, b)
		w.await("it is removed", func() bool { return len(b.Status().Members) == 2 })
	},
	"stalls of 200 ms cost no election": func(w *world, a, b, c *node) {
		term := a.Status().Term
		for _, stalled := range [][]*node{{a}, {b}, {b, c}, {a, b, c}} {
			for _, n := range stalled {
				n.paused = true
			}
			w.run(200 * time.Millisecond)
			a.paused, b.paused, c.paused = false, false, false
			w.run(time.Second)
		}
		require(a.leads() && a.Status().Term == term, "the leader changed")
	},
	"a slow disk stops no heartbeat": func(w *world, a, b, c *node) {
		a.stuck, b.stuck, c.stuck = true, true, true
		w.propose(a)
		w.run(1500 * time.Millisecond)
		require(a.leads() && b.Status().Leader == a.id, "the leader changed")
	},
	"a leader with a hung disk hands over": func(w *world, a, b, c *node) {
		a.stuck = true
		w.verify(b, c)
	},
	"a pulse tells whether the disks of an idle cluster write": func(w *world, a, b, c *node) {
		beats := func(n *node) bool {
			beats, _ := n.Pulse(w.clock(n))
			return beats
		}
		b.stuck = true
		w.run(2 * time.Second)
		w.await("a pulse", func() bool { return beats(c) })
		w.run(2 * time.Second)
		require(!beats(b) && b.Status().Writing > time.Second && c.Status().Writing == 0, "the hung disk does not show")
		c.stuck = true
		w.run(2 * time.Second)
		commit := a.Status().Commit
		for range 30 {
			require(!beats(a), "nothing can commit, and there is a pulse")
			w.run(100 * time.Millisecond)
		}
		b.stuck, c.stuck = false, false
		w.await("a pulse again", func() bool { return beats(a) })
		w.run(500 * time.Millisecond)
		require(a.Status().Commit-commit < 10, "pulses piled up in the log")
	},
	"a voter that returns from isolation deposes nobody": func(w *world, a, b, c *node) {
		term := a.Status().Term
		w.isolate(c)
		w.run(5 * time.Second)
		clear(w.cut)
		w.verify(a, b, c)
		require(a.Status().Term == term, "the term changed")
	},
	"an isolated leader steps down": func(w *world, a, _, _ *node) {
		w.isolate(a)
		w.run(time.Second)
		require(!a.leads(), "it still leads")
	},
	"a handover needs no timeout": func(w *world, a, b, c *node) {
		c.HandTo(b.id)
		w.run(200 * time.Millisecond)
		require(b.leads() && !a.leads(), "b does not lead")
	},
	"a change that would lose the quorum is declined": func(w *world, a, b, c *node) {
		c.Replica = nil
		w.run(time.Second)
		smaller, _ := a.Status().Without(b.id)
		a.Change(smaller)
		w.run(time.Second)
		require(a.Status().Version == 0, "a live voter was removed beside a dead one")
	},
	"a change that would need a voter whose disk hangs is declined": func(w *world, a, b, c *node) {
		c.stuck = true
		smaller, _ := a.Status().Without(b.id)
		a.Change(smaller)
		w.run(time.Second)
		require(a.Status().Version == 0, "a sound voter was removed beside one that cannot write")
	},
	"a voter that does not run is not promoted": func(w *world, a, _, _ *node) {
		absent := w.add(a.members)
		absent.Replica = nil
		for _, voter := range []bool{false, true} {
			next, _ := a.Status().With(core.Member{ID: absent.id, Voter: voter})
			a.Change(next)
			w.run(time.Second)
		}
		require(a.Status().Version == 1, "it should have been added, but not promoted")
	},
}

// Four of five disks go back, one after another and each repaired before the next. A deposed leader hears from
// each voter while it has forgotten the newer term, and so from every voter.
func TestOldAnswersDoNotAddUpToEveryVoter(t *testing.T) {
	promise := broken(func() {
		w := newWorld(0, 5)
		nodes := w.settle(w.nodes...)
		w.run(time.Second)
		deposed, rest := nodes[0], nodes[1:]
		old := map[*node]memory.Data{}
		for _, n := range rest {
			old[n] = n.disk.Data.Copy()
		}
		w.propose(deposed)
		deposed.Sync(w.clock(deposed))
		appends := deposed.Outbox()
		deposed.paused = true
		w.isolate(deposed)
		w.write(rest[0], 3)

		var answers []memory.Packet
		for _, n := range rest {
			w.setBack(n, old[n])
			n.paused = true
			w.run(2 * core.Silence)
			for _, p := range appends {
				if p.To == n.id {
					n.Receive(w.clock(n), p)
				}
			}
			n.Sync(w.clock(n))
			answers = append(answers, n.Outbox()...)
			n.paused = false
			w.settle(rest...)
		}
		require(len(answers) >= len(rest), "the scenario needs an answer from each")
		for _, p := range answers {
			deposed.Receive(w.clock(deposed), p)
		}
		deposed.paused = false
		clear(w.cut)
		w.verify(nodes...)
	})
	if promise != nil {
		t.Fatal(promise)
	}
}

func TestScenarios(t *testing.T) {
	for _, scenarios := range []map[string]scenario{diskScenarios, serviceScenarios} {
		for name, s := range scenarios {
			t.Run(name, func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(10) {
					if promise := s.play(seed); promise != nil {
						t.Fatalf("seed %d: %v", seed, promise)
					}
				}
			})
		}
	}
}

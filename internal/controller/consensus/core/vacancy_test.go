package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

const ms = time.Millisecond

// failOver ends a leader, and so many others, in the middle of its writes. It returns how long the rest took to elect one, and in how many terms.
func failOver(seed uint64, voters, others int, end func(w *world, lost, rest []*node)) (took time.Duration, terms uint64) {
	w := newWorld(seed, voters)
	w.timely, w.ordered = true, true
	nodes := w.settle(w.nodes...)
	w.restart(nodes[voters-1])
	nodes = w.settle(nodes...)
	for range 1 + w.rand.IntN(10) {
		w.cut[[2]core.NodeID{nodes[0].id, nodes[1+w.rand.IntN(voters-1)].id}] = w.rand.IntN(3) == 0
		w.propose(nodes[0])
		w.step()
	}
	clear(w.cut)
	began, term, rest := w.now, nodes[0].Status().Term, nodes[1+others:]
	end(w, nodes[:1+others], rest)
	w.await("a leader", func() bool { return slices.ContainsFunc(rest, (*node).leads) })
	took = w.now - began
	w.verify(rest...)
	return took, rest[0].Status().Term - term
}

func TestOneQuickElectionFollowsTheLossOfALeader(t *testing.T) {
	for name, loss := range map[string]struct {
		within time.Duration
		end    func(w *world, lost, rest []*node)
	}{
		"killed": {100 * ms, func(w *world, lost, rest []*node) {
			for _, n := range lost {
				n.Replica = nil
			}
			w.step()
			for _, i := range w.rand.Perm(len(rest)) {
				w.run(time.Duration(w.rand.IntN(2)) * quantum)
				rest[i].Down(w.clock(rest[i]), lost[0].id)
			}
		}},
		"without power": {400 * ms, func(_ *world, lost, _ []*node) {
			for _, n := range lost {
				n.Replica = nil
			}
		}},
	} {
		for _, voters := range []int{3, 5} {
			var times []time.Duration
			for seed := range uint64(100) {
				took, terms := failOver(seed, voters, voters/2-1, loss.end)
				if took > loss.within || terms != 1 {
					t.Errorf("%s, %d voters, seed %d: %v and %d terms", name, voters, seed, took, terms)
				}
				times = append(times, took)
			}
			slices.Sort(times)
			t.Logf("%s, %d voters: median %v, longest %v", name, voters, times[len(times)/2], times[len(times)-1])
		}
	}
}

func TestVacancies(t *testing.T) {
	for name, s := range map[string]scenario{
		"a false report deposes nobody": func(w *world, a, b, c *node) {
			term := a.Status().Term
			b.Down(w.clock(b), a.id)
			w.run(time.Second)
			w.verify(a, b, c)
			require(a.leads() && a.Status().Term == term, "the leader changed")
		},
		"a leader that has stalled may stall for longer": func(w *world, a, _, _ *node) {
			term := a.Status().Term
			for _, stall := range []time.Duration{200 * ms, 400 * ms, 400 * ms} {
				a.paused = true
				w.run(stall)
				a.paused = false
				w.run(3 * time.Second)
			}
			require(a.Status().Term == term, "the leader changed")
		},
		"a leader that hears nobody says when it steps down": func(w *world, a, b, c *node) {
			w.timely, w.ordered = true, true
			w.cut[[2]core.NodeID{b.id, a.id}], w.cut[[2]core.NodeID{c.id, a.id}] = true, true
			w.await("it steps down", func() bool { return !a.leads() || b.leads() || c.leads() })
			w.run(100 * ms)
			require(b.leads() || c.leads(), "the others are waiting for a timeout")
		},
		"the best rival cannot block an election that it cannot win": func(w *world, a, b, c *node) {
			w.isolate(a)
			w.cut[[2]core.NodeID{max(b.id, c.id), min(b.id, c.id)}] = true
			w.run(2 * time.Second)
			worse := w.nodes[max(b.id, c.id)-1]
			w.join(a, worse)
			w.verify(a, worse)
		},
		"the lead passes over a voter that is leaving too": func(w *world, a, b, c *node) {
			require(c.Leave(), "a follower has something to hand over")
			w.run(100 * ms)
			began := w.now
			w.await("it has left", a.Leave)
			require(b.leads() && w.now-began < 200*ms, fmt.Sprint("b does not lead after ", w.now-began))
		},
	} {
		for seed := range uint64(10) {
			if promise := s.play(seed); promise != nil {
				t.Errorf("%s, seed %d: %v", name, seed, promise)
			}
		}
	}
}

package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// busy keeps a node proposing and reading for a time, and returns the longest that a command or a read took there.
func (w *world) busy(n *node, length time.Duration) (longest time.Duration) {
	for end := w.now + length; w.now < end; {
		began, first, read, leader := w.now, w.proposed+1, w.read(n), n.Status().Leader
		w.propose(n)
		w.await("a command is applied", func() bool {
			if now := n.Status().Leader; now != leader { // as the daemon does
				leader = now
				w.propose(n)
			}
			return *read && slices.ContainsFunc(w.history[:n.machine.applied], func(c uint64) bool { return c >= first })
		})
		longest = max(longest, w.now-began)
	}
	return longest
}

// quick is more than a commit takes on the simulated disks and links, and less than any slowness below.
const quick = 99 * time.Millisecond

func eachSlowness(t *testing.T, play func(w *world, nodes []*node, slow func(*node))) {
	t.Helper()
	for _, voters := range []int{3, 5} {
		for delay := 100 * time.Millisecond; delay <= 500*time.Millisecond; delay += 50 * time.Millisecond {
			for what, slow := range map[string]func(*node){
				"link":    func(n *node) { n.slowLink = delay },
				"disk":    func(n *node) { n.slowDisk = delay },
				"process": func(n *node) { n.stutter = delay },
			} {
				w := newWorld(uint64(delay), voters)
				w.ordered, w.timely = true, true
				if promise := broken(func() {
					nodes := w.settle(w.nodes...)
					w.busy(nodes[1], time.Second)
					play(w, nodes, slow)
				}); promise != nil {
					t.Errorf("%d voters, a %s slower by %v: %v", voters, what, delay, promise)
				}
			}
		}
	}
}

func TestASlowLeaderHandsOver(t *testing.T) {
	eachSlowness(t, func(w *world, nodes []*node, slow func(*node)) {
		began := w.now
		slow(nodes[0])
		for w.busy(nodes[1], 300*time.Millisecond) > quick {
			require(w.now-began < 3*time.Second, "commits are still slow")
		}
		longest := w.busy(nodes[1], 3*time.Second)
		require(longest <= quick && !nodes[0].leads(), fmt.Sprint("afterwards one took ", longest))
	})
}

func TestASlowFollowerSlowsNobodyElse(t *testing.T) {
	eachSlowness(t, func(w *world, nodes []*node, slow func(*node)) {
		slow(nodes[2])
		longest := w.busy(nodes[1], 3*time.Second)
		require(longest <= quick && nodes[0].leads(), fmt.Sprint("one took ", longest))
	})
}

func TestALeaderStaysIfNoneWouldBeQuicker(t *testing.T) {
	w := newWorld(1, 3)
	nodes := w.settle(w.nodes...)
	_, term := nodes[0].Leader()
	for _, n := range nodes {
		n.slowLink, n.slowDisk = 20*time.Millisecond, 100*time.Millisecond
	}
	w.busy(nodes[1], 20*time.Second)
	if !nodes[0].leads() || nodes[0].Status().Term != term {
		t.Errorf("the office moved, from term %d to %+v", term, nodes[0].Status())
	}
}

func TestALeaderStaysAfterOnePause(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, 3)
		nodes := w.settle(w.nodes...)
		_, term := nodes[0].Leader()
		w.busy(nodes[1], time.Duration(seed)*50*time.Millisecond)
		nodes[0].paused = true
		w.run(200 * time.Millisecond)
		nodes[0].paused = false
		w.busy(nodes[1], 3*time.Second)
		if nodes[0].Status().Term != term {
			t.Errorf("seed %d: the term went from %d to %+v", seed, term, nodes[0].Status())
		}
	}
}

// A write that counted from the last tick could make a quick disk seem slow enough to cost its voter the lead.
func TestAWriteIsNotTimedFromBeforeItsProposal(t *testing.T) {
	for idle := time.Second; idle < time.Second+core.TickInterval; idle += quantum {
		w := newWorld(1, 1)
		n := w.settle(w.nodes...)[0]
		w.run(idle)
		n.stuck = true
		proposed := w.clock(n)
		w.propose(n)
		w.run(core.TickInterval + quantum)
		if got, most := n.Status().Writing, w.clock(n).Sub(proposed); got == 0 || got > most {
			t.Errorf("%v after its proposal, a write has taken %v", most, got)
		}
	}
}

func TestOnlyASlowVoterIsOutpaced(t *testing.T) {
	w := newWorld(1, 3)
	w.ordered, w.timely = true, true
	nodes := w.settle(w.nodes...)
	nodes[2].slowLink = 300 * time.Millisecond
	w.busy(nodes[1], 2*time.Second)
	for i, n := range nodes {
		if got := n.Status().Outpaced; got != (i == 2) {
			t.Errorf("voter %d: outpaced is %v", i, got)
		}
	}
}

func TestAReplicaWithNoVoteIsOutpacedOnlyWhileItIsSlow(t *testing.T) {
	w := newWorld(1, 3)
	w.ordered, w.timely = true, true
	leader := w.settle(w.nodes...)[0]
	joiner := w.add(leader.members)
	next, _ := leader.Status().With(core.Member{ID: joiner.id})
	leader.Change(next)
	for _, delay := range []time.Duration{0, 300 * time.Millisecond, 0} {
		joiner.slowLink = delay
		w.busy(leader, 3*time.Second)
		for _, n := range w.nodes {
			if got := n.Status().Outpaced; got != (n == joiner && delay > 0) {
				t.Errorf("with a delay of %v, replica %d: outpaced is %v", delay, n.id, got)
			}
		}
	}
}

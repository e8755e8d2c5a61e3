package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

// results are a machine's. Every machine that has gone wrong at one command has the same, as a bug would have it.
type results struct {
	own       []core.Check
	shown     int
	wrongFrom int // zero while it is sound
}

func (m *machine) noteResult() {
	check := core.Check{At: uint64(m.applied), Sum: 1}
	if m.wrongAt(m.applied) {
		check.Sum += uint64(m.wrongFrom)
	}
	m.own = append(m.own, check)
}

func (m *machine) wrongAt(at int) bool { return m.wrongFrom != 0 && at >= m.wrongFrom }

// alter makes its next result wrong, and so the hash of all later ones.
func (m *machine) alter() { m.wrongFrom = m.applied + 1 }

func (m *machine) Checks() ([]core.Check, error) { return m.own, nil }

func (m *machine) Release(at uint64) {
	m.shown = max(m.shown, int(at))
	if m.wrongAt(m.shown) {
		m.world.seen[falseResult]++
	}
}

const falseResult = "false result shown"

func (m *machine) visible() int {
	if m.world.checked {
		return m.shown
	}
	return m.applied
}

func (n *node) halted() bool { return n.Replica != nil && n.Halted() != nil }

func (w *world) wantNoFalseResult() {
	if w.seen[falseResult] > 0 {
		panic("a false result was shown")
	}
}

// settled starts a checked world, and returns its voters with the leader first.
func settled(seed uint64, voters int) (*world, []*node) {
	w := startWorld(seed, voters, true)
	nodes := w.settle(w.nodes...)
	w.verify(nodes...)
	w.run(time.Second)
	return w, nodes
}

func holds(t *testing.T, name string, play func()) {
	t.Helper()
	if promise := broken(play); promise != nil {
		t.Errorf("%s: %v", name, promise)
	}
}

// Each voter in turn is altered, and each is killed at each step of the command that meets the fault.
func TestNoFalseResultIsShownWhoeverIsAlteredOrKilled(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{2, 3, 5} {
		for altered := range min(voters, 2) {
			for killed := range min(voters, 3) {
				for steps := range 16 {
					seed := uint64(100*altered + 16*killed + steps)
					holds(t, fmt.Sprintf("%d voters, seed %d", voters, seed), func() {
						w, nodes := settled(seed, voters)
						nodes[altered].machine.alter()
						w.propose(nodes[0])
						w.run(time.Duration(steps) * quantum)
						w.restart(nodes[killed])
						w.run(4 * time.Second)
						if slices.ContainsFunc(nodes, func(n *node) bool { return n != nodes[altered] && n.halted() }) {
							panic("a sound voter has halted")
						}
						if voters == 5 || voters == 3 && killed == altered { // A restarted voter counts only once a majority has brought it up to date.
							w.verify(slices.Delete(slices.Clone(nodes), altered, altered+1)...)
							w.await("the altered one halts", func() bool { return killed == altered || nodes[altered].halted() })
						}
						w.restart(nodes[altered])
						w.verify(nodes...)
						w.wantNoFalseResult()
					})
				}
			}
		}
	}
}

// Nobody can tell a lone voter that it is wrong. But whatever it has shown, a later run repeats it or halts.
func TestALoneVoterIsHeldToAllThatItHasShown(t *testing.T) {
	t.Parallel()
	outcomes := map[bool]int{}
	for steps := range 24 {
		w, nodes := settled(uint64(steps), 1)
		nodes[0].machine.alter()
		w.propose(nodes[0])
		w.run(time.Duration(steps/2) * quantum)
		shown := w.seen[falseResult] > 0
		w.restart(nodes[0])
		w.run(time.Second)
		outcomes[shown]++
		if shown && (!nodes[0].halted() || nodes[0].machine.shown == len(w.history)) {
			t.Errorf("seed %d: a restart has given a shown result another meaning", steps)
		}
	}
	if len(outcomes) != 2 {
		t.Errorf("the kills missed a step: %v", outcomes)
	}
}

func TestTwoVotersThatDifferShowNothingUntilAThirdDecides(t *testing.T) {
	t.Parallel()
	for altered := range 2 {
		holds(t, fmt.Sprint("seed ", altered), func() {
			w, nodes := settled(uint64(altered), 3)
			nodes[2].Replica = nil
			nodes[altered].machine.alter()
			before := len(w.history)
			w.propose(nodes[0])
			w.run(2 * time.Second)
			for i, n := range nodes[:2] {
				if n.halted() || n.machine.shown != before || !slices.Equal(n.Status().Differing, []core.NodeID{nodes[1-i].id}) {
					panic(fmt.Sprintf("voter %d shows %d commands of %d, with %+v", n.id, n.machine.shown, before, n.Status()))
				}
			}
			w.restart(nodes[2])
			w.await("the altered one halts", nodes[altered].halted)
			if nodes[1-altered].halted() || nodes[2].halted() {
				panic("a sound voter has halted")
			}
			w.restart(nodes[altered])
			w.verify(nodes...)
			w.wantNoFalseResult()
		})
	}
}

func TestAFaultThatARollingRestartSpreadsOutvotesNoLeader(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{3, 5} {
		holds(t, fmt.Sprint(voters, " voters"), func() {
			w, nodes := settled(1, voters)
			w.write(nodes[0], 20)
			restarted := nodes[voters/2:]
			for _, n := range restarted {
				w.restart(n)
				w.settle(nodes...)
			}
			w.run(time.Second)
			for _, n := range restarted {
				n.machine.alter()
			}
			w.propose(nodes[0])
			w.await("they all halt", func() bool { return !slices.ContainsFunc(restarted, func(n *node) bool { return !n.halted() }) })
			w.wantNoFalseResult()
		})
	}
}

// They would agree with each other, so no vote may count before the log's last check has been compared.
func TestVotersThatAllReplayWronglyShowNothing(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{1, 2, 3, 5} {
		holds(t, fmt.Sprint(voters, " voters"), func() {
			w, nodes := settled(1, voters)
			for _, n := range nodes {
				w.restartAltered(n, len(w.history))
			}
			w.run(5 * time.Second)
			if !slices.ContainsFunc(nodes, (*node).halted) {
				panic("none has halted")
			}
			w.wantNoFalseResult()
		})
	}
}

func TestResultsWaitForNoFrozenVoter(t *testing.T) {
	t.Parallel()
	for _, voters := range []int{3, 5} {
		holds(t, fmt.Sprint(voters, " voters"), func() {
			w, nodes := settled(1, voters)
			for _, n := range nodes[voters/2+1:] {
				n.paused = true
			}
			w.verify(nodes[:voters/2+1]...)
		})
	}
}

// crossings returns how many pass between a leader's proposal and the moment when each member shows its result. The leader is first.
func crossings(voters int, checked bool) (counts []int) {
	const crossing = 10 * quantum
	w := startWorld(1, voters, checked)
	w.ordered = true
	nodes := w.settle(w.nodes...)
	w.verify(nodes...)
	w.run(time.Second)
	w.timely, w.drops = true, func(m core.Message) bool { return m.AskClaim }
	for _, n := range nodes {
		n.slowLink = crossing / 2
	}
	began, want := w.now, len(w.history)+1
	w.propose(nodes[0])
	counts = make([]int, voters)
	w.await("all show it", func() bool {
		for i, n := range nodes {
			if counts[i] == 0 && n.machine.visible() == want {
				counts[i] = int((w.now - began) / crossing)
			}
		}
		return !slices.Contains(counts, 0)
	})
	return counts
}

// A leader's hosts answer it directly, and so its result is on time one crossing after a follower's.
func TestTheCrossingsThatAgreementTakes(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		voters  int
		checked bool
		want    []int
	}{
		{3, false, []int{2, 3, 3}}, {3, true, []int{4, 3, 3}},
		{5, false, []int{2, 3, 3, 3, 3}}, {5, true, []int{4, 4, 4, 4, 4}},
	} {
		if got := crossings(test.voters, test.checked); !slices.Equal(got, test.want) {
			t.Errorf("%+v: got %v", test, got)
		}
	}
}

func TestResultsCountAsVotersComeAndGo(t *testing.T) {
	t.Parallel()
	holds(t, "one to five and back", func() {
		w, nodes := settled(1, 1)
		leader := nodes[0]
		change := func(next core.Membership, err error) {
			if err != nil {
				panic(err)
			}
			w.await("the list changes", func() bool {
				leader.Change(next)
				w.propose(leader)
				return leader.Status().Version == next.Version
			})
		}
		for id := core.NodeID(2); id <= 5; id++ {
			next, err := leader.Status().With(core.Member{ID: id})
			nodes = append(nodes, w.add(next.Members))
			change(next, err)
			w.verify(nodes...)
			change(leader.Status().With(core.Member{ID: id, Voter: true}))
			w.verify(nodes...)
		}
		for ; len(nodes) > 1; nodes = nodes[:len(nodes)-1] {
			change(leader.Status().Without(nodes[len(nodes)-1].id))
			w.verify(nodes[:len(nodes)-1]...)
		}
	})
}

// One member at a time is altered, amid every other kind of fault. The operator restarts whichever halts.
func TestRandomFaultsShowNoFalseResult(t *testing.T) {
	t.Parallel()
	halts := 0
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		s := newStormOf(seed, true)
		var astray *machine
		s.beforeFault = func(last bool) {
			for _, n := range s.nodes {
				if n.halted() {
					halts++
				}
				if n.halted() || n.machine == astray && (last || s.rand.IntN(8) == 0) {
					s.restart(n)
				}
			}
			if n := s.any(); !last && !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.machine == astray }) {
				astray = n.machine
				astray.alter()
			}
		}
		if promise := s.play(200); promise != nil || s.seen[falseResult] > 0 {
			t.Errorf("seed %d: at %v: %v, with %v", seed, s.now, promise, s.seen)
		}
	}
	if halts == 0 {
		t.Error("no replica halted")
	}
}

// Each batch that waits keeps a copy of the state. So a leader whose results nobody repeats must stop logging commands, and lose none.
func TestALeaderWhoseResultsWaitStopsLoggingCommands(t *testing.T) {
	t.Parallel()
	const most, proposed = 1024, 1200
	holds(t, "claims are lost", func() {
		w, nodes := settled(1, 3)
		w.ordered, w.timely, w.drops = true, true, func(m core.Message) bool { return m.Claim != nil }
		before := len(w.history)
		for range proposed {
			w.propose(nodes[0])
			w.run(12 * quantum)
		}
		if logged := len(w.history) - before; logged != most || nodes[0].machine.shown != before {
			panic(fmt.Sprintf("it has logged %d commands, and shown %d", logged, nodes[0].machine.shown-before))
		}
		w.drops = nil
		w.await("all are shown", func() bool {
			return !slices.ContainsFunc(nodes, func(n *node) bool { return n.machine.shown != before+proposed })
		})
	})
}

package core_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

func TestSlowVotersElectALeader(t *testing.T) {
	const ms = time.Millisecond
	for _, slow := range []struct{ link, disk time.Duration }{{200 * ms, 0}, {400 * ms, 0}, {0, 500 * ms}, {200 * ms, 500 * ms}} {
		for _, restarted := range []int{1, 3} {
			t.Run(fmt.Sprintf("%v one way, %v a sync, %d restarted", slow.link, slow.disk, restarted), func(t *testing.T) {
				for seed := range uint64(10) {
					if promise := broken(func() {
						w := newWorld(seed, 3)
						nodes := w.settle(w.nodes...)
						for _, n := range nodes {
							n.slowLink, n.slowDisk = slow.link/2, slow.disk // both ends add theirs
						}
						for _, n := range nodes[:restarted] {
							w.restart(n)
						}
						w.settle(nodes...)
						terms := len(w.leaders)
						w.verify(nodes...)
						w.run(10 * time.Second)
						require(len(w.leaders) <= terms+1, "leaders come and go") // a disk that has yet to write seems quick, and may be handed the lead
					}); promise != nil {
						t.Errorf("seed %d: %v", seed, promise)
					}
				}
			})
		}
	}
}

// The votes come late. Before the recount, the only other voter restarts, or meets a leader.
func TestALateVoteCountsOnlyWhileItStands(t *testing.T) {
	for name, between := range map[string]func(w *world, voter, third *node){
		"stands": func(*world, *node, *node) {},
		"restarted": func(w *world, voter, _ *node) {
			w.restart(voter)
			w.run(2 * core.Silence)
		},
		"has a leader": func(w *world, voter, third *node) {
			third.paused = false
			w.join(voter, third)
			w.run(3 * time.Second)
		},
	} {
		promise := scenario(func(w *world, third, a, b *node) {
			third.paused = true
			w.isolate(third)
			a.slowDisk, b.slowDisk = time.Second, time.Second
			var at int
			w.await("a recount", func() bool {
				at = slices.IndexFunc(w.flights, func(f flight) bool { return f.Recount != nil })
				return at >= 0
			})
			question := w.flights[at].Packet
			w.flights = slices.Delete(w.flights, at, at+1)
			candidate, voter := w.nodes[question.From-1], w.nodes[question.To-1]
			candidate.paused, voter.slowDisk = true, 0
			w.isolate(candidate)
			between(w, voter, third)
			voter.Receive(w.clock(voter), question)
			for _, answer := range voter.Outbox() {
				if answer.To == candidate.id && answer.Recount != nil {
					candidate.Receive(w.clock(candidate), answer)
				}
			}
			require(candidate.leads() == (name == "stands"), "the recount is wrong")
		}).play(0)
		if promise != nil {
			t.Errorf("%s: %v", name, promise)
		}
	}
}

func TestRandomFaultsAmongSlowVoters(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds/8; seed++ {
		s := newStorm(seed)
		for _, n := range s.nodes {
			n.slowLink, n.slowDisk = time.Duration(s.rand.IntN(200))*time.Millisecond, time.Duration(s.rand.IntN(2)*500)*time.Millisecond
		}
		if promise := s.play(2000); promise != nil {
			t.Errorf("-seed %d -seeds 8: at %v: %v", seed, s.now, promise)
		}
	}
}

// Nothing is written without a leader, so a disk that was slow still seems so. That must not space out the pre-votes.
func TestAnElectionFollowsTheEndOfACutAtOnce(t *testing.T) {
	for seed := range uint64(10) {
		promise := scenario(func(w *world, a, _, _ *node) {
			for _, n := range w.nodes {
				n.slowDisk = 1500 * time.Millisecond
			}
			w.write(a, 3)
			w.drops = func(m core.Message) bool { return m.Probe == nil }
			w.run(20 * time.Second)
			for _, n := range w.nodes {
				n.slowDisk = 0
			}
			w.drops = nil
			healed := w.now
			w.await("a leader", func() bool { return slices.ContainsFunc(w.nodes, (*node).leads) })
			require(w.now-healed < 1500*time.Millisecond, fmt.Sprint("the election took ", w.now-healed))
		}).play(seed)
		if promise != nil {
			t.Errorf("seed %d: %v", seed, promise)
		}
	}
}

// Only the voter that returns last has the newest log, so only it can win. The others' disks still seem slow to it.
func TestARestartedVoterDoesNotWaitForDisksThatWereSlow(t *testing.T) {
	for seed := range uint64(10) {
		promise := scenario(func(w *world, newest, slow, behind *node) {
			behind.paused, slow.slowDisk = true, 1500*time.Millisecond
			w.write(newest, 3)
			w.isolate(newest)
			w.propose(newest)
			w.run(100 * time.Millisecond)
			newest.Replica, behind.Replica = nil, nil
			w.run(5 * time.Second)
			slow.slowDisk = 0
			clear(w.cut)
			w.restart(behind)
			w.restart(newest)
			restarted := w.now
			w.await("a leader", newest.leads)
			require(w.now-restarted < core.Silence+time.Second, fmt.Sprint("the election took ", w.now-restarted))
		}).play(seed)
		if promise != nil {
			t.Errorf("seed %d: %v", seed, promise)
		}
	}
}

// Both voters campaign at once, while their disks are slow, so that neither can win that term. Nothing is written afterwards.
func TestAnElectionFollowsASplitVoteOnceItsWritesAreDone(t *testing.T) {
	const slow, longestTimeout = 3 * time.Second, 500 * time.Millisecond
	for seed := range uint64(20) {
		promise := scenario(func(w *world, third, a, b *node) {
			a.slowDisk, b.slowDisk = slow, slow
			w.write(third, 3)
			third.paused = true
			w.isolate(third)
			_, term := a.Leader()
			w.drops = func(m core.Message) bool { return m.Raft.GetType() == pb.MsgVote }
			w.await("a new term", func() bool { return a.Status().Term > term || b.Status().Term > term })
			w.await("both to have met it", func() bool { return a.Status().Term > term && b.Status().Term > term })
			w.drops, a.slowDisk, b.slowDisk = nil, 0, 0
			w.await("their writes", func() bool { return !a.Dirty() && !b.Dirty() })
			written := w.now
			w.await("a leader", func() bool { return a.leads() || b.leads() })
			require(w.now-written < 3*longestTimeout, fmt.Sprint("the election took ", w.now-written))
		}).play(seed)
		if promise != nil {
			t.Errorf("seed %d: %v", seed, promise)
		}
	}
}

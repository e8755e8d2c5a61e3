package core_test

import (
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

func (w *world) addNonVoter(leader *node) *node {
	next, _ := leader.Status().With(core.Member{ID: core.NodeID(len(w.nodes) + 1)})
	n := w.add(next.Members)
	w.await("it has joined", func() bool { leader.Change(next); return n.Status().Sure })
	w.run(200 * ms)
	return n
}

func TestAMemberWithNoVote(t *testing.T) {
	for name, s := range map[string]scenario{
		"is sent only what is committed": func(w *world, a, _, _ *node) {
			n := w.addNonVoter(a)
			w.drops = func(m core.Message) bool {
				if m.To == n.id && m.Raft.GetType() == pb.MsgApp {
					require(m.Raft.GetIndex()+uint64(len(m.Raft.GetEntries())) <= m.Raft.GetCommit(), "it was sent more")
				}
				return false
			}
			w.write(n, 20)
		},
		"applies before it writes, and catches up after a power cut": func(w *world, a, _, _ *node) {
			n := w.addNonVoter(a)
			n.stuck, w.timely = true, true
			w.write(n, 1)
			w.restart(n)
			w.verify(n)
		},
		"stops applying when its disk hangs": func(w *world, a, _, _ *node) {
			n := w.addNonVoter(a)
			n.stuck = true
			w.write(a, 1)
			w.run(time.Second)
			before := n.machine.applied
			w.write(a, 5)
			require(n.machine.applied == before, fmt.Sprint("it applied ", n.machine.applied-before))
			n.stuck = false
			w.verify(n)
		},
		"acknowledges only what it has written": func(w *world, a, _, _ *node) {
			n := w.addNonVoter(a)
			n.stuck = true
			w.write(a, 1)
			w.run(time.Second)
			require(a.Status().Peers[2].Behind > 0, "the leader counts on an entry that is on no disk")
		},
	} {
		for seed := range uint64(10) {
			if promise := s.play(seed); promise != nil {
				t.Errorf("%s, seed %d: %v", name, seed, promise)
			}
		}
	}
}

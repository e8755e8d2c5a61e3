package consensus

import (
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

func wantError(t *testing.T, err error, text string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		t.Fatalf("got error %v, want one that says %q", err, text)
	}
}

func TestEveryReplicaWritesAndReads(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	for id := range NodeID(3) {
		c.write(id+1, 10)
		c.verify(1, 2, 3)
	}
	follower, _ := others(c.settle(1, 2, 3))
	if err := c.replicas[follower].ProposeAsLeader(c.replicas[follower].Status().Term, nil); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a follower's ProposeAsLeader: %v", err)
	}
	if err := c.replicas[1].Propose(make([]byte, 17<<20)); !errors.Is(err, ErrTooLarge) {
		t.Errorf("an oversized command: %v", err)
	}
}

func TestAllReturnFromAPowerCut(t *testing.T) {
	t.Parallel()
	for _, ids := range [][]NodeID{{1}, {1, 2, 3}, {1, 2, 3, 4, 5}} {
		c := newCluster(t, NodeID(len(ids))).start(ids...)
		c.write(1, 50)
		c.crash(ids...)
		c.start(ids...).verify(ids...)
		c.write(1, 1)
	}
}

func TestWipedVoterFetchesASnapshotAndCountsAgain(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	leader := c.settle(1, 2, 3)
	wiped, other := others(leader)
	c.write(leader, 100)
	c.crash(wiped)
	check(t, os.RemoveAll(c.replicas[wiped].cfg.Dir))
	c.start(wiped).verify(wiped)
	if c.replicas[wiped].list.restores == 0 {
		t.Error("no snapshot was loaded")
	}
	c.settle(1, 2, 3)
	c.crash(leader)
	c.write(wiped, 30)
	c.verify(wiped, other)
	c.await("old snapshots are deleted", func() bool {
		return len(ok(os.ReadDir(filepath.Join(c.replicas[wiped].cfg.Dir, "snapshots")))(t)) == 1
	})
}

func TestOldDiskAndLaggingVoterWaitForTheThird(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	c.settle(1, 2, 3)
	c.crash(2)
	rollBack := c.copyDisk(2)
	c.start(2).settle(1, 2, 3)
	c.crash(3)
	c.write(1, 5)
	c.crash(1, 2)
	rollBack()
	c.start(2, 3).refuseRead(2)
	c.start(1).verify(1, 2, 3)
}

func TestVoterGoneForGood(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	c.write(1, 5)
	c.crash(1, 2, 3)
	c.replicas[1].cfg.Gone = []NodeID{2, 3}
	wantError(t, c.open(1), "restore a backup")
	c.replicas[1].cfg.Gone = []NodeID{9}
	wantError(t, c.open(1), "never a member")

	c.replicas[1].cfg.Gone, c.replicas[2].cfg.Gone = []NodeID{3}, []NodeID{3}
	c.start(1, 2).verify(1, 2)
	c.await("it is removed", func() bool { return len(c.replicas[1].Status().Members) == 2 })
	if stored := ok(StoredMembers(c.replicas[1].cfg))(t); len(stored) != 2 {
		t.Errorf("stored members: %v", stored)
	}
	c.start(3)
	c.await("it learns so", func() bool { return errors.Is(c.replicas[3].Err(), ErrRemoved) })
	c.crash(3)
	if err := c.open(3); !errors.Is(err, ErrRemoved) {
		t.Errorf("a removed replica's next start: %v", err)
	}
}

func TestAVoterThatReturnsIsNoLongerGone(t *testing.T) {
	t.Parallel()
	c, returned := newCluster(t, 3), make(chan NodeID, 1)
	c.replicas[1].cfg.Gone, c.replicas[1].cfg.Returned = []NodeID{3}, func(id NodeID) error { returned <- id; return nil }
	c.start(2, 3, 1).write(2, 1)
	c.await("it is heard", func() bool { c.replicas[3].Send(1, []byte("hello")); return len(returned) > 0 })
	c.await("the one that was told leads", func() bool {
		c.replicas[1].post(func(time.Time) { c.replicas[1].core.HandTo(1) })
		return c.replicas[1].Status().Leader == 1
	})
	c.write(1, 5)
	c.verify(1, 2, 3)
	if len(c.replicas[1].Status().Members) != 3 {
		t.Error("a healthy voter was removed")
	}
}

func TestTheLeaderStampsWhatAFollowerProposes(t *testing.T) {
	t.Parallel()
	c, stamped := newCluster(t, 3), make(chan NodeID, 1000)
	for id, r := range c.replicas {
		r.cfg.Stamp = func(command []byte) []byte { stamped <- id; return command }
	}
	c.start(1, 2, 3)
	for id := range c.replicas {
		c.write(id, 1)
	}
	if len(stamped) < 3 {
		t.Errorf("%d of 3 commands were stamped", len(stamped))
	}
}

func TestGrowReplaceAndShrink(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 1).start(1)
	c.write(1, 50)
	c.crash(1)
	rollBack := c.copyDisk(1)
	c.start(1)
	joiners := []Member{c.prepare(2, false), c.prepare(3, false), c.prepare(4, false)}
	c.start(2, 3, 4)
	for _, member := range joiners {
		member.Voter = member.ID != 4
		check(t, c.replicas[member.ID-1].AddMember(c.ctx(), member))
	}
	c.write(4, 5)
	c.verify(1, 2, 3, 4)

	// The old disk is from when replica 1 was the only voter.
	c.crash(1, 2, 3)
	rollBack()
	c.start(1).refuseRead(1)
	c.refuseRead(4)
	leader := c.start(2, 3).settle(1, 2, 3, 4)

	joiners[2].Voter = true
	check(t, c.replicas[4].AddMember(c.ctx(), joiners[2]))
	check(t, c.replicas[leader].RemoveMember(c.ctx(), leader))
	a, b := others(leader)
	c.write(a, 5)
	c.verify(a, b, 4)
	wantError(t, c.replicas[a].AddMember(c.ctx(), c.members[leader-1]), "needs a new id")
	check(t, c.replicas[a].RemoveMember(c.ctx(), 9))
	wantError(t, c.replicas[b].AddMember(c.ctx(), Member{ID: 9, Addr: "127.0.0.1:9"}), "needs a new id")
	check(t, errors.Join(c.replicas[4].RemoveMember(c.ctx(), a), c.replicas[4].RemoveMember(c.ctx(), b)))
	wantError(t, c.replicas[4].RemoveMember(c.ctx(), 4), "last voter")
	c.write(4, 1)
}

func TestLeadershipIsHandedOver(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var told atomic.Uint64
	c.replicas[1].cfg.OnLeader = func(leader NodeID, _ uint64) { told.Store(uint64(leader)) }
	c.start(1, 2, 3).settle(1, 2, 3)
	check(t, c.replicas[1].TransferLeadership(c.ctx(), 3))
	c.await("OnLeader names replica 3", func() bool { return told.Load() == 3 })
	check(t, c.replicas[3].Close())
	if err := c.replicas[3].Propose(nil); !errors.Is(err, ErrClosed) {
		t.Errorf("Propose after Close: %v", err)
	}
	c.write(1, 1)
}

func TestLeaderReadNeedsAQuorumInOneTerm(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	var leader NodeID
	c.await("the leader's read names its term", func() bool {
		leader = c.settle(1, 2, 3)
		term, err := c.replicas[leader].LeaderRead(c.ctx(), nil)
		return err == nil && term == c.replicas[leader].Status().Term
	})
	a, b := others(leader)
	if _, err := c.replicas[a].LeaderRead(c.ctx(), nil); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a follower's read: %v", err)
	}
	c.crash(a, b)
	if _, err := c.replicas[leader].LeaderRead(c.ctx(), nil); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a lone leader's read: %v", err)
	}
}

func TestStalledMachineAndSnapshotHoldUpNobodyElse(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	stuck := stuckSnapshots{&list{}, make(chan struct{})}
	defer close(stuck.release)
	c.replicas[1].cfg.Machine = stuck
	c.start(1, 2, 3).settle(1, 2, 3)
	c.replicas[1].list = stuck.list
	check(t, c.replicas[1].TransferLeadership(c.ctx(), 1))
	c.write(1, 50) // past the first snapshot
	stuck.gate.Lock()
	defer stuck.gate.Unlock()
	c.crash(3) // so that every commit needs replica 1
	c.write(2, 5)
	c.verify(2)
}

type stuckSnapshots struct {
	*list
	release chan struct{}
}

func (s stuckSnapshots) Snapshot() func(io.Writer) error {
	encode := s.list.Snapshot()
	return func(w io.Writer) error { <-s.release; return encode(w) }
}

func TestRollCallIsFreshOnAnyReplica(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	c.settle(1, 2, 3)
	want := func(via NodeID, standing string) {
		t.Helper()
		got := ""
		for _, peer := range c.replicas[via].RollCall(c.ctx()) {
			got += fmt.Sprintf("%d:%t,%t ", peer.ID, peer.Reachable, peer.Sure)
		}
		if got != standing {
			t.Errorf("replica %d found (reachable, sure) %q, want %q", via, got, standing)
		}
	}
	for id := range c.replicas {
		want(id, "1:true,true 2:true,true 3:true,true ")
	}
	c.crash(2, 3)
	want(1, "1:true,true 2:false,false 3:false,false ")
	c.start(2) // with replica 3 down it stays unsure
	want(1, "1:true,true 2:true,false 3:false,false ")
	want(2, "1:true,true 2:true,false 3:false,false ")
}

func TestSendReachesEveryMember(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3)
	var heard atomic.Uint64
	for id, r := range c.replicas {
		r.cfg.OnMessage = func(from NodeID, payload []byte) {
			if from == 1 && string(payload) == "hello" {
				heard.Or(1 << id)
			}
		}
	}
	c.start(1, 2, 3)
	c.await("all have heard", func() bool {
		for id := range NodeID(5) { // 0 and 4 are strangers
			c.replicas[1].Send(id, []byte("hello"))
		}
		time.Sleep(10 * time.Millisecond)
		return heard.Load() == 0b1110
	})
}

func TestRestoreStartsAClusterThatRefusesOldMembers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 3).start(1, 2, 3)
	c.write(1, 30)
	c.crash(1, 2, 3)
	salvaged := &list{}
	_, unsalvaged := Salvage(c.replicas[1].cfg, salvaged)
	check(t, unsalvaged)
	wantError(t, Seed(c.replicas[1].cfg.Dir, "restored", salvaged.Snapshot()), "not empty")

	for _, id := range []NodeID{1, 2} {
		c.replicas[id].cfg.Cluster = "restored"
		wantError(t, c.open(id), `belongs to cluster "test"`)
		check(t, os.RemoveAll(c.replicas[id].cfg.Dir))
	}
	check(t, Seed(c.replicas[2].cfg.Dir, "restored", salvaged.Snapshot()))
	c.start(1, 2, 3).refuseRead(1)
	c.crash(3)
	c.replicas[3].cfg.Cluster = "restored"
	check(t, os.RemoveAll(c.replicas[3].cfg.Dir))
	c.start(3).verify(1, 2, 3)
}

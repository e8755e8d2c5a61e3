package core_test

import (
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

func TestOnlyTheLeadersOwnCommandsPassThePace(t *testing.T) {
	now := time.Unix(1, 0)
	c, err := core.New(core.Config{
		ID: 1, Members: core.Membership{Members: []core.Member{{ID: 1, Voter: true}}}, Saved: core.Saved{Hard: new(pb.HardState)},
		Pace: time.Second, Rand: rand.New(rand.NewPCG(1, 1)), Log: slog.New(slog.DiscardHandler),
	}, now)
	if err != nil {
		t.Fatal(err)
	}
	applied := 0
	expect := func(what string, refusal error, want int) {
		t.Helper()
		for more := true; more; {
			effects := c.Effects(now)
			for _, task := range effects.Tasks {
				if applied += len(task.Commands); len(task.Commands) > core.EntryCommands {
					t.Errorf("%s: %d commands must all be applied before any result counts", what, len(task.Commands))
				}
			}
			c.Written(len(effects.Writes))
			more = len(effects.Writes) > 0
		}
		if refusal != nil || applied != want {
			t.Fatalf("%s: %d commands are applied, want %d (%v)", what, applied, want, refusal)
		}
	}
	expect("the election", nil, 0)
	expect("an idle log", c.Propose([]byte("a")), 1)
	expect("within the pace", c.Propose([]byte("b")), 1)
	if c.ProposeAsLeader(c.Status().Term-1, []byte("stale")) == nil {
		t.Error("the leader took a command that it had made in an earlier term")
	}
	expect("the leader's own, with the one that waited", c.ProposeAsLeader(c.Status().Term, []byte("c")), 3)
	expect("within the pace again", c.Propose([]byte("d")), 3)
	now = now.Add(time.Second)
	expect("after the pace", nil, 4)
	for range 100 {
		expect("a burst", c.Propose([]byte("e")), 4)
	}
	now = now.Add(time.Second)
	expect("after the burst", nil, 104)
}

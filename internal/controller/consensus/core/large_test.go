package core_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"testing"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/controller/consensus/core"
)

const large = 2 << 20

func (w *world) proposeLarge(n *node) {
	w.proposed++
	_ = n.Propose(w.clock(n), append(binary.BigEndian.AppendUint64(nil, w.proposed), make([]byte, large)...))
}

func isLarge(m core.Message) bool {
	return slices.ContainsFunc(m.Raft.GetEntries(), func(e *pb.Entry) bool { return len(e.GetData()) > large })
}

// The follower misses a large entry and says so. For a second after that, only its answers to heartbeats arrive.
func TestAFollowerThatIsBehindIsSentALargeEntryOnce(t *testing.T) {
	promise := scenario(func(w *world, a, b, c *node) {
		w.ordered = true
		w.isolate(c)
		w.proposeLarge(a)
		w.run(100 * time.Millisecond)
		clear(w.cut)
		var copies int
		var slowUntil time.Duration
		w.drops = func(m core.Message) bool {
			if isLarge(m) {
				copies++
			}
			if slowUntil == 0 && m.Raft.GetReject() {
				slowUntil = w.now + time.Second
				return false
			}
			return m.From == c.id && !m.IsBeat() && w.now < slowUntil
		}
		w.run(2 * time.Second)
		w.verify(a, b, c)
		require(copies == 1, fmt.Sprint("it was sent ", copies, " times"))
	}).play(0)
	if promise != nil {
		t.Error(promise)
	}
}

// The entry takes two seconds, and the leader's other messages queue behind its packets.
func TestALeaderStaysWhileALargeEntryFillsItsLink(t *testing.T) {
	for queued, stays := range map[time.Duration]bool{60 * time.Millisecond: true, 150 * time.Millisecond: false} {
		promise := scenario(func(w *world, a, b, _ *node) {
			w.ordered, w.timely = true, true
			w.busy(b, time.Second)
			var asked bool
			w.drops = func(m core.Message) bool { asked = asked || m.Raft.GetType() == pb.MsgTimeoutNow; return false }
			a.slowLink = queued
			w.proposeLarge(a)
			for end := w.now + 2*time.Second; w.now < end; w.step() {
				for i := range w.flights {
					if f := &w.flights[i]; f.Raft.GetType() == pb.MsgApp {
						f.due = end
					}
				}
			}
			require(asked != stays, fmt.Sprint("it hands over: ", asked))
		}).play(0)
		if promise != nil {
			t.Errorf("with a queue of %v: %v", queued, promise)
		}
	}
}

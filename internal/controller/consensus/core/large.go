package core

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// maxProbeBytes of entries cost less to repeat than the round trip that they may save.
const maxProbeBytes = 4 << 10

// lighten takes large entries out of a message that only asks where a follower's log ends. The library repeats that for
// each answer to a heartbeat, and those overtake entries, so dozens of copies would queue before the first had arrived.
func (c *Core) lighten(m *pb.Message) {
	size := 0
	for _, e := range m.GetEntries() {
		size += len(e.GetData())
	}
	if size > maxProbeBytes && c.progress(NodeID(m.GetTo())).State == tracker.StateProbe {
		m.Entries = nil
	}
}

// progress is the library's record of a follower.
func (c *Core) progress(of NodeID) (found tracker.Progress) {
	c.raft.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		if NodeID(id) == of {
			found = p
		}
	})
	return found
}

package core

import (
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// A voter that loses its leader campaigns at once, with no random wait. So all of them do together, and in that first
// campaign each gives way to a better rival, which keeps the vote from being split. Later campaigns follow plain Raft,
// since the best rival may be one that cannot win. Safety rests on none of this.

// forgiveTicks is how long it takes to forget one tick of a leader's longest silence.
const forgiveTicks = uint64(10 * time.Second / TickInterval)

// patience is for how many ticks a leader may be silent. On machines that stall, it grows with the silences that leaders have survived.
func (e *election) patience() int {
	return min(max(3*e.longestSilence, minElectionTicks), maxElectionTicks)
}

// Down reports that a member's process has ended: its machine has closed one connection and refused the next.
// A false report costs a pre-vote, which the leader's other followers ignore.
func (c *Core) Down(id NodeID) {
	if f, known := c.lead.followers[id]; known {
		f.down = true
		c.lead.followers[id] = f
	}
	if c.lead.successor == id {
		c.lead.successor = 0
	}
	delete(c.speed.voters, id)
	if c.err == nil && id == c.leader && !c.leads() {
		c.loseLeader()
	}
}

func (c *Core) loseLeader() {
	_ = c.raft.ForgetLeader() // cannot fail
	c.observe()
	c.election.vacant = true
}

// fillVacancy opens the first campaign. A voter waits for its last write, since it cannot win before that ends.
func (c *Core) fillVacancy() {
	if c.election.vacant && !c.leaving && c.members.isVoter(c.cfg.ID) && !c.writing() {
		c.campaign()
		c.election.first = true
	}
}

// meetRival takes another voter's pre-vote. The longer log is better, and then the lower id.
func (c *Core) meetRival(m Message) {
	b := c.election.ballot
	if !c.election.first || b == nil || b.answer != pb.MsgPreVoteResp || m.Raft.GetTerm() != b.term {
		return
	}
	own, rivals := logOf(b.request), logOf(m.Raft)
	if own.covers(rivals) && (own != rivals || c.cfg.ID < m.From) {
		c.send(m.From, Message{Raft: b.request}) // it ignored our request if it still had a leader then
	} else {
		c.election.ballot = nil
	}
}

// logOf is where the log of a request's candidate ends.
func logOf(request *pb.Message) Position { return Position{request.GetIndex(), request.GetLogTerm()} }

// Leave says that this replica is about to stop. It still votes and writes, but it is not offered the lead, and passes on any that it has.
// It reports whether that is done, or cannot be.
func (c *Core) Leave() (done bool) {
	c.leaving = true
	c.catchUpDisk()
	if !c.members.isVoter(c.cfg.ID) {
		return !slices.ContainsFunc(c.disk.pending, func(w pendingWrite) bool { return w.mirrored })
	}
	if c.leads() {
		c.resigned = c.Resign()
		return !c.resigned
	}
	return !c.resigned || c.leader != 0 // the successor may need our vote
}

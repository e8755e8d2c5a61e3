package core

import (
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"
)

// election is the state of a replica that does not lead. The library's own election timer draws from a
// source that cannot be seeded, so it is never ticked.
type election struct {
	quiet, timeout int           // ticks since the leader was heard, and at which to campaign
	matched        uint64        // the log agrees with this term's leader's up to here
	echo           time.Duration // when that leader sent its latest message, by its clock
	ballot         *ballot
}

// ballot is one round of pre-votes or votes.
type ballot struct {
	answer pb.MessageType
	term   uint64
	closes time.Time
	votes  map[NodeID]bool // whether each vote was cast by a sure voter
}

func (c *Core) resetElectionTimer() {
	c.election.quiet = 0
	c.election.timeout = minElectionTicks + c.cfg.Rand.IntN(maxElectionTicks-minElectionTicks+1)
}

func (c *Core) tickElection() {
	e := &c.election
	e.quiet++
	if e.quiet >= loyalTicks && c.leader != 0 {
		_ = c.raft.ForgetLeader() // cannot fail
		c.observe()
	}
	// A campaign cannot be won before our own vote is on disk, so a new one would only undo it.
	if e.quiet >= e.timeout && c.members.isVoter(c.cfg.ID) && len(c.disk.pending) == 0 {
		c.campaign()
	}
}

func (c *Core) campaign() {
	c.resetElectionTimer()
	_ = c.raft.Campaign() // cannot fail
	c.observe()
}

// follow takes a message of a leader.
func (c *Core) follow(m *pb.Message, sent time.Duration) {
	switch m.GetType() {
	case pb.MsgHeartbeat:
		// The leader may remember entries that our disk has since lost, or replaced with older ones.
		matched := c.election.matched
		if m.GetTerm() != c.term {
			matched = 0
		}
		if m.GetCommit() > matched {
			m = proto.CloneOf(m)
			m.Commit = new(matched)
		}
	case pb.MsgSnap:
		m = proto.CloneOf(m)
		m.Snapshot = pb.EnsureSnapshot(m.GetSnapshot())
		m.Snapshot.Metadata.ConfState = c.shape()
	default:
	}
	c.step(m)
	if m.GetTerm() == c.term {
		c.election.quiet, c.election.echo = 0, max(c.election.echo, sent)
	}
}

// mayVote is stricter than Raft, which repeats a vote for the same candidate: a leader whose disk was rolled
// back could then win the same term twice, and fill it with different entries.
func (c *Core) mayVote(term uint64) bool {
	return term > c.sureTerm && (term != c.term || c.vote == 0)
}

// hasAllApplied reports whether the candidate of a request for votes has all that this replica ever applied.
func (c *Core) hasAllApplied(request *pb.Message) bool {
	return Position{request.GetIndex(), request.GetLogTerm()}.covers(c.cfg.Applied)
}

// last is where the durable log ends.
func (c *Core) last() Position {
	index, _ := c.log.LastIndex() // memory cannot fail
	term, _ := c.log.Term(index)
	return Position{index, term}
}

// requestVotes opens a ballot and sends the library's request, which it addressed to the proxy, to the voters.
func (c *Core) requestVotes(now time.Time, request *pb.Message) {
	if !c.hasAllApplied(request) {
		return
	}
	b := &ballot{answer: pb.MsgVoteResp, term: request.GetTerm(), closes: now.Add(voteLifetime), votes: map[NodeID]bool{}}
	if request.GetType() == pb.MsgPreVote {
		b.answer = pb.MsgPreVoteResp
	}
	c.election.ballot = b
	for _, member := range c.members.Members {
		if member.Voter && member.ID != c.cfg.ID {
			c.send(member.ID, Message{Raft: request})
		}
	}
	c.cast(c.cfg.ID, c.sure)
}

func (c *Core) count(now time.Time, m Message) {
	b := c.election.ballot
	if b != nil && m.Raft.GetType() == b.answer && m.Raft.GetTerm() == b.term && !m.Raft.GetReject() && !now.After(b.closes) {
		c.cast(m.From, m.Sure)
	}
}

func (c *Core) cast(voter NodeID, sure bool) {
	b := c.election.ballot
	b.votes[voter] = sure
	won := c.agreed(c.members, func(id NodeID) (uint64, bool) {
		if sure, voted := b.votes[id]; voted {
			return all, sure
		}
		return 0, false
	})
	if won == all {
		c.election.ballot = nil
		c.speak(b.answer, b.term, &pb.Message{})
	}
}

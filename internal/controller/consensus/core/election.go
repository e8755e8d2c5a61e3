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
	underWay       bool          // it has met a new term since it last heard a leader or campaigned
	inStep         bool          // it accepted that leader's last append. Until then the leader sends nothing more without an answer.
	ballot         *ballot
	longestSilence int  // in ticks, that a leader has lately broken
	vacant, first  bool // it has lost its leader, and has yet to campaign; it is in the campaign that followed
}

// ballot is one round of pre-votes or votes.
type ballot struct {
	request *pb.Message
	answer  pb.MessageType
	term    uint64
	lapses  time.Time
	votes   map[NodeID]vote
	late    map[NodeID]vote // the votes that made a quorum too late; votes then holds those that were repeated
}

type vote struct {
	boot Boot
	sure bool
}

// Recount asks a voter whether the run that cast its vote has met no leader or newer term since, and is sent back to say so.
// If a quorum says so, each could have cast its vote at the moment of asking, however long any message or write took.
type Recount struct {
	_         struct{} `cbor:",toarray"`
	Candidate Boot
	Term      uint64
}

func (c *Core) resetElectionTimer() {
	c.election.quiet = 0
	c.election.timeout = minElectionTicks + c.cfg.Rand.IntN(maxElectionTicks-minElectionTicks+1)
}

func (c *Core) tickElection() {
	e := &c.election
	e.quiet++
	if c.ticks%forgiveTicks == 0 {
		e.longestSilence = max(e.longestSilence-1, 0)
	}
	if c.leader != 0 {
		if e.quiet >= e.patience() {
			c.loseLeader()
		}
		return
	}
	// Votes may still be on their way to disk. How long earlier writes took says nothing of when these will end.
	if e.underWay && (c.writing() || c.quorumIsWriting()) {
		e.quiet = 0
	}
	// A campaign cannot be won before our own vote is on disk, so a new one would only undo it.
	if e.quiet >= e.timeout+c.electionDelay() && c.members.isVoter(c.cfg.ID) && !c.writing() {
		c.campaign()
	}
}

// electionDelay gives an election that is under way the time for its written votes to arrive and be recounted, and spreads the
// next campaigns as widely, or distant voters would split their votes for ever. The loss of a leader is noticed no later for it.
func (c *Core) electionDelay() int {
	if !c.election.underWay {
		return 0
	}
	trip := int(c.quorumTrip() / TickInterval)
	return 2*trip + trip*(c.election.timeout-minElectionTicks)/2
}

func (c *Core) campaign() {
	c.resetElectionTimer()
	c.election.vacant, c.election.first = false, false
	c.election.underWay = false // a pre-vote that fails disturbs nobody, and only a new term needs time
	_ = c.raft.Campaign()       // cannot fail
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
	if e := &c.election; m.GetTerm() == c.term && e.echo != 0 {
		e.longestSilence = max(e.longestSilence, e.quiet)
		if c.leader == 0 { // it was given up too soon
			e.longestSilence = minElectionTicks
		}
	}
	c.step(m)
	if m.GetTerm() == c.term {
		c.election.quiet, c.election.echo, c.election.underWay = 0, max(c.election.echo, sent), false
	}
}

// mayVote is stricter than Raft, which repeats a vote for the same candidate: a leader whose disk was rolled
// back could then win the same term twice, and fill it with different entries.
func (c *Core) mayVote(term uint64) bool {
	return term > c.sureTerm && (term != c.term || c.vote == 0)
}

// hasAllApplied reports whether the candidate of a request for votes has all that this replica ever applied.
func (c *Core) hasAllApplied(request *pb.Message) bool {
	return logOf(request).covers(c.cfg.Applied)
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
	b := &ballot{request: request, answer: pb.MsgVoteResp, term: request.GetTerm(), lapses: now.Add(voteLifetime), votes: map[NodeID]vote{}}
	if request.GetType() == pb.MsgPreVote {
		b.answer = pb.MsgPreVoteResp
	}
	c.election.ballot = b
	c.sendVoters(Message{Raft: request})
	c.cast(c.cfg.ID, vote{c.boot, c.sure}, false)
}

func (c *Core) count(now time.Time, m Message) {
	b := c.election.ballot
	if b != nil && b.late == nil && m.Raft.GetType() == b.answer && m.Raft.GetTerm() == b.term && !m.Raft.GetReject() {
		c.cast(m.From, vote{m.Boot, m.Sure}, b.answer == pb.MsgVoteResp && now.After(b.lapses)) // a pre-vote binds nobody
	}
}

func (c *Core) cast(voter NodeID, v vote, late bool) {
	b := c.election.ballot
	b.votes[voter] = v
	won := c.agreed(c.members, func(id NodeID) (uint64, bool) {
		if v, voted := b.votes[id]; voted {
			return all, v.sure
		}
		return 0, false
	})
	switch {
	case won != all:
	case late:
		b.late, b.votes = b.votes, map[NodeID]vote{c.cfg.ID: b.votes[c.cfg.ID]}
		c.sendVoters(Message{Recount: &Recount{Candidate: c.boot, Term: b.term}})
	default:
		c.election.ballot = nil
		c.speak(b.answer, b.term, &pb.Message{})
	}
}

// recount takes a candidate's question, or a voter's answer.
func (c *Core) recount(m Message) {
	if m.Recount.Candidate == m.Boot {
		if c.term == m.Recount.Term && c.term > c.sureTerm && c.election.echo == 0 {
			c.send(m.From, Message{Recount: m.Recount})
		}
	} else if b := c.election.ballot; b != nil && *m.Recount == (Recount{Candidate: c.boot, Term: b.term}) && b.late[m.From].boot == m.Boot {
		c.cast(m.From, b.late[m.From], false)
	}
}

func (c *Core) sendVoters(m Message) {
	for _, member := range c.members.Members {
		if member.Voter && member.ID != c.cfg.ID {
			c.send(member.ID, m)
		}
	}
}

// Package core is one replica's part in consensus, with no I/O, clock or randomness of its own. It wraps
// etcd's Raft in the restarted-voter rule, because a voter cannot tell that its disk is an old copy:
//
//   - Every replica starts unsure, and is silent for two maximum election timeouts. Votes, and an unsure
//     voter's acknowledgements, lapse after one, unless the same run of that voter answers again once the last
//     of them is in. So no quorum adds up answers from both sides of a restart.
//   - A quorum is a majority of all voters counting only sure ones, or else every voter.
//   - A replica becomes sure when it sees committed a marker that it proposed after starting. Its log then
//     holds everything committed before. It casts no further vote in that term, and never repeats a vote.
//   - The member list is kept apart from the log, where it does not roll back. So is the last entry applied, and no
//     vote goes to a log without it. If most disks are old there is then no leader, and no version gets a second meaning.
//
// It also compares the machines' results, as checks.go describes.
//
// The driver calls Tick every TickInterval and the other methods as things happen, and after any of them
// carries out what Effects returns. A Core is not safe for concurrent use. It panics if the log contradicts
// the cluster's, which takes the loss of a majority's disks.
package core

import (
	"errors"
	"fmt"
	"io"
	"log" //nolint:depguard // only to silence raft
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Timeouts count ticks, so that a replica that was itself stalled does not blame its leader. Only the two that
// safety rests on, voteLifetime and Silence, read the clock. It must never step, and must count a suspend.
const (
	// TickInterval is how often the driver calls Tick.
	TickInterval = 25 * time.Millisecond
	// Silence is how long a replica ignores the others after it starts.
	Silence = 2 * voteLifetime

	heartbeatTicks   = 2
	minElectionTicks = 12
	maxElectionTicks = 20
	retryTicks       = 6 // for markers and member lists
	voteLifetime     = maxElectionTicks * TickInterval
)

// MaxCommand is the size limit of one command, in bytes.
const MaxCommand = 16 << 20

// Reasons for refusing a proposal, and for stopping.
var (
	ErrNoLeader  = errors.New("no leader is known")
	ErrNotLeader = errors.New("this replica is not the leader")
	ErrBusy      = errors.New("too many changes are waiting for the log")
	ErrTooLarge  = fmt.Errorf("a command is limited to %d MiB", MaxCommand>>20)
	ErrRemoved   = errors.New("this replica was removed from the cluster")
	ErrOldDisk   = errors.New("the data folder is an old copy, or has lost its end")
)

const oldDiskRemedy = "put the newest data folder back, or else begin a new epoch with `palisade restore`, from a backup or from `palisade controller salvage`"

// Machine is the replicated state machine.
type Machine interface {
	// Apply receives committed commands, in order, from one goroutine. It may keep them, but not change them.
	Apply(commands [][]byte)
	// Snapshot is called between Applies and returns at once. Its result runs in the background.
	Snapshot() func(io.Writer) error
	// Restore replaces the state with a snapshot.
	Restore(io.Reader) error
}

// Position names a log entry.
type Position struct{ Index, Term uint64 }

// covers reports whether a log that ends here may hold a committed entry. That of every rightful leader does.
func (p Position) covers(committed Position) bool {
	return p.Term > committed.Term || p.Term == committed.Term && p.Index >= committed.Index
}

// Saved is what a replica finds on its data disk. The driver restores the machine from Snapshot, if its index
// is not 0; the core then hands out the entries that follow. It calls Loaded after New.
type Saved struct {
	Hard     *pb.HardState
	Snapshot Position
	Entries  []*pb.Entry
}

// Reaches reports whether the log has an entry that is known to be committed.
func (s Saved) Reaches(committed Position) bool {
	last := s.Snapshot
	if n := len(s.Entries); n > 0 {
		last = Position{s.Entries[n-1].GetIndex(), s.Entries[n-1].GetTerm()}
	}
	return last.covers(committed)
}

// Config is what a Core starts from.
type Config struct {
	ID      NodeID
	Members Membership // the last one given to SaveMembers, or else version 0
	// Gone lists voters that the operator has declared lost for good. "Every voter" no longer waits for them,
	// and the leader removes them.
	Gone []NodeID
	// Returned, if set, is told of a voter in Gone that has been heard from. That declaration is void.
	Returned func(NodeID)
	// Stamp, if set, gives the form in which the leader logs a command now. It must not change its argument.
	Stamp func(command []byte) []byte
	Saved Saved
	// Applied is an entry that an earlier run has applied, if one is known.
	Applied Position
	// SaveMembers stores a member list durably, apart from the data disk, before it is used.
	SaveMembers func(Membership) error
	// Pace, for each five members, is the least time between two entries of commands. Unless it is 0, the driver must heed Effects.Wake.
	Pace time.Duration
	Rand *rand.Rand // must not repeat an earlier run's numbers
	Log  *slog.Logger
}

// Core is one run of one replica.
type Core struct {
	cfg     Config
	raft    *raft.RawNode
	log     memoryLog
	members Membership
	err     error
	ticks   uint64
	started time.Time
	uptime  time.Duration // as of the last call of Effects

	boot        Boot
	silentUntil time.Time
	sure        bool
	sureTerm    uint64 // no vote is cast at or below it
	leaving     bool
	resigned    bool // it began a handover in order to leave

	// A copy of the library's state, refreshed by observe.
	term   uint64
	vote   NodeID
	leader NodeID
	role   raft.StateType

	election  election
	lead      leaderState
	forwards  forwards
	reads     reads
	checks    checks
	disk      disk
	speed     speed
	pulse     pulse
	settledAt time.Duration // the uptime until which a leadership that was handed to it is kept
	hard      *pb.HardState // the newest, which the next write carries
	handed    uint64        // the last index given to the machine
	out       Effects
}

// New starts a replica.
func New(cfg Config, now time.Time) (*Core, error) {
	c := &Core{cfg: cfg, started: now, members: cfg.Members, hard: cfg.Saved.Hard, boot: Boot(cfg.Rand.Uint64() | 1)}
	if slices.Contains(c.members.Removed, cfg.ID) {
		return nil, ErrRemoved
	}
	if err := errors.Join(cfg.ID.check(), c.checkGone()); err != nil {
		return nil, err
	}
	if err := c.load(cfg.Saved); err != nil {
		return nil, err
	}
	alone := c.members.voters() == 1 && c.members.isVoter(cfg.ID)
	if last := c.last(); !last.covers(cfg.Applied) {
		old := fmt.Errorf("%w: its log ends at entry %d, and entry %d has been applied", ErrOldDisk, last.Index, cfg.Applied.Index)
		if alone {
			return nil, fmt.Errorf("%w; %s", old, oldDiskRemedy)
		}
		if c.members.isVoter(cfg.ID) { // any other applies entries before it writes them
			cfg.Log.Warn("waiting for a leader with a newer log; if no voter has one, "+oldDiskRemedy, "why", old)
		}
	}
	c.cfg.Saved = Saved{} // so that compaction frees the entries
	var err error
	c.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(cfg.ID),
		ElectionTick:              minElectionTicks,
		HeartbeatTick:             heartbeatTicks,
		Storage:                   c.log,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxBatchBytes,
		MaxCommittedSizePerReady:  4 * maxBatchBytes,
		MaxUncommittedEntriesSize: 2 * maxWaitingBytes,
		MaxInflightMsgs:           512,
		MaxInflightBytes:          16 * maxBatchBytes,
		CheckQuorum:               true,
		PreVote:                   true,
		DisableProposalForwarding: true,
		Logger:                    &raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}, // it would speak of the proxy
	})
	if err != nil {
		return nil, err
	}
	c.observe()
	c.resetElectionTimer()
	c.election.quiet = minElectionTicks - 1 // its silence has lasted longer than any timeout
	c.election.underWay = false             // the stored term is no sign of an election
	if alone {
		c.campaign() // nobody else holds a vote of ours
	} else {
		c.silentUntil = now.Add(Silence)
	}
	return c, nil
}

// Tick advances the replica's timers by one TickInterval.
func (c *Core) Tick(now time.Time) {
	if c.err != nil || now.Before(c.silentUntil) {
		return
	}
	c.ticks, c.uptime = c.ticks+1, now.Sub(c.started)
	c.speed.pauses.tick(c.uptime)
	if c.ticks%probeTicks == 0 {
		c.probe()
	}
	c.catchUpDisk()
	c.askForClaims()
	if c.leads() {
		c.tickLeader()
	} else {
		c.tickElection()
	}
	if c.ticks%retryTicks == 0 {
		c.requestMarker()
		c.requestPulse()
	}
}

// Receive takes a message. now must have been read after the message arrived.
func (c *Core) Receive(now time.Time, m Message) {
	if c.err != nil || now.Before(c.silentUntil) {
		return
	}
	c.Heard(m.From)
	if m.Members != nil {
		c.adopt(*m.Members)
	}
	if c.err != nil || c.outdated(m) {
		return
	}
	switch {
	case m.Raft != nil:
		c.receiveRaft(now, m)
	case m.Claim != nil:
		c.hearClaim(m)
	case m.Probe != nil:
		c.probed(now.Sub(c.started), m)
	case m.Recount != nil:
		c.recount(m)
	case m.ReadIndex != nil:
		c.confirmRead(*m.ReadIndex)
	case m.SteppedDown != 0:
		if m.SteppedDown == c.term && m.From == c.leader {
			c.loseLeader()
		}
	case c.leads():
		c.serve(m)
	}
}

func (c *Core) receiveRaft(now time.Time, m Message) {
	switch m.Raft.GetType() {
	case pb.MsgApp, pb.MsgHeartbeat, pb.MsgSnap:
		c.follow(m.Raft, m.Sent)
	case pb.MsgAppResp, pb.MsgHeartbeatResp:
		c.acknowledged(m)
	case pb.MsgVote:
		if c.mayVote(m.Raft.GetTerm()) && c.hasAllApplied(m.Raft) {
			c.step(m.Raft)
		}
	case pb.MsgPreVoteResp, pb.MsgVoteResp:
		c.step(m.Raft)
		c.count(now, m)
	case pb.MsgTimeoutNow:
		if c.members.isVoter(c.cfg.ID) {
			c.settledAt = c.uptime + settleTime
			c.step(m.Raft)
		}
	case pb.MsgPreVote:
		if c.hasAllApplied(m.Raft) {
			c.meetRival(m)
			c.step(m.Raft)
		}
	default:
	}
}

// outdated tells a sender with an old member list about the new one, and reports whether to ignore its
// message: a removed replica has no say, and a candidate must count its votes by the newest list.
func (c *Core) outdated(m Message) bool {
	if m.MembersVersion >= c.members.Version {
		return false
	}
	kind := m.Raft.GetType()
	ignore := kind == pb.MsgPreVote || kind == pb.MsgVote || slices.Contains(c.members.Removed, m.From)
	if ignore || kind == pb.MsgHeartbeatResp {
		c.send(m.From, Message{Members: new(c.members)})
	}
	return ignore
}

// adopt switches to a committed member list, unless it is old news.
func (c *Core) adopt(next Membership) {
	if next.Version <= c.members.Version {
		return
	}
	if err := c.cfg.SaveMembers(next); err != nil {
		c.err = err
		return
	}
	previous := c.members
	c.members = next
	c.cfg.Log.Info("member list changed", "version", next.Version, "members", next.Members)
	for _, member := range previous.Members {
		if _, kept := next.Find(member.ID); !kept && member.ID != c.cfg.ID {
			c.track(member.ID, false)
		}
	}
	for _, member := range next.Members {
		if _, known := previous.Find(member.ID); !known && member.ID != c.cfg.ID {
			c.track(member.ID, true)
		}
	}
	if slices.Contains(next.Removed, c.cfg.ID) {
		c.err = ErrRemoved
	}
}

func (c *Core) requestMarker() {
	if !c.sure {
		c.request(Message{Mark: true})
	}
}

// request passes m to the leader, if one is known.
func (c *Core) request(m Message) {
	switch {
	case c.leads():
		c.serve(c.seal(c.cfg.ID, m))
	case c.leader != 0:
		c.send(c.leader, m)
	}
}

func (c *Core) seal(to NodeID, m Message) Message {
	m.From, m.To, m.Boot, m.Sure, m.MembersVersion = c.cfg.ID, to, c.boot, c.sure, c.members.Version
	m.Sent, m.Echo, m.Leaving = c.uptime, c.election.echo, c.leaving
	return m
}

func (c *Core) send(to NodeID, m Message) { c.out.Messages = append(c.out.Messages, c.seal(to, m)) }

func (c *Core) step(m *pb.Message) {
	_ = c.raft.Step(m) // it fails only by ignoring m, and any message may be lost
	c.observe()
}

// observe copies the library's state, and discards what belonged to an earlier term or leader.
func (c *Core) observe() {
	status := c.raft.BasicStatus()
	term, leader := status.GetTerm(), NodeID(status.Lead)
	c.vote, c.role = NodeID(status.GetVote()), status.RaftState
	if term == c.term && leader == c.leader {
		return
	}
	if term != c.term {
		c.election.matched, c.election.echo, c.election.underWay = 0, 0, true
		c.election.inStep = false
	}
	if term != c.term || c.leader == c.cfg.ID {
		c.resetElectionTimer()
	}
	c.term, c.leader = term, leader
	c.election.vacant, c.election.first = false, false
	c.lead = leaderState{began: c.ticks}
	c.reads.retryAt = 0
	if leader != 0 {
		c.cfg.Log.Info("leader known", "leader", leader, "term", term)
		c.requestMarker()
	}
}

func (c *Core) leads() bool { return c.role == raft.StateLeader }

// Status is a replica's view of the cluster.
type Status struct {
	ID     NodeID
	Leader NodeID // 0 if none is known
	Term   uint64
	Sure   bool   // it has caught up since it started, and counts towards a majority
	Commit uint64 // log index
	// Writing is how long its disk has been at its oldest unfinished write.
	Writing time.Duration
	// Outpaced says that it is slow by a fault of its own: some voter would commit in under half the time.
	Outpaced bool
	// Differing are the voters whose results are not its own, while no majority has settled which are right.
	Differing []NodeID
	Membership
	Peers []Peer // the other members; only the leader knows
}

// Peer is what the leader knows of another member.
type Peer struct {
	ID        NodeID
	Reachable bool
	Sure      bool
	Behind    uint64 // log entries
	// These are known only to a roll call.
	Release   string
	DiskStuck bool
	// Halted says why it takes no part, and Checked is the At of the last Check that it has agreed with.
	Halted  string
	Checked uint64
}

// Status returns the replica's view of the cluster.
func (c *Core) Status() Status {
	s := Status{ID: c.cfg.ID, Leader: c.leader, Term: c.term, Sure: c.sure, Commit: c.hard.GetCommit(), Membership: c.members, Outpaced: c.outpaced(), Differing: c.differing()}
	if c.writing() {
		s.Writing = c.uptime - c.disk.pending[0].issued
	}
	for _, member := range c.members.Members {
		if c.leads() && member.ID != c.cfg.ID {
			f := c.lead.followers[member.ID]
			s.Peers = append(s.Peers, Peer{ID: member.ID, Reachable: c.reachable(f), Sure: f.sure, Behind: c.disk.last - min(f.match, c.disk.last)})
		}
	}
	return s
}

// Leader returns the leader, or 0 if none is known, and the present term.
func (c *Core) Leader() (NodeID, uint64) { return c.leader, c.term }

// Members returns the member list in force.
func (c *Core) Members() Membership { return c.members }

// Err returns why the replica has stopped, if it has.
func (c *Core) Err() error { return c.err }

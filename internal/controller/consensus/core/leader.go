package core

import (
	"maps"
	"time"

	"github.com/fxamacker/cbor/v2"
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// EntryCommands is the most that an entry or a Task holds. Replicas compare and show results at the ends of those.
const EntryCommands = 32

const (
	maxBatchBytes   = 1 << 20
	maxWaitingBytes = 64 << 20
)

// leaderState is the state of a leader. It is discarded when the term or the leader changes.
type leaderState struct {
	began        uint64 // tick
	followers    map[NodeID]follower
	census       census
	checked      uint64                 // the At of the last check that it has logged
	match        uint64                 // what the proxy has acknowledged
	held         map[NodeID]*pb.Message // appends for members with no vote
	readers      readers
	waiting      [][]byte // commands for the next entry
	waitingBytes int
	lastEntry    time.Time
	urgent       bool          // a waiting command is the leader's own
	slow         time.Duration // for which another voter would have been quicker, less the rest
	large        uint64        // the index of the last entry of over maxBatchBytes

	trial *trial

	successor     NodeID // no command is logged while it is set
	successorTold bool
	handOverEnds  uint64 // tick
}

// trial is an entry that the next member list must be seen to write. A voter whose disk hangs still answers heartbeats.
type trial struct {
	next  Membership
	index uint64
	asked uint64 // the tick of the latest request for the change
}

// follower is what one run of a member has acknowledged in this term.
type follower struct {
	boot        Boot
	sure        bool
	leaving     bool
	down        bool          // since it was last heard
	match, read uint64        // log index; round of heartbeats for reads
	heard       uint64        // tick
	echo        time.Duration // it was still in this term after this uptime of ours
}

// census is what the followers had acknowledged at one moment. It counts once the unsure ones have shown that they still ran then.
type census struct {
	at        time.Duration // uptime
	followers map[NodeID]follower
}

// Propose passes a command to the leader. It may still be lost.
func (c *Core) Propose(command []byte) error {
	switch {
	case len(command) > MaxCommand:
		return ErrTooLarge
	case c.leader == 0:
		return ErrNoLeader
	case c.leads():
		return c.enqueue(command)
	}
	c.forwards.waiting, c.forwards.bytes = append(c.forwards.waiting, command), c.forwards.bytes+len(command)
	return nil
}

// forwards are the commands that a follower passes to the leader.
type forwards struct {
	waiting [][]byte
	bytes   int
	pacer   pacer
}

func (c *Core) forward(now time.Time) {
	f := &c.forwards
	if len(f.waiting) > 0 && (f.bytes >= maxBatchBytes || c.mayGo(&f.pacer, now, forwardsPerPace)) {
		c.request(Message{Commands: f.waiting})
		f.waiting, f.bytes = nil, 0
	}
}

// ProposeAsLeader is Propose for a command that must be logged in a term that this replica leads, or not at all.
// Rollouts wait for such commands, which are few, so they wait for one Pace less.
func (c *Core) ProposeAsLeader(term uint64, command []byte) error {
	if !c.Leads(term) {
		return ErrNotLeader
	}
	c.lead.urgent = true
	return c.Propose(command)
}

// Change asks the leader to commit the next member list. It declines, silently, while another change is open,
// while a new voter has not caught up, or until a quorum of the new list has shown that it writes; the caller asks again.
func (c *Core) Change(next Membership) { c.request(Message{Change: &next}) }

// HandTo asks the leader to pass leadership to a voter that is sure and reachable.
func (c *Core) HandTo(id NodeID) { c.request(Message{HandTo: id}) }

// Resign starts to hand over to the best-placed voter, and reports false if this replica does not lead or no
// voter is fit.
func (c *Core) Resign() bool {
	var best NodeID
	for _, member := range c.members.Members {
		if c.fitToLead(member.ID) && c.lead.followers[member.ID].match >= c.lead.followers[best].match {
			best = member.ID
		}
	}
	c.handOver(best)
	return best != 0
}

// SnapshotSent ends the transfer of a snapshot.
func (c *Core) SnapshotSent(to NodeID, delivered bool) {
	status := raft.SnapshotFailure
	if delivered {
		status = raft.SnapshotFinish
	}
	c.raft.ReportSnapshot(uint64(to), status)
}

func (c *Core) serve(m Message) {
	for _, command := range m.Commands {
		_ = c.enqueue(command) // the proposer retries
	}
	if m.Read != nil {
		c.noteRead(m)
	}
	if m.Mark && c.lead.successor == 0 {
		c.append(record{Marker: m.Boot})
	}
	if m.Change != nil {
		c.change(*m.Change)
	}
	c.handOver(m.HandTo)
}

func (c *Core) enqueue(command []byte) error {
	lead := &c.lead
	if lead.waitingBytes+len(command) > maxWaitingBytes {
		return ErrBusy
	}
	lead.waiting = append(lead.waiting, command)
	lead.waitingBytes += len(command)
	return nil
}

// logWaiting packs the waiting commands into entries. An entry costs every replica a sync and several messages
// however much it holds, so commands wait for the pace, and for the write under way.
func (c *Core) logWaiting(now time.Time) {
	lead := &c.lead
	commands := len(lead.waiting) > 0 && len(c.checks.unsettled) < maxUnsettled
	if !commands && c.checkToLog().At == 0 || lead.successor != 0 || len(c.disk.pending) > 0 {
		return
	}
	// Each entry costs the leader messages to and from every member, so a large cluster makes fewer.
	paces := max(1, len(c.members.Members)/5)
	if lead.urgent || !commands && c.members.voters() == 1 { // A lone voter's results wait for their check.
		paces--
	}
	if due := lead.lastEntry.Add(c.cfg.Pace * time.Duration(paces)); now.Before(due) {
		c.wakeAt(due)
		return
	}
	if !commands { // No command has come that the check could go with, and the next need not wait for this.
		c.append(record{})
		return
	}
	lead.lastEntry, lead.urgent = now, false
	for len(lead.waiting) > 0 {
		n, size := 0, 0
		for n < min(len(lead.waiting), EntryCommands) && size < maxBatchBytes {
			if c.cfg.Stamp != nil {
				lead.waitingBytes -= len(lead.waiting[n])
				lead.waiting[n] = c.cfg.Stamp(lead.waiting[n])
				lead.waitingBytes += len(lead.waiting[n])
			}
			size += len(lead.waiting[n])
			n++
		}
		c.append(record{Commands: lead.waiting[:n]})
		clear(lead.waiting[:n])
		lead.waiting, lead.waitingBytes = lead.waiting[n:], lead.waitingBytes-size
	}
}

func (c *Core) append(r record) {
	r.Check = c.checkToLog()
	if c.raft.Propose(must(cbor.Marshal(r))) == nil { // refused only when far too much is uncommitted; proposers retry
		c.lead.checked = max(c.lead.checked, r.Check.At)
	}
}

// change puts a member list on trial.
func (c *Core) change(next Membership) {
	if next.Version != c.members.Version+1 || c.lead.successor != 0 || !c.quorumReachable(next) {
		return
	}
	if !next.isVoter(c.cfg.ID) {
		c.Resign() // the successor makes the change
		return
	}
	for _, member := range next.Members {
		f := c.lead.followers[member.ID]
		if member.Voter && !c.members.isVoter(member.ID) && (!f.sure || !c.reachable(f)) {
			return
		}
	}
	if c.lead.trial == nil {
		c.lead.trial = &trial{index: c.disk.last + 1}
		c.append(record{})
	}
	c.lead.trial.next, c.lead.trial.asked = next, c.ticks
}

// finishChange logs the member list that is on trial, once a quorum of it has written the trial's entry.
// The library drops it unless every earlier one in the log has been adopted.
func (c *Core) finishChange() {
	t := c.lead.trial
	switch {
	case t == nil:
	case c.ticks-t.asked > maxElectionTicks || t.next.Version != c.members.Version+1 || c.lead.successor != 0:
		c.lead.trial = nil
	case c.agreedBy(t.next, all, func(f follower) uint64 { return f.match }) >= t.index:
		c.lead.trial = nil
		_ = c.raft.ProposeConfChange(&pb.ConfChange{Type: pb.ConfChangeUpdateNode.Enum(), Context: must(cbor.Marshal(t.next))})
	}
}

// acknowledged takes a follower's answer.
func (c *Core) acknowledged(m Message) {
	if _, member := c.members.Find(m.From); !member || !c.leads() || m.Raft.GetTerm() != c.term {
		c.step(m.Raft)
		return
	}
	lead := &c.lead
	f := lead.followers[m.From]
	if f.boot != m.Boot {
		if f.boot != 0 { // it has restarted, and may have lost what the library believes it holds
			c.track(m.From, false)
			c.track(m.From, true)
		}
		f = follower{boot: m.Boot}
	}
	f.sure, f.heard, f.echo = f.sure || m.Sure, c.ticks, max(f.echo, m.Echo)
	f.leaving, f.down = f.leaving || m.Leaving, false
	round := roundOf(m.Raft)
	f.read = max(f.read, round)
	if accepts(m.Raft) {
		f.match = max(f.match, m.Raft.GetIndex())
	}
	if lead.followers == nil {
		lead.followers = map[NodeID]follower{}
	}
	lead.followers[m.From] = f
	if round == 0 { // the library would follow each such answer with an empty append
		c.step(m.Raft)
	}
}

// agreedBy applies the quorum rule to one measure of the followers. The leader has reached own.
func (c *Core) agreedBy(m Membership, own uint64, measure func(follower) uint64) uint64 {
	in := func(then census) uint64 {
		return c.agreed(m, func(id NodeID) (uint64, bool) {
			if id == c.cfg.ID {
				return own, c.sure
			}
			f, since := then.followers[id], c.lead.followers[id]
			if !f.sure && (since.boot != f.boot || then.at-since.echo > voteLifetime) {
				return 0, false // or disks that went back one by one, each repaired in turn, could add up to every voter
			}
			return measure(f), f.sure
		})
	}
	return max(in(census{c.uptime, c.lead.followers}), in(c.lead.census))
}

// tally tells the library what a quorum holds. The library waits for our own disk itself.
func (c *Core) tally() {
	lead := &c.lead
	if match := min(c.disk.last, c.agreedBy(c.members, all, func(f follower) uint64 { return f.match })); match > lead.match {
		lead.match = match
		c.speak(pb.MsgAppResp, c.term, &pb.Message{Index: new(match)})
	}
}

func (c *Core) reachable(f follower) bool {
	return f.boot != 0 && !f.down && c.ticks-f.heard < minElectionTicks
}

func (c *Core) quorumReachable(m Membership) bool {
	return all == c.agreed(m, func(id NodeID) (uint64, bool) {
		if id == c.cfg.ID {
			return all, c.sure
		}
		if f := c.lead.followers[id]; c.reachable(f) {
			return all, f.sure
		}
		return 0, false
	})
}

func (c *Core) tickLeader() {
	lead := &c.lead
	answerTime := c.quorumTime()
	if c.quorumReachable(c.members) || c.ticks-lead.began < uint64(answerTime/TickInterval) {
		c.speak(pb.MsgHeartbeatResp, c.term, &pb.Message{})
	}
	if c.uptime-lead.census.at > max(answerTime, voteLifetime) {
		lead.census = census{c.uptime, maps.Clone(lead.followers)}
	}
	if c.ticks >= lead.handOverEnds {
		lead.successor = 0
	}
	c.yieldIfSlow()
	c.finishChange()
	for _, id := range c.cfg.Gone {
		if next, err := c.members.Without(id); err == nil && c.ticks%retryTicks == 0 {
			c.change(next)
		}
	}
	c.raft.Tick()
	c.observe()
	if !c.leads() {
		c.cfg.Log.Warn("stepped down: no quorum answers")
		c.sendVoters(Message{SteppedDown: c.term})
	}
}

func (c *Core) fitToLead(id NodeID) bool {
	f := c.lead.followers[id]
	return c.members.isVoter(id) && f.sure && !f.leaving && c.reachable(f)
}

// handOver replaces the library's leadership transfer, which refuses what it takes for a learner.
func (c *Core) handOver(to NodeID) {
	if lead := &c.lead; lead.successor == 0 && c.fitToLead(to) {
		lead.successor, lead.successorTold, lead.handOverEnds = to, false, c.ticks+maxElectionTicks
	}
}

// tellSuccessor starts the successor's campaign once the whole log is on its way there. To wait for its
// answer would cost a slow leader another round trip.
func (c *Core) tellSuccessor() {
	if lead := &c.lead; lead.successor != 0 && !lead.successorTold && c.sentAll(lead.successor) {
		lead.successorTold = true
		c.send(lead.successor, Message{Raft: &pb.Message{Type: pb.MsgTimeoutNow.Enum(), From: new(uint64(c.cfg.ID)), Term: new(c.term)}})
	}
}

func (c *Core) sentAll(to NodeID) bool {
	p := c.progress(to)
	return p.State == tracker.StateReplicate && p.Next > c.disk.last
}

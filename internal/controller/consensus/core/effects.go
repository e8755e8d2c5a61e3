package core

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// Effects is work for the driver. The three lists are independent; the last two are each done in order.
type Effects struct {
	Messages []Message // send now
	Writes   []Write   // make durable, then call Written
	Tasks    []Task    // give to the machine
	Settled  Settled   // zero unless it has moved on
	// Confirmed, unless zero, is a batch of reads for which a quorum has now answered. The machine may be far from completing it.
	Confirmed Ticket
	Wake      time.Time // unless zero, call Effects again then
}

// Write is one atomic change to the data disk.
type Write struct {
	Hard *pb.HardState
	// Snapshot, unless its index is 0, becomes the start of the log. Its data is already durable.
	Snapshot Position
	// Replace says that the snapshot came from the leader, and the entries after it go too.
	Replace bool
	// Entries replace all from the first one's index on.
	Entries []*pb.Entry
}

// Task is one step for the machine. Exactly one of Last, Restore and Keep is set. The driver then calls Applied for the first, and Loaded for the second.
type Task struct {
	Last     Position // the machine stands here after Commands, which may be empty
	Commands [][]byte
	Checked  uint64   // the At of the last check that was logged with Commands, or zero
	Restore  Position // load this snapshot
	Keep     Position // snapshots older than this one are no longer needed
}

// disk follows the writes that the driver has in hand.
type disk struct {
	pending  []pendingWrite
	later    pendingWrite // put off, by a member with no vote
	last     uint64       // the log's last index, durable or not
	snapshot uint64       // the newest snapshot's index, durable or not
	previous uint64       // the durable snapshot's index
}

type pendingWrite struct {
	Write
	issued   time.Duration // uptime
	answers  []Message     // what may be said only once the write is durable
	mirrored bool          // memory has its entries already
}

// answer adds one. An acceptance of entries takes the place of the one before it, which it implies.
func (w *pendingWrite) answer(m Message) {
	if n := len(w.answers); n > 0 {
		last := w.answers[n-1].Raft
		if accepts(last) && accepts(m.Raft) && last.GetTerm() == m.Raft.GetTerm() && last.GetTo() == m.Raft.GetTo() && last.GetIndex() <= m.Raft.GetIndex() {
			w.answers = w.answers[:n-1]
		}
	}
	w.answers = append(w.answers, m)
}

func accepts(m *pb.Message) bool { return m.GetType() == pb.MsgAppResp && !m.GetReject() }

func (c *Core) load(saved Saved) error {
	c.log = memoryLog{raft.NewMemoryStorage(), c}
	start := saved.Snapshot.Index
	c.handed = start
	c.disk = disk{last: start + uint64(len(saved.Entries)), snapshot: start, previous: start}
	for i, e := range saved.Entries {
		if want := start + 1 + uint64(i); e.GetIndex() != want {
			return fmt.Errorf("the log is corrupt: entry %d is missing", want)
		}
	}
	if commit := saved.Hard.GetCommit(); commit < start || commit > c.disk.last {
		return fmt.Errorf("the log is corrupt: it holds entries %d to %d, but says that %d is committed", start, c.disk.last, commit)
	}
	return errors.Join(c.log.ApplySnapshot(saved.Snapshot.asSnapshot()), c.log.Append(saved.Entries))
}

func (p Position) asSnapshot() *pb.Snapshot {
	return &pb.Snapshot{Metadata: &pb.SnapshotMetadata{Index: new(p.Index), Term: new(p.Term)}}
}

// Effects returns the work that has come up since the last call. now must be read before any of it is done.
func (c *Core) Effects(now time.Time) Effects {
	c.uptime = now.Sub(c.started)
	for c.err == nil {
		c.fillVacancy()
		c.forward(now)
		c.settle(now)
		if c.leads() {
			c.tally()
			c.logWaiting(now)
		}
		if !c.raft.HasReady() {
			c.tellSuccessor()
			c.sendCommitted()
			c.advanceReads(now)
			break
		}
		ready := c.raft.Ready()
		if ready.HardState != nil {
			c.hard = ready.HardState
		}
		for _, m := range ready.Messages {
			c.route(now, m, &ready)
		}
	}
	if k := &c.checks; k.settled != k.reported {
		c.out.Settled, k.reported = k.settled, k.settled
	}
	out := c.out
	c.out = Effects{}
	return out
}

func (c *Core) route(now time.Time, m *pb.Message, ready *raft.Ready) {
	to, kind := NodeID(m.GetTo()), m.GetType()
	switch {
	case kind == pb.MsgStorageAppend:
		c.write(m, ready)
	case kind == pb.MsgStorageApply:
		c.hand(m)
		c.pulse = pulse{committed: now}
	case kind == pb.MsgPreVote || kind == pb.MsgVote:
		c.requestVotes(now, m)
	case m.GetTo() == proxy:
	case kind == pb.MsgApp && c.Leads(m.GetTerm()) && (!c.members.isVoter(to) || c.lead.held[to] != nil):
		c.lighten(m)
		c.holdBack(m)
	case kind == pb.MsgSnap:
		c.send(to, Message{Raft: m, Members: new(c.members)})
	default:
		c.lighten(m)
		c.send(to, Message{Raft: m})
	}
}

// write queues a change to the log. A new commit index alone is not worth a write, and waits for the next.
func (c *Core) write(m *pb.Message, ready *raft.Ready) {
	d := &c.disk
	w := Write{Hard: c.hard, Entries: m.GetEntries()}
	if meta := m.GetSnapshot().GetMetadata(); meta != nil {
		w.Snapshot, w.Replace = Position{meta.GetIndex(), meta.GetTerm()}, true
		d.last, d.snapshot = w.Snapshot.Index, w.Snapshot.Index
	}
	for _, e := range w.Entries {
		d.last = e.GetIndex()
		if len(e.GetData()) > maxBatchBytes {
			c.lead.large = d.last
		}
	}
	var answers []Message
	streamed := c.election.inStep
	for _, r := range m.GetResponses() {
		if r.GetType() == pb.MsgAppResp {
			c.election.inStep = accepts(r) && r.GetTerm() == c.term
			streamed = streamed && c.election.inStep
		}
		if accepts(r) && r.GetTerm() == c.term && !c.leads() {
			if r.GetIndex() == c.election.matched && ready.HardState != nil {
				continue // it only told of a commit; a leader that lacks our answer asks again without one
			}
			c.election.matched = max(c.election.matched, r.GetIndex())
		}
		answers = append(answers, c.seal(NodeID(r.GetTo()), Message{Raft: r}))
	}
	if streamed && c.mayPutOff(w) {
		c.putOff(w, answers)
		return
	}
	if ready.MustSync || w.Replace {
		c.issue(w)
	}
	if len(answers) > 0 {
		c.catchUpDisk()
	}
	if n := len(d.pending); n > 0 {
		d.pending[n-1].answers = append(d.pending[n-1].answers, answers...)
	} else {
		c.release(answers)
	}
}

func (c *Core) issue(w Write) {
	c.catchUpDisk()
	c.disk.pending = append(c.disk.pending, pendingWrite{Write: w, issued: c.uptime})
	c.out.Writes = append(c.out.Writes, w)
}

func (c *Core) release(answers []Message) {
	for _, m := range answers {
		if m.To == c.cfg.ID {
			c.step(m.Raft)
		} else {
			c.out.Messages = append(c.out.Messages, m)
		}
	}
}

// Written reports that the n oldest writes in the driver's hands are durable.
func (c *Core) Written(n int) {
	d := &c.disk
	for range n {
		w := d.pending[0]
		d.pending[0] = pendingWrite{}
		d.pending = d.pending[1:]
		c.speed.writes = [2]time.Duration{c.uptime - w.issued, c.speed.writes[0]}
		if w.mirrored {
			w.Entries = nil
		}
		if err := c.record(w.Write); err != nil {
			c.err = err
			return
		}
		c.release(w.answers)
	}
}

// record mirrors a durable write in memory.
func (c *Core) record(w Write) error {
	if w.Snapshot.Index == 0 {
		return c.log.Append(w.Entries)
	}
	previous := c.disk.previous
	c.disk.previous = w.Snapshot.Index
	if w.Replace {
		c.handed = w.Snapshot.Index
		c.out.Tasks = append(c.out.Tasks, Task{Restore: w.Snapshot}, Task{Keep: w.Snapshot})
		return errors.Join(c.log.ApplySnapshot(w.Snapshot.asSnapshot()), c.log.Append(w.Entries))
	}
	c.out.Tasks = append(c.out.Tasks, Task{Keep: w.Snapshot})
	// Memory keeps the entries since the snapshot before, so that a follower that is a little behind, or
	// still loading that one, needs no new snapshot.
	if err := c.log.Compact(previous); err != nil && !errors.Is(err, raft.ErrCompacted) {
		return err
	}
	_, err := c.log.CreateSnapshot(w.Snapshot.Index, nil, nil)
	return err
}

// Snapshotted reports that a snapshot of the machine at a Task's Last is durable.
func (c *Core) Snapshotted(at Position) {
	if at.Index > c.disk.snapshot {
		c.disk.snapshot = at.Index
		c.issue(Write{Hard: c.hard, Snapshot: at})
	}
}

// hand passes on committed entries. Markers and member lists take effect here, not behind a slow machine.
func (c *Core) hand(m *pb.Message) {
	var task Task
	for _, e := range m.GetEntries() {
		r, members, err := decodeEntry(e)
		if err != nil {
			c.err = err
			return
		}
		if members != nil {
			c.adopt(*members)
		}
		if r.Marker == c.boot && !c.sure {
			c.sure, c.sureTerm = true, c.term
			c.cfg.Log.Info("caught up with the cluster", "index", e.GetIndex())
		}
		if len(task.Commands) > 0 && len(task.Commands)+len(r.Commands) > EntryCommands {
			c.out.Tasks, task = append(c.out.Tasks, task), Task{}
		}
		task.Commands = append(task.Commands, r.Commands...)
		if r.Check != (Check{}) {
			c.checks.expected, task.Checked = append(c.checks.expected, r.Check), r.Check.At
		}
		task.Last = Position{e.GetIndex(), e.GetTerm()}
	}
	c.handed = task.Last.Index
	c.out.Tasks = append(c.out.Tasks, task)
	for _, done := range m.GetResponses() {
		c.step(done)
	}
}

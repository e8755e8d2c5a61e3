package core

import (
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-cloud/palisade/internal/core/timing"
)

// No commit waits for a member with no vote, so it need not cost what a voter does: two messages, a sync and an answer
// for each entry. It is sent an entry once that is committed, applies it at once, and writes and answers once a tick.

// holdBack adds an append to what a member with no vote has yet to be sent. One that does not follow on is the library's fresh start.
func (c *Core) holdBack(m *pb.Message) {
	to := NodeID(m.GetTo())
	if held := c.lead.held[to]; held != nil && m.GetIndex() == held.GetIndex()+uint64(len(held.GetEntries())) {
		held.Entries = append(held.Entries, m.GetEntries()...)
		return
	}
	if c.lead.held == nil {
		c.lead.held = map[NodeID]*pb.Message{}
	}
	m.Entries = slices.Clip(m.GetEntries()) // they are part of the library's log
	c.lead.held[to] = m
}

// sendCommitted sends the part of each held append that has been committed. A member that has gained a vote gets it all.
func (c *Core) sendCommitted() {
	commit := c.hard.GetCommit()
	for _, member := range c.members.Members {
		held := c.lead.held[member.ID]
		if held == nil {
			continue
		}
		after := held.GetIndex()
		switch {
		case member.Voter || after+uint64(len(held.GetEntries())) <= commit:
			delete(c.lead.held, member.ID)
		case after < commit:
			n := commit - after
			c.lead.held[member.ID] = &pb.Message{
				Type: held.Type, From: held.From, To: held.To, Term: held.Term,
				Index: new(commit), LogTerm: held.Entries[n-1].Term, Entries: held.Entries[n:],
			}
			held.Entries = held.Entries[:n]
		default:
			continue
		}
		held.Commit = new(commit)
		c.send(member.ID, Message{Raft: held})
	}
}

// mayPutOff reports whether a write may count as done before it is. Memory must not get ahead of a write that it has
// yet to mirror, nor far ahead of a disk that hangs.
func (c *Core) mayPutOff(w Write) bool {
	n := len(w.Entries)
	return n > 0 && w.Entries[n-1].GetIndex() <= w.Hard.GetCommit() && !w.Replace &&
		!c.members.isVoter(c.cfg.ID) && !c.leaving && c.diskTime() < timing.SlowCommit &&
		!slices.ContainsFunc(c.disk.pending, func(p pendingWrite) bool { return !p.mirrored })
}

// putOff takes committed entries into memory, and leaves their write, and the answers to the leader, for catchUpDisk.
func (c *Core) putOff(w Write, answers []Message) {
	c.err = c.log.Append(w.Entries)
	if c.err != nil {
		return
	}
	later := &c.disk.later
	later.Hard, later.Entries = w.Hard, append(later.Entries, w.Entries...)
	for _, m := range answers {
		if m.To == c.cfg.ID {
			c.step(m.Raft)
		} else {
			later.answer(m)
		}
	}
}

// catchUpDisk issues the write that was put off, if any.
func (c *Core) catchUpDisk() {
	d := &c.disk
	if len(d.later.Entries) > 0 {
		d.later.issued, d.later.mirrored = c.uptime, true
		d.pending, c.out.Writes = append(d.pending, d.later), append(c.out.Writes, d.later.Write)
		d.later = pendingWrite{}
	}
}

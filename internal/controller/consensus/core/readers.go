package core

import (
	"encoding/binary"
	"slices"
	"time"

	pb "go.etcd.io/raft/v3/raftpb"
)

// readers are the batches of reads that a leader has yet to answer. It may answer one once a quorum has been in its term
// since the batch began, since no later leader can then have committed before that. All members' batches share one round
// of heartbeats. A sure voter's own request shows as much as its answer would, so among three voters it needs no round.
type readers struct {
	waiting []reader
	round   uint64 // the last that was begun
	pacer   pacer
}

type reader struct {
	from   NodeID
	answer ReadIndex
	round  uint64 // the first that was begun after the request came
	inTerm bool   // its sender was sure, and in this term
}

// maxReaders is seconds' worth of repeated requests, which gather while a new leader cannot commit.
const maxReaders = 1024

func (c *Core) noteRead(m Message) {
	r := &c.lead.readers
	r.waiting = append(r.waiting[max(len(r.waiting)-maxReaders, 0):], reader{
		from: m.From, answer: ReadIndex{Boot: m.Boot, Ticket: m.Read.Ticket},
		round: r.round + 1, inTerm: m.Sure && m.Read.Term == c.term,
	})
}

func (c *Core) answerReads() {
	r, commit := &c.lead.readers, c.hard.GetCommit()
	if len(r.waiting) == 0 {
		return
	}
	if term, _ := c.log.Term(commit); term != c.term {
		return // it does not know yet how far earlier leaders committed
	}
	confirmed := c.agreedBy(c.members, all, func(f follower) uint64 { return f.read })
	for i := range r.waiting {
		if answer := &r.waiting[i].answer; answer.Index == 0 {
			answer.Index = commit // a later one would only have the reader wait for more entries
		}
	}
	r.waiting = slices.DeleteFunc(r.waiting, func(w reader) bool {
		switch {
		case confirmed < w.round && (!w.inTerm || c.confirmedWith(w.from) < w.round):
			return false
		case w.from == c.cfg.ID:
			c.confirmRead(w.answer)
		default:
			c.send(w.from, Message{ReadIndex: new(w.answer)})
		}
		return true
	})
}

// confirmedWith is the last round that a quorum has answered, if one sure voter need not.
func (c *Core) confirmedWith(asker NodeID) uint64 {
	return c.agreed(c.members, func(id NodeID) (uint64, bool) {
		switch f := c.lead.followers[id]; {
		case id == c.cfg.ID:
			return all, c.sure
		case id == asker:
			return all, true
		case f.sure:
			return f.read, true
		default:
			return 0, false
		}
	})
}

func (c *Core) beginRound(now time.Time) {
	r := &c.lead.readers
	if n := len(r.waiting); n == 0 || r.waiting[n-1].round <= r.round || !c.mayGo(&r.pacer, now, readsPerPace) {
		return
	}
	r.round++
	c.sendVoters(Message{Raft: &pb.Message{
		Type: pb.MsgHeartbeat.Enum(), From: new(uint64(c.cfg.ID)), Term: new(c.term), Context: binary.LittleEndian.AppendUint64(nil, r.round),
	}})
}

// roundOf is the round that a follower's message answers, or 0.
func roundOf(m *pb.Message) uint64 {
	if round := m.GetContext(); len(round) == 8 {
		return binary.LittleEndian.Uint64(round)
	}
	return 0
}

package core

import (
	"fmt"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
)

// proxy is the Raft id that speaks for the quorum. The library can count only plain majorities, so it is told
// that the voters are this replica and the proxy, and that every other member is a learner. It then needs the
// proxy's word to win an election, commit an entry, confirm a read or stay leader, and the core gives that
// word only when agreed says so.
const proxy = raft.LocalApplyThread - 1

// all is the value of a voter that agrees to anything, as a replica does with itself.
const all = math.MaxUint64

// agreed returns the highest value that a quorum has reached: a majority of all voters, counting only sure
// ones, or else every voter that has not been declared gone.
func (c *Core) agreed(m Membership, reached func(NodeID) (value uint64, sure bool)) uint64 {
	byEvery := uint64(all)
	bySure := make([]uint64, 0, 8)
	for _, member := range m.Members {
		if !member.Voter {
			continue
		}
		value, sure := reached(member.ID)
		if sure {
			bySure = append(bySure, value)
		}
		if !slices.Contains(c.cfg.Gone, member.ID) {
			byEvery = min(byEvery, value)
		}
	}
	majority := m.voters()/2 + 1
	if c.remaining(m) < majority {
		byEvery = 0
	}
	if len(bySure) < majority {
		return byEvery
	}
	slices.Sort(bySure)
	return max(byEvery, bySure[len(bySure)-majority])
}

// remaining counts the voters that have not been declared gone.
func (c *Core) remaining(m Membership) int {
	n := 0
	for _, member := range m.Members {
		if member.Voter && !slices.Contains(c.cfg.Gone, member.ID) {
			n++
		}
	}
	return n
}

func (c *Core) checkGone() error {
	if slices.Contains(c.cfg.Gone, c.cfg.ID) {
		return fmt.Errorf("replica %d cannot declare itself gone", c.cfg.ID)
	}
	for _, id := range c.cfg.Gone {
		if _, ok := c.members.Find(id); !ok && !slices.Contains(c.members.Removed, id) {
			return fmt.Errorf("replica %d is declared gone, but was never a member", id)
		}
	}
	if left, voters := c.remaining(c.members), c.members.voters(); left <= voters/2 {
		return fmt.Errorf("only %d of %d voters would remain, and they may lack acknowledged changes: restore a backup as a new cluster instead", left, voters)
	}
	return nil
}

// shape is the configuration that the library is given.
func (c *Core) shape() *pb.ConfState {
	shape := &pb.ConfState{Voters: []uint64{uint64(c.cfg.ID), proxy}, AutoLeave: new(false)}
	for _, member := range c.members.Members {
		if member.ID != c.cfg.ID {
			shape.Learners = append(shape.Learners, uint64(member.ID))
		}
	}
	return shape
}

// track makes the library replicate to id, or with on false forget it.
func (c *Core) track(id NodeID, on bool) {
	kind := pb.ConfChangeRemoveNode
	if on {
		kind = pb.ConfChangeAddLearnerNode
	}
	c.raft.ApplyConfChange(&pb.ConfChange{Type: kind.Enum(), NodeId: new(uint64(id))})
}

// speak hands the library an answer of the quorum.
func (c *Core) speak(kind pb.MessageType, term uint64, m *pb.Message) {
	m.Type, m.From, m.Term = kind.Enum(), new(proxy), new(term)
	c.step(m)
}

// memoryLog is the durable part of the log, with shape as its configuration.
type memoryLog struct {
	*raft.MemoryStorage
	core *Core
}

func (l memoryLog) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return l.core.hard, l.core.shape(), nil
}

// Heard notes that a replica runs. If it was declared gone and is still a member, the operator was mistaken:
// to go on believing that would weaken the quorum, and one day remove a healthy voter.
func (c *Core) Heard(id NodeID) {
	if !slices.Contains(c.cfg.Gone, id) || !c.members.isVoter(id) {
		return
	}
	c.cfg.Gone = slices.DeleteFunc(slices.Clone(c.cfg.Gone), func(gone NodeID) bool { return gone == id })
	c.cfg.Log.Warn("a voter that was declared gone has returned, and counts again", "replica", id)
	if c.cfg.Returned != nil {
		c.cfg.Returned(id)
	}
}

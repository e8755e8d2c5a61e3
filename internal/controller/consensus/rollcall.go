package consensus

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/release"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// LagAllowed is how long a commit may take, or a member may take to apply it, in a cluster that is only busy.
	LagAllowed = 1500 * time.Millisecond
	// answerTime is how long a checkup gives members to answer.
	answerTime = 500 * time.Millisecond
	// stuckWrite is longer than a disk may take over a write, and short enough that one has shown by the end of LagAllowed.
	stuckWrite = time.Second
)

// standing is what a replica says of itself to another.
func (n *Node) standing(purpose lane) hello {
	status := n.Status()
	return hello{
		Protocol: protocolVersion, Cluster: n.cfg.Cluster, Lane: purpose, Addr: n.transport.address(n.cfg.ID), Release: release.Number,
		Sure: status.Sure, Commit: status.Commit, Applied: new(n.appliedIndex.Load()), DiskStuck: status.Writing >= stuckWrite,
	}
}

// RollCall asks every member, this one included, how it stands now, and returns when all have answered or failed
// to, or ctx ends. Status is no substitute before stopping a voter: only the leader's has Peers, and those may be
// a timeout old. Behind counts the entries that were committed here before the call, and that a member has yet to apply.
func (n *Node) RollCall(ctx context.Context) []Peer { return n.rollCall(ctx, n.Status().Commit) }

func (n *Node) rollCall(ctx context.Context, commit uint64) []Peer {
	members := n.Status().Members
	answers, peers := make(chan *conn, len(members)), make([]Peer, len(members))
	heard := func(id NodeID, said hello) {
		reached := said.Commit
		if said.Applied != nil {
			reached = *said.Applied
		}
		peers[slices.IndexFunc(peers, func(p Peer) bool { return p.ID == id })] = Peer{
			ID: id, Reachable: true, Sure: said.Sure, Behind: commit - min(reached, commit), Release: said.Release, DiskStuck: said.DiskStuck,
		}
	}
	asked := 0
	for i, member := range members {
		if peers[i].ID = member.ID; member.ID == n.cfg.ID {
			if n.Err() == nil {
				heard(member.ID, n.standing(sideLane))
			}
			continue
		}
		asked++
		go func() { // the hello holds the answer, and dial gives up by itself
			c, err := n.transport.dial(member.ID, sideLane)
			if err == nil {
				c.close()
			}
			answers <- c
		}()
	}
	for ; asked > 0 && ctx.Err() == nil; asked-- {
		select {
		case <-ctx.Done():
		case c := <-answers:
			if c != nil {
				heard(c.peer, c.said)
			}
		}
	}
	return peers
}

// Checkup is a roll call that follows a commit. A member is Behind only if it has not applied that within LagAllowed.
func (n *Node) Checkup(ctx context.Context) (commits bool, peers []Peer) {
	began := time.Now()
	commits = n.Commits(ctx)
	for commit := n.Status().Commit; ; {
		round, cancel := context.WithTimeout(ctx, answerTime)
		peers = n.rollCall(round, commit)
		if cancel(); !slices.ContainsFunc(peers, func(p Peer) bool { return p.Behind > 0 }) || !rest(ctx, began) {
			return commits, peers
		}
	}
}

// Commits reports whether entries commit and reach this replica's disk. It waits up to LagAllowed for one.
func (n *Node) Commits(ctx context.Context) bool {
	for began := time.Now(); ; {
		if beats, _ := n.pulse(); beats || !rest(ctx, began) {
			return beats
		}
	}
}

// CommitWait is how long this replica has waited for an entry to commit. It does not wait itself: a call asks
// for an entry if none has committed lately, and later calls tell what came of that.
func (n *Node) CommitWait() time.Duration {
	_, awaited := n.pulse()
	return awaited
}

func (n *Node) pulse() (beats bool, awaited time.Duration) {
	n.post(func(now time.Time) { beats, awaited = n.core.Pulse(now) })
	return beats, awaited
}

// rest pauses between two looks, the longer the longer it has been since the first. It is false once LagAllowed is over.
func rest(ctx context.Context, began time.Time) bool {
	spent := time.Since(began)
	return spent < LagAllowed && pause.For(ctx, min(max(spent/2, pace), LagAllowed-spent)) == nil
}

package consensus

import (
	"context"
	"sync"
	"time"

	"github.com/palisade-cloud/palisade/internal/core/release"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

const (
	// LagAllowed is how long a commit may take, or a member may take to apply it or to answer, in a cluster that is only busy.
	LagAllowed = 1500 * time.Millisecond
	// stuckWrite is longer than a disk may take over a write, and short enough that one has shown by the end of LagAllowed.
	stuckWrite = time.Second
)

// standing is what a replica says of itself to another.
func (n *Node) standing(purpose lane) hello {
	status := n.Status()
	said := hello{
		Protocol: n.cfg.protocol(), Cluster: n.cfg.Cluster, Lane: purpose, Addr: n.transport.address(n.cfg.ID), Release: release.Number, Imported: n.cfg.Imported,
		Sure: status.Sure, Commit: status.Commit, Applied: n.appliedIndex.Load(), DiskStuck: status.Writing >= stuckWrite, Checked: n.shown.Load().Agreed,
	}
	if err := n.Halted(); err != nil {
		said.Halted = err.Error()
	}
	return said
}

// RollCall asks every member, this one included, how it stands now, and returns when all have answered or failed
// to, or ctx ends. Status is no substitute before stopping a voter: only the leader's has Peers, and those may be
// a timeout old. Behind counts the entries that were committed here before the call, and that a member has yet to apply.
func (n *Node) RollCall(ctx context.Context) []Peer {
	commit := n.Status().Commit
	return n.eachMember(func(id NodeID) Peer { return peerOf(id, n.ask(ctx, id), commit) })
}

// Checkup is a roll call that follows a commit. A member is Behind only if it has not applied that within LagAllowed.
// Each is asked at its own pace, so a silent one costs the others no second look.
func (n *Node) Checkup(ctx context.Context) (commits bool, peers []Peer) {
	began := time.Now()
	committed := sync.OnceValues(func() (bool, uint64) { return n.Commits(ctx), n.Status().Commit })
	go committed()
	look := func(id NodeID) *hello {
		ctx, cancel := context.WithTimeout(ctx, LagAllowed)
		defer cancel()
		return n.ask(ctx, id)
	}
	peers = n.eachMember(func(id NodeID) Peer {
		said := look(id)
		commits, commit := committed()
		if said != nil && (!commits || peerOf(id, said, commit).Behind > 0) { // that answer is older than the wait
			said = look(id)
		}
		for peerOf(id, said, commit).Behind > 0 && rest(ctx, began) {
			said = look(id)
		}
		return peerOf(id, said, commit)
	})
	commits, _ = committed()
	return commits, peers
}

func (n *Node) eachMember(find func(NodeID) Peer) []Peer {
	members := n.Status().Members
	peers := make([]Peer, len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() { peers[i] = find(member.ID) })
	}
	asking.Wait()
	return peers
}

// ask returns how a member says that it stands, or nil if it does not answer before ctx ends. That takes three round trips.
func (n *Node) ask(ctx context.Context, id NodeID) *hello {
	if id == n.cfg.ID {
		if n.Err() != nil {
			return nil
		}
		return new(n.standing(sideLane))
	}
	c := n.transport.dialWithin(ctx, id, sideLane)
	if c == nil {
		return nil
	}
	c.close()
	return &c.said
}

// dialWithin returns a connection that ends with ctx, or nil.
func (t *transport) dialWithin(ctx context.Context, id NodeID, purpose lane) *conn {
	dialled := make(chan *conn, 1)
	go func() { // dial gives up by itself
		defer close(dialled)
		if c, err := t.dial(id, purpose); err == nil {
			stop := context.AfterFunc(ctx, c.close)
			context.AfterFunc(c.ctx, func() { stop() }) // ctx may last for ever
			dialled <- c
		}
	}()
	select {
	case <-ctx.Done():
		return nil
	case c := <-dialled:
		return c
	}
}

func peerOf(id NodeID, said *hello, commit uint64) Peer {
	if said == nil {
		return Peer{ID: id}
	}
	reached := said.Applied
	return Peer{ID: id, Reachable: true, Sure: said.Sure, Behind: commit - min(reached, commit), Release: said.Release, DiskStuck: said.DiskStuck, Halted: said.Halted, Checked: said.Checked}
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

package consensus

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/internal/core/release"
)

// RollCall asks every member, this one included, how it stands now, and returns when all have answered or failed
// to, or ctx ends. Status is no substitute before stopping a voter: only the leader's has Peers, and those may be
// a timeout old. Behind counts from the highest commit index among the answers.
func (n *Node) RollCall(ctx context.Context) []Peer {
	status := n.Status()
	answers := make(chan *conn, len(status.Members))
	peers, commits := make([]Peer, len(status.Members)), make([]uint64, len(status.Members))
	asked := 0
	for i, member := range status.Members {
		if peers[i].ID = member.ID; member.ID == n.cfg.ID {
			peers[i].Reachable, peers[i].Sure, commits[i] = n.Err() == nil, n.Err() == nil && status.Sure, status.Commit
			peers[i].Release = release.Number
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
				i := slices.IndexFunc(peers, func(p Peer) bool { return p.ID == c.peer })
				peers[i].Reachable, peers[i].Sure, commits[i] = true, c.said.Sure, c.said.Commit
				peers[i].Release = c.said.Release
			}
		}
	}
	for i := range peers {
		if peers[i].Reachable {
			peers[i].Behind = slices.Max(commits) - commits[i]
		}
	}
	return peers
}

package controller

import (
	"context"
	"errors"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/controller/usage"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// newUsageKeeper comes after openHistory, whose way to the other controllers it shares.
func (c *controller) newUsageKeeper() *usage.Keeper {
	return usage.NewKeeper(c.Node.OpenUsage(c.Log), usage.Config{
		Time: c.reading, Sighting: c.Sighting, CallHost: c.CallHost, Peers: c.usagePeers, Client: c.history.peers, Secret: c.Node.HistorySecret(),
		Read: func(ctx context.Context) (*store.View, error) {
			err := c.readLog(ctx)
			if err == nil && c.Present().Guessed {
				err = errors.New(model.NoTime)
			}
			return c.replica.State(), err
		},
		NoteEpochs: func(ctx context.Context, former []id.Epoch) {
			_, _ = c.Submit(ctx, &apply.Command{FormerEpochs: former}) // else next time
		},
		Term: func() (uint64, bool) {
			l := c.leadership.Load()
			return l.term, l.leader == c.Node.ID
		},
	})
}

func (c *controller) usagePeers() (others []usage.Peer, needed int) {
	status, voters := c.log.Status(), 0
	for _, m := range status.Members {
		if m.Voter {
			voters++
		}
		if m.Voter && m.ID == c.Node.ID {
			needed--
		}
	}
	for _, other := range c.replica.State().Controllers() {
		if m, isMember := status.Find(consensus.NodeID(other.Node)); isMember && m.ID != c.Node.ID {
			others = append(others, usage.Peer{Addr: other.APIAddr, Voter: m.Voter})
		}
	}
	return others, needed + voters/2 + 1
}

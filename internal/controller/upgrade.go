package controller

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// deleteOlderLog keeps the log from before an upgrade until this controller and every voter have caught up with the new one.
func (c *controller) deleteOlderLog(ctx context.Context) {
	for c.Node.KeepsOlderLog() && pause.For(ctx, time.Second) == nil {
		if !c.allHaveCaughtUp(ctx) {
			continue
		}
		if err := c.Node.DeleteOlderLog(); err != nil {
			c.Log.Error("cannot delete the log from before the upgrade", "err", err)
			return
		}
	}
}

func (c *controller) allHaveCaughtUp(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, consensus.LagAllowed)
	defer cancel()
	members := c.log.Status().Membership
	return !slices.ContainsFunc(c.log.RollCall(ctx), func(p consensus.Peer) bool {
		member, _ := members.Find(p.ID)
		return (member.Voter || p.ID == c.Node.ID) && (!p.Sure || p.Halted != "" || p.Checked == 0)
	})
}

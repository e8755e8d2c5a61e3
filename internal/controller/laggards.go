package controller

import (
	"context"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// watchLaggards has the leader log which hosts are slow, so that every replica's placement avoids them.
func (c *controller) watchLaggards(ctx context.Context) {
	var laggards *rollout.Laggards
	for pause.For(ctx, rollout.LaggardsEvery) == nil {
		if c.leadership.Load().leader != c.Node.ID {
			laggards = nil
			continue
		}
		if laggards == nil {
			// The read brings in what the last leader found.
			if c.log.Read(ctx) == nil {
				c.Peek(func(s *store.View) { laggards = rollout.NewLaggards(c.Now(), s.SlowHosts()) })
			}
			continue
		}
		c.replica.ShowTo(c.Now(), laggards)
		found := &model.SlowHosts{Hosts: laggards.Slow()}
		var isNews bool
		c.Peek(func(s *store.View) { isNews = s.SlowHostsChange(found) })
		if isNews {
			brief, cancel := context.WithTimeout(ctx, timing.Lease)
			_, _ = c.Submit(brief, &apply.Command{SlowHosts: found}) // else next time
			cancel()
		}
	}
}

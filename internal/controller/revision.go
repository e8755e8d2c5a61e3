package controller

import (
	"context"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/release"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// reviseLoop has the leader log that this release's rules hold, once every controller says that it runs this release.
func (c *controller) reviseLoop(ctx context.Context) {
	other := func(p consensus.Peer) bool { return p.Release != release.Number }
	for gap := timing.Retry; pause.For(ctx, gap) == nil && !c.submissions.revised.Load(); {
		switch {
		case c.log.Status().Leader != c.Node.ID:
			gap = timing.Retry
		case slices.ContainsFunc(c.log.RollCall(ctx), other):
			gap = min(2*gap, time.Second) // each roll call makes new connections
		default:
			_, _ = c.Submit(ctx, &state.Command{Revise: true}) // else next time
		}
	}
}

// encode returns a command as it is logged, in a form that every controller can read.
func (c *controller) encode(command *state.Command) ([]byte, *state.Error) {
	if !c.submissions.revised.Load() {
		if refusal := command.Unrevise(); refusal != nil {
			return nil, refusal
		}
	}
	return command.Encode(), nil
}

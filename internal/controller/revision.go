package controller

import (
	"context"
	"slices"

	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/release"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/node/pause"
)

// reviseLoop has the leader log that this release's rules hold, once every controller says that it runs this release.
func (c *controller) reviseLoop(ctx context.Context) {
	other := func(p consensus.Peer) bool { return p.Release != release.Number }
	for pause.For(ctx, timing.Retry) == nil && !c.submissions.revised.Load() {
		if c.log.Status().Leader == c.Node.ID && !slices.ContainsFunc(c.log.RollCall(ctx), other) {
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

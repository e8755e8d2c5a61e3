package rules

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

const (
	// To go through longTrial rules and VMs costs about as much as the longest page.
	longTrial = 1000
	// With more than fewEdits, it can cost as much just to count those.
	fewEdits = 8
)

type proposedChange struct {
	frame.InTenant
	Body client.ChangeRequest
}

// trial is the outcome of a dry run, with the state that it was tried on.
type trial struct {
	apply.Preview
	on *store.View
}

func (s routes) dryRunRoutes() {
	frame.Route(s.Server, frame.Op("check-change", "POST "+frame.TenantPath+"/changes/check", frame.Members, "Say whether a change would be refused, and make none"),
		func(ctx context.Context, in *proposedChange) (*frame.Reply[client.Checked], error) {
			tried, err := s.tryEdits(ctx, in.Body.Edits)
			if err != nil {
				return nil, err
			}
			return &frame.Reply[client.Checked]{Body: client.Checked{Version: client.Version(tried.on.Ledger().Version())}}, nil
		})
	frame.Route(s.Server, frame.Op("preview-change", "POST "+frame.TenantPath+"/changes/preview", frame.Members, "Say what a change would open and close, and make none"),
		func(ctx context.Context, in *proposedChange) (*frame.Reply[client.Preview], error) {
			tried, err := s.tryEdits(ctx, in.Body.Edits)
			if err != nil {
				return nil, err
			}
			out := &frame.Reply[client.Preview]{}
			return out, s.Labour(ctx, func() error {
				out.Body = describePreview(tried.on, frame.CallerOf(ctx).Tenant, tried.Preview)
				return nil
			})
		})
}

func (s routes) tryEdits(ctx context.Context, list []client.Edit) (trial, error) {
	change := &change.Change{}
	located, err := edits.Compile(ctx, s.Server, change, list, edits.Condition{}, edits.InEdits)
	if err != nil {
		return trial{}, err
	}
	tried, err := s.dryRun(ctx, change)
	return tried, located(err)
}

// dryRun puts a change through the checks that its commit would meet.
func (s routes) dryRun(ctx context.Context, change *change.Change) (tried trial, _ error) {
	command := &apply.Command{At: s.Now(), Actor: frame.CallerOf(ctx).Token.ID, Change: change}
	if refusal := command.Check(); refusal != nil {
		return trial{}, refusal
	}
	isLong := func(st *store.View) bool {
		return len(change.Edits) > fewEdits || entriesTried(st, change) > frame.LongList || command.Impact(st).Work > longTrial
	}
	err := s.ReadWeighed(ctx, isLong, func(st *store.View) error {
		// A draft copies a group only once, however often the edits go through it.
		if err := frame.CallerOf(ctx).Charge(markCost*min(command.Impact(st).Work, model.MaxRulesPerChange) + triedEntryCost*entriesTried(st, change)); err != nil {
			return err
		}
		preview, refusal := command.DryRun(st)
		if refusal != nil {
			return refusal
		}
		tried = trial{preview, st}
		return nil
	})
	return tried, err
}

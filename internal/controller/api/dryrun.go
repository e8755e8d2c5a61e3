package api

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

const (
	// To go through longTrial rules and VMs costs about as much as the longest page.
	longTrial = 1000
	// With more than fewEdits, it can cost as much just to count those.
	fewEdits = 8
)

type proposedChange struct {
	InTenant
	Body client.ChangeRequest
}

// trial is the outcome of a dry run, with the state that it was tried on.
type trial struct {
	state.Preview
	on *state.State
}

func (s *Server) dryRunRoutes() {
	route(s, op("check-change", "POST "+tenantPath+"/changes/check", members, "Say whether a change would be refused, and make none"),
		func(ctx context.Context, in *proposedChange) (*reply[client.Checked], error) {
			tried, err := s.tryEdits(ctx, in.Body.Edits)
			if err != nil {
				return nil, err
			}
			return &reply[client.Checked]{Body: client.Checked{Version: client.Version(tried.on.Ledger().Version())}}, nil
		})
	route(s, op("preview-change", "POST "+tenantPath+"/changes/preview", members, "Say what a change would open and close, and make none"),
		func(ctx context.Context, in *proposedChange) (*reply[client.Preview], error) {
			tried, err := s.tryEdits(ctx, in.Body.Edits)
			if err != nil {
				return nil, err
			}
			out := &reply[client.Preview]{}
			return out, s.labour(ctx, func() error {
				out.Body = describePreview(tried.on, callerOf(ctx).tenant, tried.Preview)
				return nil
			})
		})
}

func (s *Server) tryEdits(ctx context.Context, edits []client.Edit) (trial, error) {
	change := &state.Change{}
	located, err := s.compileChange(ctx, change, edits, condition{}, inEdits)
	if err != nil {
		return trial{}, err
	}
	tried, err := s.dryRun(ctx, change)
	return tried, located(err)
}

// dryRun puts a change through the checks that its commit would meet.
func (s *Server) dryRun(ctx context.Context, change *state.Change) (tried trial, _ error) {
	command := &state.Command{At: s.now(), Actor: callerOf(ctx).token.ID, Change: change}
	if refusal := command.Check(); refusal != nil {
		return trial{}, refusal
	}
	isLong := func(st *state.State) bool { return len(change.Edits) > fewEdits || st.Impact(command).Work > longTrial }
	err := s.readWeighed(ctx, isLong, func(st *state.State) error {
		// A draft copies a group only once, however often the edits go through it.
		if err := callerOf(ctx).charge(markCost * min(st.Impact(command).Work, state.MaxRulesPerChange)); err != nil {
			return err
		}
		preview, refusal := st.DryRun(command)
		if refusal != nil {
			return refusal
		}
		tried = trial{preview, st}
		return nil
	})
	return tried, err
}

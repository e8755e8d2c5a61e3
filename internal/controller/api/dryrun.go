package api

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

func (s *Server) dryRunRoutes() {
	route(s, op("check-change", "POST "+tenantPath+"/changes/check", members, "Say whether a change would be refused, and make none"),
		func(ctx context.Context, in *struct {
			InTenant
			Body client.ChangeRequest
		}) (*reply[client.Checked], error) {
			change := &state.Change{}
			located, err := s.compileChange(ctx, change, in.Body.Edits, condition{}, inEdits)
			if err != nil {
				return nil, err
			}
			version, err := s.dryRun(ctx, change)
			return &reply[client.Checked]{Body: client.Checked{Version: version}}, located(err)
		})
}

// dryRun puts a change through the checks that its commit would meet, and returns the version that they read.
func (s *Server) dryRun(ctx context.Context, change *state.Change) (version client.Version, _ error) {
	command := &state.Command{At: s.now(), Actor: callerOf(ctx).token.ID, Change: change}
	if refusal := command.Check(); refusal != nil {
		return 0, refusal
	}
	err := s.readInTurn(ctx, func(st *state.State) error {
		version = client.Version(st.Ledger().Version())
		if _, refusal := st.DryRun(command); refusal != nil {
			return refusal
		}
		return nil
	})
	return version, err
}

package edits

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// ResolveHost looks a name up. An id is left for the state machine to check.
func ResolveHost(ctx context.Context, s *frame.Server, ref client.HostID) (id.Host, error) {
	if h, ok := id.ParseHost(string(ref)); ok {
		return h, nil
	}
	found, err := frame.Show(ctx, s, func(st *store.View, _ *frame.Caller) (model.Host, error) { return view.FindHost(st, ref) })
	return found.Body.ID, err
}

package fleet

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/danielgtaylor/huma/v2"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/trail"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/consensus"
	"github.com/palisade-cloud/palisade/internal/controller/home"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/fold"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

// membershipTimeout is under the time that clients give a change of members.
const membershipTimeout = 10 * time.Second

func (s routes) controllerRoutes() {
	frame.Route(s.Server, frame.Op("list-controllers", "GET /v1/controllers", frame.Operators, "List the controllers"),
		func(ctx context.Context, in *frame.Paged) (*frame.Reply[client.Page[client.Controller]], error) {
			return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Controller], error) {
				found, err := frame.PageOf(view.Controllers(st, s.Backend.Consensus().Status()), in, func(c client.Controller) string { return string(c.ID) })
				return frame.Page(c, st, found, func(c client.Controller) client.Controller { return c }), cmp.Or(announced(st), err)
			})
		})
	frame.Route(s.Server, frame.Op("update-controller", "PATCH /v1/controllers/{controller}", frame.Operators, "Give a controller a zone"), s.updateController)
	frame.Route(s.Server, frame.Op("remove-controller", "DELETE /v1/controllers/{controller}", frame.Operators, "Remove a controller for good"), s.removeController)
	frame.Route(s.Server, frame.Op("backup", "GET /v1/backup", frame.Operators, "Download a backup: a zip archive of the state and the cluster's keys"), s.backup)
}

// announced has clients come back in a moment if no controller of a new or restored cluster has yet
// recorded its addresses, as a join token or a host with none would be of no use.
func announced(st *store.View) error {
	if len(st.Controllers()) == 0 {
		return frame.Fail(client.CodeUnavailable, "", "the cluster is still starting: try again")
	}
	return nil
}

// findController returns zero for a name that no controller has. It does not check an id.
func findController(st *store.View, ref string) consensus.NodeID {
	for _, record := range st.Controllers() {
		if fold.Text(record.Name) == fold.Text(ref) {
			return consensus.NodeID(record.Node)
		}
	}
	target, _ := home.ParseID(client.ControllerID(ref))
	return target
}

func (s routes) removeController(ctx context.Context, in *struct {
	frame.Keyed
	Controller string `path:"controller" doc:"An id or a name."`
}) (*struct{}, error) {
	c := frame.CallerOf(ctx)
	var target consensus.NodeID
	var version id.Version
	var gone bool
	err := s.Read(ctx, func(st *store.View) error {
		// A join that broke off may have left a record with no member, and a founder that never ran has no record.
		target = findController(st, in.Controller)
		_, known := s.Backend.Consensus().Status().Find(target)
		version, gone = st.Ledger().Version(), !known && view.ControllerRecord(st, target) == nil
		if gone && !c.HasBegun(st) {
			return frame.Missing("controller", in.Controller)
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	if gone {
		_, err := s.Submit(ctx, &apply.Command{Settle: &apply.Settle{Version: version}})
		return nil, err
	}
	// Membership is not the state machine's, so the key is asked about before it changes.
	if earlier, err := s.Submit(ctx, &apply.Command{Settle: &apply.Settle{}}); err != nil || earlier.Replayed {
		return nil, err
	}
	if err := trail.CheckHistoryCopied(ctx, s.Server, target); err != nil {
		return nil, err
	}
	if err := trail.CheckUsageCopied(ctx, s.Server, target); err != nil {
		return nil, err
	}
	if err := c.Begin(ctx, version); err != nil {
		return nil, err
	}
	// The member goes first: one that outlived its record would only announce itself again. One that still joins can then never be added.
	err = s.changeMembers(ctx, func(ctx context.Context, n *consensus.Node) error {
		status := n.Status()
		if target == status.ID && slices.ContainsFunc(status.Members, func(m consensus.Member) bool { return m.Voter && m.ID != target }) {
			return frame.Fail(client.CodeUnavailable, "", "a controller cannot remove itself, as it would stop half way: ask another")
		}
		return n.RemoveMember(ctx, target)
	})
	if err != nil {
		return nil, err
	}
	// The leader may have forgotten the record first.
	if _, err := s.Submit(ctx, &apply.Command{RemoveController: &apply.RemoveController{Node: uint64(target)}}); err != nil {
		return nil, frame.Fail(client.CodeUnavailable, "", "the controller is no longer a member, but that could not be recorded (%v): repeat the request", err)
	}
	return nil, nil
}

// changeMembers bounds a change of the replicas' member list, and words its failure.
func (s routes) changeMembers(ctx context.Context, change func(context.Context, *consensus.Node) error) error {
	ctx, cancel := context.WithTimeout(ctx, membershipTimeout)
	defer cancel()
	n := s.Backend.Consensus()
	switch err := change(ctx, n); {
	case err == nil || client.CodeOf(err) != "":
		return err
	case n.Err() != nil:
		return frame.NoQuorum()
	case ctx.Err() != nil: // it may have been made, or may yet be
		return frame.Fail(client.CodeUnavailable, "", "%s", err)
	default:
		return frame.Fail(client.CodeConflict, "", "%s", err)
	}
}

func (s routes) backup(ctx context.Context, _ *struct{}) (*huma.StreamResponse, error) {
	// A revoked token, or a missing quorum, must be found while it can still be told.
	if err := s.Read(ctx, func(*store.View) error { return nil }); err != nil {
		return nil, err
	}
	if err := frame.CallerOf(ctx).Charge(frame.MostCharged / 2); err != nil { // it holds a snapshot for as long as it is read
		return nil, err
	}
	return &huma.StreamResponse{Body: func(out huma.Context) {
		out.SetHeader("Content-Type", "application/zip")
		if err := s.Backend.Backup(ctx, out.BodyWriter()); err != nil {
			s.Opts.Log.Warn("a backup broke off", "error", err)
			panic(http.ErrAbortHandler) // so that the client does not take the part for the whole
		}
		s.Opts.Log.Info("a backup was taken", "token", frame.CallerOf(ctx).Token.ID)
	}}, nil
}

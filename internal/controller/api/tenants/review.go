package tenants

import (
	"context"
	"fmt"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// OfKind is the input that the routes of a review share.
type OfKind struct {
	Kind client.ReviewKind `path:"kind" enum:"tokens,networks,tenants,hosts"`
}

func (s routes) reviewRoutes() {
	frame.Route(s.Server, frame.Op("list-unreviewed", "GET /v1/review/{kind}", frame.Operators, "List what a restore has suspended, and the tokens whose maker is unknown"), s.listUnreviewed)
	frame.Route(s.Server, frame.Op("resume", "POST /v1/review/{kind}/resume", frame.Operators, "Accept some of those as they stand; the answer does not wait for hosts"), s.resumeReviewed)
}

func (s routes) listUnreviewed(ctx context.Context, in *struct {
	OfKind
	frame.Paged
}) (*frame.Reply[client.Page[client.Unreviewed]], error) {
	suspended := func(key fmt.Stringer, name string) client.Unreviewed {
		return client.Unreviewed{Kind: in.Kind, ID: key.String(), Name: name, Suspended: true}
	}
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Unreviewed], error) {
		switch in.Kind {
		case client.ReviewTenants:
			return frame.Page(c, st, st.SuspendedTenants(in.Last, in.Limit), func(t model.Tenant) client.Unreviewed { return suspended(t.ID, t.Name) }), nil
		case client.ReviewNetworks:
			found, err := frame.PageOf(st.SuspendedNetworks(), &in.Paged, func(n model.OutsideNetwork) string { return n.Prefix.String() })
			return frame.Page(c, st, found, func(n model.OutsideNetwork) client.Unreviewed { return suspended(n.Prefix, "") }), err
		case client.ReviewHosts:
			return frame.Page(c, st, st.SuspendedHosts(in.Last, in.Limit), func(h model.Host) client.Unreviewed { return suspended(h.ID, h.Name) }), nil
		default:
			return frame.Page(c, st, st.UnreviewedTokens(in.Last, in.Limit), func(t *model.Token) client.Unreviewed {
				return client.Unreviewed{Kind: in.Kind, ID: t.ID.String(), Name: t.Name, Suspended: t.Suspended, Token: new(view.Token(st, t))}
			}), nil
		}
	})
}

func (s routes) resumeReviewed(ctx context.Context, in *struct {
	OfKind
	frame.Keyed
	Body client.Resume
}) (*frame.Reply[client.Change], error) {
	if n := len(in.Body.IDs); n == 0 || n > model.MaxResumed {
		return nil, frame.Fail(client.CodeInvalid, "ids", "name from 1 to %d things to resume", model.MaxResumed)
	}
	c, resume := frame.CallerOf(ctx), new(apply.Resume)
	err := s.Read(ctx, func(st *store.View) error {
		for _, ref := range in.Body.IDs {
			if err := addResumed(c, st, resume, in.Kind, ref); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	result, err := s.Submit(ctx, &apply.Command{Resume: resume})
	return &frame.Reply[client.Change]{Body: client.Change{Version: client.Version(result.Version), Epoch: frame.FormatEpoch(c.Epoch), Stage: client.Committed}}, err
}

func addResumed(c *frame.Caller, st *store.View, resume *apply.Resume, kind client.ReviewKind, ref string) error {
	switch kind {
	case client.ReviewTenants:
		t, found := c.FindTenant(st, ref)
		if !found {
			return frame.NoTenant(ref)
		}
		resume.Tenants = append(resume.Tenants, t)
	case client.ReviewNetworks:
		prefix, err := ruletext.ParseCIDR(ref)
		if err != nil {
			return frame.Fail(client.CodeInvalid, "ids", "%s", err.Message)
		}
		resume.Networks = append(resume.Networks, prefix)
	case client.ReviewHosts:
		h, err := view.FindHost(st, client.HostID(ref))
		if err != nil {
			return err
		}
		resume.Hosts = append(resume.Hosts, h.ID)
	default:
		token, err := parseTokenID(ref)
		if err != nil {
			return err
		}
		resume.Tokens = append(resume.Tokens, token)
	}
	return nil
}

// ReviewProblems says what is suspended. Tokens whose maker is unknown still work, so they are only counted in the status.
func ReviewProblems(u model.Unreviewed) []string {
	var counts []string
	for i, n := range [...]int{u.Tokens, u.Networks, u.Tenants, u.Hosts} {
		if n > 0 {
			counts = append(counts, fmt.Sprintf("%s (%d)", client.ReviewKinds[i], n))
		}
	}
	if counts == nil {
		return nil
	}
	return []string{"suspended until you resume or revoke them, since they may have been revoked (see `palisade review list`): " + strings.Join(counts, ", ")}
}

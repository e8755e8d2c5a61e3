package api

import (
	"context"
	"fmt"
	"strings"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// OfKind is the input that the routes of a review share.
type OfKind struct {
	Kind client.ReviewKind `path:"kind" enum:"tokens,networks,tenants,hosts"`
}

func (s *Server) reviewRoutes() {
	route(s, op("list-unreviewed", "GET /v1/review/{kind}", operators, "List what a restore has suspended, and the tokens whose maker is unknown"), s.listUnreviewed)
	route(s, op("resume", "POST /v1/review/{kind}/resume", operators, "Accept some of those as they stand; the answer does not wait for hosts"), s.resumeReviewed)
}

func (s *Server) listUnreviewed(ctx context.Context, in *struct {
	OfKind
	Paged
}) (*reply[client.Page[client.Unreviewed]], error) {
	suspended := func(key fmt.Stringer, name string) client.Unreviewed {
		return client.Unreviewed{Kind: in.Kind, ID: key.String(), Name: name, Suspended: true}
	}
	return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.Unreviewed], error) {
		switch in.Kind {
		case client.ReviewTenants:
			return page(c, st, st.SuspendedTenants(in.last, in.Limit), func(t state.Tenant) client.Unreviewed { return suspended(t.ID, t.Name) }), nil
		case client.ReviewNetworks:
			found, err := pageOf(st.SuspendedNetworks(), &in.Paged, func(n state.OutsideNetwork) string { return n.Prefix.String() })
			return page(c, st, found, func(n state.OutsideNetwork) client.Unreviewed { return suspended(n.Prefix, "") }), err
		case client.ReviewHosts:
			return page(c, st, st.SuspendedHosts(in.last, in.Limit), func(h state.Host) client.Unreviewed { return suspended(h.ID, h.Name) }), nil
		default:
			return page(c, st, st.UnreviewedTokens(in.last, in.Limit), func(t *state.Token) client.Unreviewed {
				return client.Unreviewed{Kind: in.Kind, ID: t.ID.String(), Name: t.Name, Suspended: t.Suspended, Token: new(describeToken(st, t))}
			}), nil
		}
	})
}

func (s *Server) resumeReviewed(ctx context.Context, in *struct {
	OfKind
	Keyed
	Body client.Resume
}) (*reply[client.Change], error) {
	if n := len(in.Body.IDs); n == 0 || n > state.MaxResumed {
		return nil, fail(client.CodeInvalid, "ids", "name from 1 to %d things to resume", state.MaxResumed)
	}
	c, resume := callerOf(ctx), new(state.Resume)
	err := s.read(ctx, func(st *state.State) error {
		for _, ref := range in.Body.IDs {
			if err := c.addResumed(st, resume, in.Kind, ref); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	result, err := s.submit(ctx, &state.Command{Resume: resume})
	return &reply[client.Change]{Body: client.Change{Version: client.Version(result.Version), Epoch: formatEpoch(c.epoch), Stage: client.Committed}}, err
}

func (c *caller) addResumed(st *state.State, resume *state.Resume, kind client.ReviewKind, ref string) error {
	switch kind {
	case client.ReviewTenants:
		t, found := c.findTenant(st, ref)
		if !found {
			return noTenant(ref)
		}
		resume.Tenants = append(resume.Tenants, t)
	case client.ReviewNetworks:
		prefix, err := ruletext.ParseCIDR(ref)
		if err != nil {
			return fail(client.CodeInvalid, "ids", "%s", err.Message)
		}
		resume.Networks = append(resume.Networks, prefix)
	case client.ReviewHosts:
		h, err := findHost(st, client.HostID(ref))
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

// reviewProblems says what is suspended. Tokens whose maker is unknown still work, so they are only counted in the status.
func reviewProblems(u state.Unreviewed) []string {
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

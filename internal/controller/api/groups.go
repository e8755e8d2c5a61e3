package api

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

// InGroup is the input of the routes about one group.
type InGroup struct {
	Group client.GroupID `path:"group" doc:"An id or a name."`
}

// tagged is a JSON answer that a conditional write can refer to.
type tagged[T any] struct {
	ETag string `header:"ETag"`
	Body T
}

type groupEdit struct {
	Editing
	InGroup
}

type memberEdit struct {
	Editing
	InGroup
	InVM
}

// rulesPerPage ends a page of groups early, so that one read takes its turn only briefly. Each set goes through all its group's rules.
const rulesPerPage = 10_000

func (s *Server) groupRoutes() {
	const groups, group = tenantPath + "/groups", tenantPath + "/groups/{group}"
	route(s, op("list-groups", "GET "+groups, members, "List groups with their rules"), s.listGroups)
	route(s, op("get-group", "GET "+group, members, "Read a group"), s.getGroup)
	route(s, op("list-members", "GET "+group+"/members", members, "List a group's VMs"), s.listMembers)
	route(s, op("create-group", "POST "+groups, members, "Create a group"),
		func(ctx context.Context, in *struct {
			Editing
			Body client.GroupSpec
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{CreateGroup: &in.Body})
		})
	route(s, op("update-group", "PATCH "+group, members, "Rename a group, or replace its rules"),
		func(ctx context.Context, in *struct {
			Editing
			InGroup
			Body client.GroupPatch
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{UpdateGroup: &client.UpdateGroup{Group: in.Group, GroupPatch: in.Body}})
		})
	route(s, op("delete-group", "DELETE "+group, members, "Delete a group"),
		func(ctx context.Context, in *groupEdit) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{DeleteGroup: in.Group})
		})
	route(s, op("add-rule", "POST "+group+"/rules", members, "Add a rule"),
		func(ctx context.Context, in *struct {
			Editing
			InGroup
			Body client.Rule
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "rule", client.Edit{AddRule: &client.AddRule{Group: in.Group, Rule: in.Body}})
		})
	route(s, op("remove-rule", "DELETE "+group+"/rules/{rule}", members, "Revoke a rule"),
		func(ctx context.Context, in *struct {
			Editing
			InGroup
			Rule client.RuleID `path:"rule"`
		}) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{RemoveRule: &client.RemoveRule{Group: in.Group, ID: in.Rule}})
		})
	route(s, op("add-member", "PUT "+group+"/members/{vm}", members, "Put a VM in a group"),
		func(ctx context.Context, in *memberEdit) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{AddMember: &client.Member{Group: in.Group, VM: in.VM}})
		})
	route(s, op("remove-member", "DELETE "+group+"/members/{vm}", members, "Take a VM out of a group"),
		func(ctx context.Context, in *memberEdit) (*reply[client.Change], error) {
			return s.editOne(ctx, &in.Editing, "", client.Edit{RemoveMember: &client.Member{Group: in.Group, VM: in.VM}})
		})
}

func (s *Server) listGroups(ctx context.Context, in *struct {
	InTenant
	Paged
	Ordered
}) (*reply[client.Page[client.Group]], error) {
	return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.Group], error) {
		groups := in.lists(st).Groups(c.tenant, in.last, in.Limit)
		rules := 0
		for i, g := range groups.Items {
			rules += len(g.Rules) * len(g.RuleSets())
			if rules > rulesPerPage {
				groups = in.lists(st).Groups(c.tenant, in.last, i+1)
				break
			}
		}
		return page(c, st, groups, func(g *state.Group) client.Group { return c.describeGroup(st, g) }), c.continues(st, &in.Paged)
	})
}

func (s *Server) getGroup(ctx context.Context, in *struct {
	InTenant
	InGroup
}) (*tagged[client.Group], error) {
	out, err := view(ctx, s, func(st *state.State, c *caller) (client.Group, error) {
		g := st.Group(c.tenant, groupRef(in.Group))
		if g == nil {
			return client.Group{}, missing("group", string(in.Group))
		}
		return c.describeGroup(st, g), nil
	})
	return &tagged[client.Group]{ETag: out.Body.ETag, Body: out.Body}, err
}

func (s *Server) listMembers(ctx context.Context, in *struct {
	InTenant
	InGroup
	Paged
	Ordered
}) (*reply[client.Page[client.VM]], error) {
	return view(ctx, s, func(st *state.State, c *caller) (client.Page[client.VM], error) {
		g := st.Group(c.tenant, groupRef(in.Group))
		if g == nil {
			return client.Page[client.VM]{}, missing("group", string(in.Group))
		}
		return c.vmPage(st, in.lists(st).Members(c.tenant, g.ID, in.last, in.Limit)), nil
	})
}

// describeGroup returns what is valid until the caller's answer is written.
func (c *caller) describeGroup(st *state.State, g *state.Group) client.Group {
	out := client.Group{
		ID: client.GroupID(g.ID.String()), Name: g.Name, Description: g.Description,
		Rules: c.rules.take(len(g.Rules)), Members: st.MemberCount(g.ID), ETag: etag(g.Version),
	}
	for i, r := range g.Rules {
		out.Rules[i] = describeRule(st, g, r)
	}
	out.RuleSets = describeRuleSets(st.Calendar(), g, out.Rules)
	return out
}

func describeRule(st *state.State, g *state.Group, r policy.Rule) client.Rule {
	out := ruletext.Describe(r)
	out.ID = client.RuleID(state.RuleID(g.ID, r).String())
	out.Expires = st.Calendar().Until(g.Expires(r)).Time()
	if text := g.RuleDescription(r); text != "" {
		out.Description = &text
	}
	if r.Peer != 0 {
		out.PeerName = st.Group(g.Tenant, state.GroupRef{ID: r.Peer}).Name
	}
	return out
}

package rules

import (
	"context"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/edits"
	"github.com/palisade-cloud/palisade/internal/controller/api/frame"
	"github.com/palisade-cloud/palisade/internal/controller/api/view"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
)

// InGroup is the input of the routes about one group.
type InGroup struct {
	Group client.GroupID `path:"group" doc:"An id or a name."`
}

type groupEdit struct {
	edits.Editing
	InGroup
}

type memberEdit struct {
	edits.Editing
	InGroup
	view.InVM
}

// rulesPerPage ends a page of groups early, so that one read takes its turn only briefly. Each set goes through all its group's rules.
const rulesPerPage = 10_000

func (s routes) groupRoutes() {
	const groups, group = frame.TenantPath + "/groups", frame.TenantPath + "/groups/{group}"
	frame.Route(s.Server, frame.Op("list-groups", "GET "+groups, frame.Members, "List groups with their rules"), s.listGroups)
	frame.Route(s.Server, frame.Op("get-group", "GET "+group, frame.Members, "Read a group"), s.getGroup)
	frame.Route(s.Server, frame.Op("list-members", "GET "+group+"/members", frame.Members, "List a group's VMs"), s.listMembers)
	frame.Route(s.Server, frame.Op("create-group", "POST "+groups, frame.Members, "Create a group"),
		func(ctx context.Context, in *struct {
			edits.Editing
			Body client.GroupSpec
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{CreateGroup: &in.Body})
		})
	frame.Route(s.Server, frame.Op("update-group", "PATCH "+group, frame.Members, "Rename a group, or replace its rules"),
		func(ctx context.Context, in *struct {
			edits.Editing
			InGroup
			Body client.GroupPatch
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{UpdateGroup: &client.UpdateGroup{Group: in.Group, GroupPatch: in.Body}})
		})
	frame.Route(s.Server, frame.Op("delete-group", "DELETE "+group, frame.Members, "Delete a group"),
		func(ctx context.Context, in *groupEdit) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{DeleteGroup: in.Group})
		})
	frame.Route(s.Server, frame.Op("add-rule", "POST "+group+"/rules", frame.Members, "Add a rule"),
		func(ctx context.Context, in *struct {
			edits.Editing
			InGroup
			Body client.Rule
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "rule", client.Edit{AddRule: &client.AddRule{Group: in.Group, Rule: in.Body}})
		})
	frame.Route(s.Server, frame.Op("remove-rule", "DELETE "+group+"/rules/{rule}", frame.Members, "Revoke a rule"),
		func(ctx context.Context, in *struct {
			edits.Editing
			InGroup
			Rule client.RuleID `path:"rule"`
		}) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{RemoveRule: &client.RemoveRule{Group: in.Group, ID: in.Rule}})
		})
	frame.Route(s.Server, frame.Op("add-member", "PUT "+group+"/members/{vm}", frame.Members, "Put a VM in a group"),
		func(ctx context.Context, in *memberEdit) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{AddMember: &client.Member{Group: in.Group, VM: in.VM}})
		})
	frame.Route(s.Server, frame.Op("remove-member", "DELETE "+group+"/members/{vm}", frame.Members, "Take a VM out of a group"),
		func(ctx context.Context, in *memberEdit) (*frame.Reply[client.Change], error) {
			return edits.One(ctx, s.Server, &in.Editing, "", client.Edit{RemoveMember: &client.Member{Group: in.Group, VM: in.VM}})
		})
}

func (s routes) listGroups(ctx context.Context, in *struct {
	frame.InTenant
	frame.Paged
	frame.Ordered
}) (*frame.Reply[client.Page[client.Group]], error) {
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.Group], error) {
		t, ids := st.TenantOrNone(c.Tenant), in.Lists(st).GroupIDs(c.Tenant, in.Last, in.Limit)
		groups, rules := model.Page[*model.Group]{Next: ids.Next}, 0
		for i, key := range ids.Items {
			g := t.Group(key)
			groups.Items = append(groups.Items, g)
			rules += len(g.Rules) * len(g.RuleSets())
			if rules > rulesPerPage {
				groups.Next = in.Lists(st).GroupIDs(c.Tenant, in.Last, i+1).Next
				break
			}
		}
		peers := view.NewNames(st.PeerName)
		return frame.Page(c, st, groups, func(g *model.Group) client.Group { return describeGroup(c, st, g, &peers) }), c.Continues(st, &in.Paged)
	})
}

func (s routes) getGroup(ctx context.Context, in *struct {
	frame.InTenant
	InGroup
}) (*view.Tagged[client.Group], error) {
	out, err := frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Group, error) {
		g := st.Group(c.Tenant, view.GroupRef(in.Group))
		if g == nil {
			return client.Group{}, frame.Missing("group", string(in.Group))
		}
		return describeGroup(c, st, g, new(view.NewNames(st.PeerName))), nil
	})
	return &view.Tagged[client.Group]{ETag: out.Body.ETag, Body: out.Body}, err
}

func (s routes) listMembers(ctx context.Context, in *struct {
	frame.InTenant
	InGroup
	frame.Paged
	frame.Ordered
}) (*frame.Reply[client.Page[client.VM]], error) {
	return frame.Show(ctx, s.Server, func(st *store.View, c *frame.Caller) (client.Page[client.VM], error) {
		g := st.Group(c.Tenant, view.GroupRef(in.Group))
		if g == nil {
			return client.Page[client.VM]{}, frame.Missing("group", string(in.Group))
		}
		return view.VMPage(c, st, in.Lists(st).Members(c.Tenant, g.ID, in.Last, in.Limit)), nil
	})
}

// describeGroup returns what is valid until the caller's answer is written.
func describeGroup(c *frame.Caller, st *store.View, g *model.Group, peers *view.Names) client.Group {
	out := client.Group{
		ID: client.GroupID(g.ID.String()), Name: g.Name, Description: g.Description,
		Rules: c.LendRules(len(g.Rules)), Members: st.MemberCount(g.Tenant, g.ID), ETag: view.ETag(g.Version),
	}
	for i, r := range g.Rules {
		out.Rules[i] = view.NamedRule(st, g, r, peers.Of(g.Tenant, r.Peer))
	}
	out.RuleSets = describeRuleSets(st.Calendar(), g, out.Rules)
	return out
}

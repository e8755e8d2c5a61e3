package main

import (
	"context"
	"fmt"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

// group has no rules, so that two groups can refer to each other with no cycle among resources.
type group struct {
	ID          types.String `tfsdk:"id"`
	Name        types.String `tfsdk:"name"`
	Description types.String `tfsdk:"description"`
}

func (*group) schema() schema.Schema {
	return schema.Schema{
		Description: "A security group. palisade_rules gives it rules.",
		Attributes: map[string]schema.Attribute{
			"id":          constant("It outlasts a change of name."),
			"name":        schema.StringAttribute{Required: true},
			"description": schema.StringAttribute{Optional: true},
		},
	}
}

func (g *group) id() client.GroupID { return client.GroupID(g.ID.ValueString()) }

func (g *group) create(ctx context.Context, t *client.TenantClient) (bool, error) {
	change, err := t.CreateGroup(ctx, client.GroupSpec{Name: g.Name.ValueString(), Description: g.Description.ValueString()})
	made, ok := firstResult(change)
	g.ID = types.StringValue(string(made.Group))
	return ok, err
}

// firstResult says what a change's first edit made, if the change was committed.
func firstResult(change *client.Change) (client.EditResult, bool) {
	if change == nil || len(change.Results) == 0 {
		return client.EditResult{}, false
	}
	return change.Results[0], true
}

func (g *group) read(ctx context.Context, t *client.TenantClient) error {
	held, err := t.Group(ctx, g.id())
	if err == nil {
		g.ID, g.Name, g.Description = types.StringValue(string(held.ID)), text(g.Name, held.Name), text(g.Description, held.Description)
	}
	return err
}

func (g *group) update(ctx context.Context, t *client.TenantClient, _ *group) error {
	patch := client.GroupPatch{Name: g.Name.ValueStringPointer(), Description: new(g.Description.ValueString())}
	_, err := t.Change(ctx, []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: g.id(), GroupPatch: patch}}})
	return err
}

func (g *group) delete(ctx context.Context, t *client.TenantClient) error {
	_, err := t.DeleteGroup(ctx, g.id())
	if client.CodeOf(err) == client.CodeInUse {
		return fmt.Errorf("%w\n\nTerraform deletes before it updates. If this plan also removes those uses, keep the group for one apply; "+
			"a group that has create_before_destroy = true in its lifecycle needs no such step", err)
	}
	return err
}

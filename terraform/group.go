package main

import (
	"context"
	"fmt"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

// group has no rules, so that two groups can refer to each other with no cycle among resources.
type group struct {
	common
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

func (g *group) plan(c *connection, name types.String) (map[string]attr.Value, error) {
	return nil, c.groupNames.give(g.Name, name)
}

func (g *group) creation() []client.Edit {
	return []client.Edit{{CreateGroup: &client.GroupSpec{Name: g.Name.ValueString(), Description: g.Description.ValueString()}}}
}

// create waits for no host. An empty group alters no verdict, and a failed wait would taint it.
func (g *group) create(ctx context.Context, c *connection) error {
	change, standIn, err := c.commitCreation(ctx, g.creation())
	switch {
	case err == nil:
		g.ID = types.StringValue(string(change.Results[0].Group))
	case standIn != "":
		g.ID = types.StringValue(standIn)
	case client.CodeOf(err) == client.CodeNameTaken:
		return fmt.Errorf("%w\n\nIf that is this resource's group, import it. A tainted one must first be removed from the state", err)
	}
	return err
}

func (g *group) read(ctx context.Context, c *connection) error {
	held, err := c.Group(ctx, g.id())
	if err == nil {
		g.ID, g.Name, g.Description = types.StringValue(string(held.ID)), text(g.Name, held.Name), text(g.Description, held.Description)
	}
	return err
}

func (g *group) update(ctx context.Context, c *connection, was *group) error {
	var patch client.GroupPatch
	if !g.Name.Equal(was.Name) {
		patch.Name = g.Name.ValueStringPointer()
	}
	if !g.Description.Equal(was.Description) {
		patch.Description = new(g.Description.ValueString())
	}
	return c.change(ctx, client.Edit{UpdateGroup: &client.UpdateGroup{Group: g.id(), GroupPatch: patch}})
}

func (g *group) delete(ctx context.Context, c *connection) error {
	target := g.id()
	if g.isUnanswered() {
		result, made, err := c.recall(ctx, g.ID.ValueString(), g.creation())
		if !made {
			return err
		}
		target = result.Group
	}
	err := c.change(ctx, client.Edit{DeleteGroup: target})
	if client.CodeOf(err) == client.CodeInUse {
		return fmt.Errorf("%w\n\nTerraform deletes before it updates. If this plan also removes those uses, keep the group for one apply; "+
			"a group that has create_before_destroy = true in its lifecycle needs no such step", err)
	}
	return err
}

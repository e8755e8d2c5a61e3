package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"strings"

	"github.com/hashicorp/terraform-plugin-framework/path"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/fold"
)

// group has no rules, so that two groups can refer to each other with no cycle among resources.
type group struct {
	common
	Name        types.String `tfsdk:"name"`
	NamePrefix  types.String `tfsdk:"name_prefix"`
	Description types.String `tfsdk:"description"`
}

func (*group) schema() schema.Schema {
	return schema.Schema{
		Description: "A security group. palisade_rules gives it rules.",
		Attributes: map[string]schema.Attribute{
			"id":          constant("It outlasts a change of name."),
			"name":        schema.StringAttribute{Optional: true, Computed: true, Description: "Give this or name_prefix."},
			"name_prefix": schema.StringAttribute{Optional: true, Description: "The name is this and eight drawn characters, so a replacement can be made before the group is destroyed."},
			"description": schema.StringAttribute{Optional: true},
		},
	}
}

func (g *group) id() client.GroupID { return client.GroupID(g.ID.ValueString()) }

func (g *group) plan(ctx context.Context, p *planning, was *group) error {
	var configured types.String
	p.diagnostics.Append(p.config.GetAttribute(ctx, path.Root("name"), &configured)...)
	if configured.IsNull() == g.NamePrefix.IsNull() && !configured.IsUnknown() && !g.NamePrefix.IsUnknown() {
		return errors.New("give the group either a name or a name_prefix")
	}
	formerName := cmp.Or(was, &group{}).Name
	if configured.IsNull() {
		g.Name = types.StringUnknown()
		if was != nil && !g.NamePrefix.IsUnknown() && strings.HasPrefix(formerName.ValueString(), strings.TrimSpace(g.NamePrefix.ValueString())) {
			g.Name = formerName
		}
	}
	if err := p.groupNames.give(formerName, g.Name); err != nil || !p.changes {
		return err
	}
	tried := *g
	tried.drawName()
	edits := tried.creation()
	if was != nil {
		edits = tried.changeFrom(was)
	}
	err := p.Check(ctx, edits)
	if was != nil && !isDefault(g.Name) && client.CodeOf(err) == client.CodeNameTaken {
		return nameNotFree(err)
	}
	// Any other name may be given up by the same apply.
	if isDefault(g.Name) && client.CodeOf(err) == client.CodeNameTaken {
		return fmt.Errorf("%w\n\nEvery tenant has that group: import it, or name it in palisade_rules", err)
	}
	return sureRefusal(err, client.CodeConflict)
}

func isDefault(name types.String) bool { return fold.Text(name.ValueString()) == defaultGroup }

func (g *group) planDelete(context.Context, *call) error {
	if isDefault(g.Name) && !g.isUnanswered() {
		return errors.New("the default group cannot be deleted: remove the resource from the state")
	}
	return nil
}

// drawName gives a name to a group whose plan has left that open.
func (g *group) drawName() {
	if g.Name.IsUnknown() {
		g.Name = types.StringValue(strings.TrimSpace(g.NamePrefix.ValueString()) + drawnWord())
	}
}

func drawnWord() string { return strings.ToLower(rand.Text()[:8]) }

func (g *group) creation() []client.Edit {
	return []client.Edit{{CreateGroup: &client.GroupSpec{Name: g.Name.ValueString(), Description: g.Description.ValueString()}}}
}

// create waits for no host. An empty group alters no verdict, and a failed wait would taint it.
func (g *group) create(ctx context.Context, c *call) error {
	if g.Name.IsUnknown() {
		g.drawName()
		c.newObjects.noteMade(g.Name.ValueString())
	}
	change, standIn, err := c.commitCreation(ctx, g.creation())
	switch {
	case err == nil:
		g.ID = types.StringValue(string(change.Results[0].Group))
	case standIn != "":
		g.ID = types.StringValue(standIn)
	case client.CodeOf(err) == client.CodeNameTaken:
		return fmt.Errorf("%w\n\nIf that is this resource's group, import it. A tainted one must first be removed from the state. "+
			"With name_prefix, a group that is created before it is destroyed never meets its own name", err)
	}
	return err
}

func (g *group) read(ctx context.Context, c *call) error {
	held, err := c.Group(ctx, g.id())
	if err == nil {
		g.ID, g.Name, g.Description = types.StringValue(string(held.ID)), text(g.Name, held.Name), text(g.Description, held.Description)
	}
	return err
}

func (g *group) update(ctx context.Context, c *call, was *group) error {
	g.drawName()
	return c.change(ctx, g.changeFrom(was)...)
}

func (g *group) changeFrom(was *group) []client.Edit {
	var patch client.GroupPatch
	if !g.Name.Equal(was.Name) {
		patch.Name = g.Name.ValueStringPointer()
	}
	if !g.Description.Equal(was.Description) {
		patch.Description = new(g.Description.ValueString())
	}
	return []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: was.id(), GroupPatch: patch}}}
}

func (g *group) delete(ctx context.Context, c *call) error {
	target := g.id()
	if g.isUnanswered() {
		results, made, err := c.recall(ctx, g.ID.ValueString(), g.creation())
		if !made {
			return err
		}
		target = results[0].Group
	}
	held, err := c.Group(ctx, target)
	if err == nil {
		err = checkNoPolicy(held)
	}
	if err == nil {
		err = c.change(ctx, client.Edit{DeleteGroup: target})
	}
	if client.CodeOf(err) == client.CodeInUse {
		return fmt.Errorf("%w\n\nTerraform deletes before it updates. If this plan also removes those uses, keep the group for one apply; "+
			"a group that has create_before_destroy = true in its lifecycle needs no such step", err)
	}
	return err
}

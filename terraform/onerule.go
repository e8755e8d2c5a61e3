package main

import (
	"context"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
)

// oneRule is the other design: a resource for each rule.
type oneRule struct {
	ID    types.String `tfsdk:"id"`
	Group types.String `tfsdk:"group"`
	rule
}

func (*oneRule) schema() schema.Schema {
	attributes := ruleAttributes()
	attributes["id"], attributes["group"] = schema.StringAttribute{Computed: true}, schema.StringAttribute{Required: true}
	return schema.Schema{Attributes: attributes}
}

func (r *oneRule) group() client.GroupID { return client.GroupID(r.Group.ValueString()) }

func (r *oneRule) add(ctx context.Context, t *client.TenantClient, before ...client.Edit) error {
	change, err := t.Change(ctx, append(before, client.Edit{AddRule: &client.AddRule{Group: r.group(), Rule: r.request()}}))
	if err == nil {
		r.ID = types.StringValue(string(change.Results[len(before)].Rule))
	}
	return err
}

func (r *oneRule) removal() client.Edit {
	return client.Edit{RemoveRule: &client.RemoveRule{Group: r.group(), ID: client.RuleID(r.ID.ValueString())}}
}

func (r *oneRule) create(ctx context.Context, t *client.TenantClient) (bool, error) {
	err := r.add(ctx, t)
	return err == nil, err
}

func (r *oneRule) read(ctx context.Context, t *client.TenantClient) error {
	g, err := t.Group(ctx, r.group())
	if err == nil && !slices.ContainsFunc(g.Rules, func(held client.Rule) bool { return string(held.ID) == r.ID.ValueString() }) {
		return &client.Error{Code: client.CodeNotFound}
	}
	return err
}

func (r *oneRule) update(ctx context.Context, t *client.TenantClient, was *oneRule) error {
	return r.add(ctx, t, was.removal())
}

func (r *oneRule) delete(ctx context.Context, t *client.TenantClient) error {
	_, err := t.Change(ctx, []client.Edit{r.removal()})
	return err
}

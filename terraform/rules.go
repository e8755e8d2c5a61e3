package main

import (
	"context"
	"fmt"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"
	"github.com/hashicorp/terraform-plugin-framework/types/basetypes"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// ruleSet is all the rules of one group. A resource for each rule could not replace several in one change.
type ruleSet struct {
	ID    types.String `tfsdk:"id"`
	Group types.String `tfsdk:"group"`
	Rules []rule       `tfsdk:"rule"`
}

type rule struct {
	Direction   types.String `tfsdk:"direction"`
	Protocol    types.String `tfsdk:"protocol"`
	Ports       types.String `tfsdk:"ports"`
	ICMPType    types.Int64  `tfsdk:"icmp_type"`
	ICMPCode    types.Int64  `tfsdk:"icmp_code"`
	CIDR        types.String `tfsdk:"cidr"`
	PeerGroup   types.String `tfsdk:"peer_group"`
	Description types.String `tfsdk:"description"`
}

func (*ruleSet) schema() schema.Schema {
	return schema.Schema{
		Description: "All the rules of one group. They change at once, and what both the old and the new allow loses no packet.",
		Attributes: map[string]schema.Attribute{
			"id":    schema.StringAttribute{Computed: true, Description: "The group's."},
			"group": schema.StringAttribute{Required: true, Description: "An id or a name."},
		},
		// Blocks, since Terraform drops a misspelt key of an object, and a rule without its ports opens them all.
		Blocks: map[string]schema.Block{"rule": schema.SetNestedBlock{NestedObject: schema.NestedBlockObject{
			Validators: []validator.Object{ruleValidator{}},
			Attributes: ruleAttributes(),
		}}},
	}
}

func ruleAttributes() map[string]schema.Attribute {
	return map[string]schema.Attribute{
		"direction":   schema.StringAttribute{Required: true, Description: "ingress or egress."},
		"protocol":    schema.StringAttribute{Required: true, Description: "tcp, udp, icmp, any, or an IP protocol number."},
		"ports":       schema.StringAttribute{Optional: true, Description: "A port or a range. Default: all."},
		"icmp_type":   schema.Int64Attribute{Optional: true, Description: "Default: all."},
		"icmp_code":   schema.Int64Attribute{Optional: true, Description: "Default: all."},
		"cidr":        schema.StringAttribute{Optional: true, Description: "The peer, unless peer_group is."},
		"peer_group":  schema.StringAttribute{Optional: true, Description: "An id or a name."},
		"description": schema.StringAttribute{Optional: true},
	}
}

func (r rule) request() client.Rule {
	number := func(n types.Int64) *int {
		if n.IsNull() {
			return nil
		}
		return new(int(n.ValueInt64()))
	}
	return client.Rule{
		Direction: client.Direction(r.Direction.ValueString()), Protocol: client.Protocol(r.Protocol.ValueString()),
		Ports: client.Ports(r.Ports.ValueString()), ICMPType: number(r.ICMPType), ICMPCode: number(r.ICMPCode),
		CIDR: r.CIDR.ValueString(), PeerGroup: client.GroupID(r.PeerGroup.ValueString()), Description: r.Description.ValueStringPointer(),
	}
}

func ruleOf(held client.Rule) rule {
	number := func(n *int) types.Int64 {
		if n == nil {
			return types.Int64Null()
		}
		return types.Int64Value(int64(*n))
	}
	optional := func(value string) types.String { return text(types.StringNull(), value) }
	return rule{
		Direction: optional(string(held.Direction)), Protocol: optional(string(held.Protocol)),
		Ports: optional(string(held.Ports)), ICMPType: number(held.ICMPType), ICMPCode: number(held.ICMPCode),
		CIDR: optional(held.CIDR), PeerGroup: optional(groupReference(held.PeerGroup, held.PeerName)), Description: types.StringPointerValue(held.Description),
	}
}

// ruleValidator refuses a bad rule in the plan, before any resource is touched.
type ruleValidator struct{}

func (ruleValidator) Description(context.Context) string               { return "a rule that the cluster accepts" }
func (v ruleValidator) MarkdownDescription(ctx context.Context) string { return v.Description(ctx) }

func (ruleValidator) ValidateObject(ctx context.Context, in validator.ObjectRequest, out *validator.ObjectResponse) {
	var r rule
	if in.ConfigValue.IsUnknown() || in.ConfigValue.As(ctx, &r, basetypes.ObjectAsOptions{}).HasError() {
		return
	}
	for name, value := range in.ConfigValue.Attributes() {
		if value.IsUnknown() && name != "peer_group" && name != "description" {
			return // Terraform asks again when it knows
		}
	}
	if r.PeerGroup.IsUnknown() {
		r.PeerGroup = types.StringValue(defaultGroup) // any will do
	}
	if _, _, err := ruletext.Compile(r.request()); err != nil {
		out.Diagnostics.AddAttributeError(in.Path, "Invalid rule", err.Message)
	} else if r.Ports.Equal(types.StringValue("")) {
		out.Diagnostics.AddAttributeError(in.Path, "Invalid rule", "ports is empty: give a port or a range, or leave it out to mean all ports")
	}
}

func setRules(g client.GroupID, rules []rule) client.Edit {
	requests := make([]client.Rule, len(rules))
	for i, r := range rules {
		requests[i] = r.request()
	}
	return client.Edit{UpdateGroup: &client.UpdateGroup{Group: g, GroupPatch: client.GroupPatch{Rules: &requests}}}
}

func (s *ruleSet) id() client.GroupID { return client.GroupID(s.ID.ValueString()) }

// create records nothing after an error. A second try finds its own rules, while a tainted resource would revoke them first.
func (s *ruleSet) create(ctx context.Context, t *client.TenantClient) (bool, error) {
	err := s.update(ctx, t, new(ruleSet))
	return err == nil, err
}

func (s *ruleSet) update(ctx context.Context, t *client.TenantClient, was *ruleSet) error {
	g, err := t.Group(ctx, client.GroupID(s.Group.ValueString()))
	if err != nil {
		return err
	}
	s.ID = types.StringValue(string(g.ID))
	edits := []client.Edit{setRules(g.ID, s.Rules)}
	if g.ID != was.id() {
		// The plan showed none of this group's rules, so it must lose none.
		for _, held := range g.Rules {
			if !slices.ContainsFunc(s.Rules, func(r rule) bool { return ruletext.Same(held, r.request()) }) {
				return fmt.Errorf("group %s has rules that this resource does not list, such as %q: list them, or import the group's rules first", g.Name, ruletext.Format(held))
			}
		}
		if _, err := t.Group(ctx, was.id()); err == nil {
			edits = append(edits, setRules(was.id(), nil))
		} else if !isMissing(err) {
			return err
		}
	}
	_, err = t.Change(ctx, edits)
	return err
}

func (s *ruleSet) read(ctx context.Context, t *client.TenantClient) error {
	g, err := t.Group(ctx, s.id())
	if err != nil {
		return err
	}
	if s.ID = types.StringValue(string(g.ID)); !names(s.Group.ValueString(), g.ID, g.Name) {
		s.Group = types.StringValue(groupReference(g.ID, g.Name))
	}
	written := s.Rules
	s.Rules = []rule{}
	for _, held := range g.Rules {
		s.Rules = append(s.Rules, spellings(held, written)...)
	}
	return nil
}

// spellings returns the user's blocks for a rule, if they still say what the cluster holds, or else a new one.
func spellings(held client.Rule, written []rule) (same []rule) {
	fresh, described := ruleOf(held), false
	for _, r := range written {
		if ruletext.Same(held, r.request()) {
			same, described = append(same, r), described || text(r.Description, fresh.Description.ValueString()).Equal(r.Description)
		}
	}
	if !described {
		return []rule{fresh}
	}
	return same
}

func (s *ruleSet) delete(ctx context.Context, t *client.TenantClient) error {
	_, err := t.Change(ctx, []client.Edit{setRules(s.id(), nil)})
	return err
}

package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// ruleSet is all the rules of one group. A resource for each rule could not replace several in one change.
type ruleSet struct {
	ID    types.String `tfsdk:"id"`
	Group types.String `tfsdk:"group"`
	// Rules maps lines to descriptions. The framework's time for a set grows with the square of its size.
	Rules map[string]types.String `tfsdk:"rules"`
}

func (*ruleSet) schema() schema.Schema {
	return schema.Schema{
		Description: "All the rules of one group. They change at once, and what both the old and the new allow loses no packet.",
		Attributes: map[string]schema.Attribute{
			"id":    schema.StringAttribute{Computed: true, Description: "The group's."},
			"group": schema.StringAttribute{Required: true, Description: "An id or a name."},
			"rules": schema.MapAttribute{
				ElementType: types.StringType, Required: true, Validators: []validator.Map{ruleValidator{}},
				Description: `Rules such as "ingress tcp/443 from 0.0.0.0/0", each with its description, which may be empty.`,
			},
		},
	}
}

// ruleValidator refuses a bad rule in the plan, before any resource is touched.
type ruleValidator struct{}

func (ruleValidator) Description(context.Context) string               { return "each key is a rule" }
func (v ruleValidator) MarkdownDescription(ctx context.Context) string { return v.Description(ctx) }

func (ruleValidator) ValidateMap(_ context.Context, in validator.MapRequest, out *validator.MapResponse) {
	for line := range in.ConfigValue.Elements() {
		if _, err := ruletext.Parse(line); err != nil {
			out.Diagnostics.AddAttributeError(in.Path.AtMapKey(line), fmt.Sprintf("Invalid rule %q", line), err.Message)
		}
	}
}

// parse returns the rules, and a way to find the lines that stand for a rule of the cluster's.
func (s *ruleSet) parse() (rules []client.Rule, linesFor func(held client.Rule) []string, _ error) {
	rules, lines := []client.Rule{}, map[ruletext.Key][]string{}
	for _, line := range slices.Sorted(maps.Keys(s.Rules)) {
		r, err := ruletext.Parse(line)
		if err != nil {
			return nil, nil, err
		}
		r.Description = s.Rules[line].ValueStringPointer()
		key := ruletext.Keys(r)[0]
		rules, lines[key] = append(rules, r), append(lines[key], line)
	}
	return rules, func(held client.Rule) (found []string) {
		for _, key := range ruletext.Keys(held) {
			found = append(found, lines[key]...)
		}
		return found
	}, nil
}

func setRules(g client.GroupID, rules []client.Rule) client.Edit {
	return client.Edit{UpdateGroup: &client.UpdateGroup{Group: g, GroupPatch: client.GroupPatch{Rules: &rules}}}
}

func (s *ruleSet) id() client.GroupID { return client.GroupID(s.ID.ValueString()) }

// create records nothing after an error. A second try finds its own rules, while a tainted resource would revoke them first.
func (s *ruleSet) create(ctx context.Context, t *client.TenantClient) (bool, error) {
	err := s.update(ctx, t, new(ruleSet))
	return err == nil, err
}

func (s *ruleSet) update(ctx context.Context, t *client.TenantClient, was *ruleSet) error {
	rules, linesFor, err := s.parse()
	if err != nil {
		return err
	}
	g, err := t.Group(ctx, client.GroupID(s.Group.ValueString()))
	if err != nil {
		return err
	}
	s.ID = types.StringValue(string(g.ID))
	edits := []client.Edit{setRules(g.ID, rules)}
	if g.ID != was.id() {
		// The plan showed none of this group's rules, so it must lose none.
		for _, held := range g.Rules {
			if linesFor(held) == nil {
				return fmt.Errorf("group %s has rules that this resource does not list, such as %q: list them, or import the group's rules first", g.Name, ruletext.Format(held))
			}
		}
		if _, err := t.Group(ctx, was.id()); err == nil {
			edits = append(edits, setRules(was.id(), []client.Rule{}))
		} else if !isMissing(err) {
			return err
		}
	}
	_, err = t.Change(ctx, edits)
	return err
}

func (s *ruleSet) read(ctx context.Context, t *client.TenantClient) error {
	_, linesFor, err := s.parse()
	if err != nil {
		return err
	}
	g, err := t.Group(ctx, s.id())
	if err != nil {
		return err
	}
	if s.ID = types.StringValue(string(g.ID)); !names(s.Group.ValueString(), g.ID, g.Name) {
		s.Group = types.StringValue(groupReference(g.ID, g.Name))
	}
	written := s.Rules
	s.Rules = map[string]types.String{}
	for _, held := range g.Rules {
		lines, description := linesFor(held), types.StringPointerValue(held.Description).ValueString()
		asWritten := slices.ContainsFunc(lines, func(line string) bool { return text(written[line], description).Equal(written[line]) })
		if lines == nil {
			lines = []string{ruletext.Format(held)}
		}
		for _, line := range lines {
			if s.Rules[line] = written[line]; !asWritten {
				s.Rules[line] = types.StringValue(description)
			}
		}
	}
	return nil
}

func (s *ruleSet) delete(ctx context.Context, t *client.TenantClient) error {
	_, err := t.Change(ctx, []client.Edit{setRules(s.id(), []client.Rule{})})
	return err
}

package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"slices"

	"github.com/hashicorp/terraform-plugin-framework/attr"
	"github.com/hashicorp/terraform-plugin-framework/resource/schema"
	"github.com/hashicorp/terraform-plugin-framework/schema/validator"
	"github.com/hashicorp/terraform-plugin-framework/types"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
)

// ruleSet is all the rules of one group. A resource for each rule could not replace several in one change.
type ruleSet struct {
	common
	Group types.String `tfsdk:"group"`
	// Rules maps lines to descriptions. The framework's time for a set grows with the square of its size.
	Rules map[string]types.String `tfsdk:"rules"`
	// Owner is written to the group with its rules. Terraform may give a group to a second resource before it destroys the first.
	Owner types.String `tfsdk:"owner"`
}

func (*ruleSet) schema() schema.Schema {
	return schema.Schema{
		Description: "All the rules of one group. They change at once, and what both the old and the new allow loses no packet.",
		Attributes: map[string]schema.Attribute{
			"id":    schema.StringAttribute{Computed: true, Description: "The group's."},
			"group": schema.StringAttribute{Required: true, Description: "An id or a name."},
			"owner": schema.StringAttribute{Computed: true, Description: "Marks the group's rules as this resource's."},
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

func setRules(g client.GroupID, rules []client.Rule, owner string) client.Edit {
	return client.Edit{UpdateGroup: &client.UpdateGroup{Group: g, GroupPatch: client.GroupPatch{Rules: &rules, RulesOwner: &owner}}}
}

// giveUp removes a group's rules, unless it has changed since it was read.
func giveUp(g *client.Group) client.Edit {
	edit := setRules(g.ID, nil, "")
	edit.UpdateGroup.IfMatch = g.ETag
	return edit
}

func (s *ruleSet) plan(c *connection, _ types.String) map[string]attr.Value {
	outdated := c.groupNames.has(s.Group.ValueString())
	for line := range s.Rules {
		if r, err := ruletext.Parse(line); err == nil && c.groupNames.has(string(r.PeerGroup)) {
			outdated = true
		}
	}
	if outdated {
		return map[string]attr.Value{"id": types.StringUnknown(), "owner": types.StringUnknown()}
	}
	return nil
}

// find returns the group whose rules are this resource's. Release 0.3.0 left no mark, so the group in the state will do if it has none.
func (s *ruleSet) find(ctx context.Context, c *connection) (*client.Group, error) {
	if s.ID.IsNull() {
		return nil, errMissing
	}
	g, err := c.Group(ctx, client.GroupID(s.ID.ValueString()))
	if err != nil && !isMissing(err) {
		return nil, err
	}
	if imported := s.Group.IsNull(); err == nil && imported {
		s.Owner = text(s.Owner, g.RulesOwner)
	}
	if err == nil && g.RulesOwner == s.Owner.ValueString() {
		return g, nil
	}
	if !s.Owner.IsNull() { // an update that failed may have moved them
		for other, err := range c.Groups(ctx) {
			if err != nil || other.RulesOwner == s.Owner.ValueString() {
				return &other, err
			}
		}
	}
	if err != nil || g.RulesOwner != "" {
		return nil, errMissing
	}
	return g, nil
}

func (s *ruleSet) create(ctx context.Context, c *connection) error {
	s.Owner = types.StringValue(rand.Text())
	edits, err := s.edits(ctx, c, new(ruleSet))
	if err != nil {
		s.ID = types.StringUnknown()
		return err
	}
	change, standIn, err := c.commit(ctx, edits)
	if err == nil {
		_, err = c.cluster.Wait(ctx, change)
	} else if standIn == "" {
		s.ID = types.StringUnknown()
	}
	return err
}

func (s *ruleSet) update(ctx context.Context, c *connection, was *ruleSet) error {
	s.Owner = types.StringValue(cmp.Or(was.Owner.ValueString(), rand.Text()))
	for {
		edits, err := s.edits(ctx, c, was)
		if err != nil {
			return err
		}
		if err = c.change(ctx, edits...); client.CodeOf(err) != client.CodeStale {
			was.Owner = s.Owner // even after an error, the mark may be there
			return err
		}
	}
}

// edits gives the group its rules, and takes them from the one that had them.
func (s *ruleSet) edits(ctx context.Context, c *connection, was *ruleSet) ([]client.Edit, error) {
	rules, linesFor, err := s.parse()
	if err != nil {
		return nil, err
	}
	g, err := c.Group(ctx, client.GroupID(s.Group.ValueString()))
	if err != nil {
		return nil, err
	}
	s.ID = types.StringValue(string(g.ID))
	if !s.ID.Equal(was.ID) {
		// The plan showed none of this group's rules, so it must lose none.
		for _, held := range g.Rules {
			if linesFor(held) == nil {
				return nil, fmt.Errorf("group %s has rules that this resource does not list, such as %q: list them, or import the group's rules first", g.Name, ruletext.Format(held))
			}
		}
	}
	edits := []client.Edit{setRules(g.ID, rules, s.Owner.ValueString())}
	if old, err := was.find(ctx, c); err == nil && old.ID != g.ID {
		edits = append(edits, giveUp(old))
	} else if err != nil && !isMissing(err) {
		return nil, err
	}
	return edits, nil
}

func (s *ruleSet) read(ctx context.Context, c *connection) error {
	_, linesFor, err := s.parse()
	if err != nil {
		return err
	}
	g, err := s.find(ctx, c)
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

func (s *ruleSet) delete(ctx context.Context, c *connection) error {
	for {
		g, err := s.find(ctx, c)
		if err != nil {
			return err
		}
		if err = c.change(ctx, giveUp(g)); client.CodeOf(err) != client.CodeStale {
			return err
		}
	}
}

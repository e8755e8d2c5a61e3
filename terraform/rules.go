package main

import (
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
	// Owner is a mark, which is written to the group with its rules.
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

// setRules is refused if the group has changed since it was read, so an attempt that arrives late undoes nothing.
func setRules(g *client.Group, rules []client.Rule, owner mark) client.Edit {
	return client.Edit{UpdateGroup: &client.UpdateGroup{Group: g.ID, IfMatch: g.ETag, GroupPatch: client.GroupPatch{Rules: &rules, RulesOwner: new(string(owner))}}}
}

func giveUp(g *client.Group) client.Edit { return setRules(g, nil, "") }

func (s *ruleSet) plan(c *connection, _ types.String) (map[string]attr.Value, error) {
	// The apply of an import block writes its mark, since it may also destroy the former owner.
	outdated := s.mark() != s.mark().own() || c.groupNames.has(s.Group.ValueString())
	for line := range s.Rules {
		if r, err := ruletext.Parse(line); err == nil && c.groupNames.has(string(r.PeerGroup)) {
			outdated = true
		}
	}
	if outdated {
		return map[string]attr.Value{"id": types.StringUnknown(), "owner": types.StringUnknown()}, nil
	}
	return nil, nil
}

func (s *ruleSet) create(ctx context.Context, c *connection) error {
	name := rand.Text()
	c.marks.creating.Store(name, true)
	for {
		g, rules, err := s.target(ctx, c, name, new(ruleSet))
		if err != nil {
			s.ID = types.StringUnknown()
			return err
		}
		owner := s.mark()
		if g.RulesOwner != "" || len(g.Rules) > 0 {
			owner = owner.after(mark(g.RulesOwner).former())
		}
		change, standIn, err := c.commit(ctx, []client.Edit{setRules(g, rules, owner)})
		switch {
		case client.CodeOf(err) == client.CodeStale:
			continue
		case standIn != "":
			s.ID = types.StringValue(standIn)
			return err
		case err != nil:
			s.ID = types.StringUnknown()
			return err
		}
		if _, err = c.cluster.Wait(ctx, change); err == nil && owner != s.mark() {
			err = s.update(ctx, c, new(*s)) // ends the handover
		}
		if err != nil {
			s.markFailed(ctx, c)
		}
		return err
	}
}

// markFailed lets the create that replaces this one drop its rules. If it cannot, that create is refused, and says why.
func (s *ruleSet) markFailed(ctx context.Context, c *connection) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), answerGrace)
	defer cancel()
	_, linesFor, _ := s.parse() // the create has parsed them
	foreign := func(held client.Rule) bool { return linesFor(held) == nil }
	if g, err := c.Group(ctx, client.GroupID(s.ID.ValueString())); err == nil && mark(g.RulesOwner).name() == s.mark().name() && !slices.ContainsFunc(g.Rules, foreign) {
		_, _ = c.Change(ctx, []client.Edit{setRules(g, g.Rules, failedMark(g))}, client.NoWait())
	}
}

// update gives the group its rules, and takes them from the one that had them.
func (s *ruleSet) update(ctx context.Context, c *connection, was *ruleSet) error {
	for {
		g, rules, err := s.target(ctx, c, was.mark().name(), was)
		if err != nil {
			return err
		}
		edits := []client.Edit{setRules(g, rules, s.mark())}
		if old, err := was.find(ctx, c); err == nil && old.ID != g.ID {
			edits = append(edits, giveUp(old))
		} else if err != nil && !isMissing(err) {
			return err
		}
		if err = c.change(ctx, edits...); client.CodeOf(err) != client.CodeStale {
			return err
		}
	}
}

// target returns the configured group, and the rules that it is to have. It dates the mark after reading the group.
func (s *ruleSet) target(ctx context.Context, c *connection, name string, was *ruleSet) (*client.Group, []client.Rule, error) {
	rules, linesFor, err := s.parse()
	if err != nil {
		return nil, nil, err
	}
	g, err := c.Group(ctx, client.GroupID(s.Group.ValueString()))
	if err != nil {
		return nil, nil, err
	}
	s.ID = types.StringValue(string(g.ID))
	if replaces := was.ID.IsNull() && hasFailed(g); !replaces && !s.ID.Equal(was.ID) {
		// The plan showed none of this group's rules, so it must lose none.
		for _, held := range g.Rules {
			if linesFor(held) == nil {
				return nil, nil, fmt.Errorf("group %s has rules that this resource does not list, such as %q: list them, or import the group's rules first. "+
					"If two resources trade groups, change their rules in one apply and their groups in the next", g.Name, ruletext.Format(held))
			}
		}
	}
	now, err := c.Enforcement(ctx)
	if err != nil {
		return nil, nil, err
	}
	s.Owner = types.StringValue(string(markOf(name, now.Committed)))
	return g, rules, nil
}

// adopt gives an imported resource a mark of its own.
func (s *ruleSet) adopt(ctx context.Context, c *connection) error {
	g, err := c.Group(ctx, client.GroupID(s.ID.ValueString()))
	if err != nil {
		return err
	}
	former := mark(g.RulesOwner).own()
	owner := markOf(rand.Text(), former.date())
	if former != "" {
		owner = owner.after(former)
	}
	s.Owner = types.StringValue(string(owner))
	return nil
}

func (s *ruleSet) read(ctx context.Context, c *connection) error {
	_, linesFor, err := s.parse()
	if imported := s.Group.IsNull(); err == nil && imported {
		err = s.adopt(ctx, c)
	} else if !s.Owner.IsNull() {
		s.Owner = types.StringValue(string(s.mark().own()))
	}
	if err != nil {
		return err
	}
	g, err := s.find(ctx, c)
	if err != nil {
		return err
	}
	if s.Owner.IsNull() && s.hasMarked(c, g) { // its name must outlast the id
		s.Owner = types.StringValue(string(s.mark()))
	}
	if held := mark(g.RulesOwner); hasFailed(g) && held.name() == s.mark().name() {
		s.Owner = types.StringValue(string(held)) // if it has been untainted, that plans an update, which writes a plain mark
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
	if s.isUnanswered() {
		if err := s.settle(ctx, c); err != nil {
			return err
		}
	}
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

// settle learns which group an unanswered create gave its rules, if any. To repeat the create would grant them.
func (s *ruleSet) settle(ctx context.Context, c *connection) error {
	if err := c.spend(ctx, s.ID.ValueString(), client.GroupID(s.Group.ValueString())); err != nil {
		return err
	}
	marked, err := c.markedGroups(ctx)
	if err != nil {
		return err
	}
	group, granted := marked[s.mark().name()]
	if !granted {
		return errMissing
	}
	s.ID = types.StringValue(string(group))
	return nil
}

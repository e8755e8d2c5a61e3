package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/core/id"
)

const ruleHelp = `A rule is "ingress TRAFFIC from PEER" or "egress TRAFFIC to PEER", with or without quotes.
TRAFFIC is tcp/443, udp/5000-5100, tcp (all ports), icmp, icmp/8, any, or ip/47 for another IP protocol.
PEER is a group, an address list such as @office, an address, or a network such as 0.0.0.0/0.
For egress it may also be a DNS name, as dns:api.github.com, or all those beneath one, as "dns:*.pypi.org".
"egress tcp/443 to service:api" lets VMs call this API, at 169.254.1.1.
A rule may end in "until 2030-03-01T14:00:00Z".
Several rules make one atomic change.`

func groupCommand() *cobra.Command {
	return parent("group", "Create, show and delete security groups",
		groupCreate(), groupUpdate(),
		Command("list", "List groups", func(s *Session, _ []string) error {
			return PrintList(s, s.Tenant.Groups(s.Context()), "NAME ID RULES MEMBERS DESCRIPTION", func(g client.Group) []any {
				return []any{g.Name, g.ID, len(g.Rules), g.Members, g.Description}
			})
		}),
		Command("show GROUP", "Show a group and its rules", func(s *Session, args []string) error {
			g, err := s.Tenant.Group(s.Context(), client.GroupID(args[0]))
			if err != nil {
				return err
			}
			return s.Print(g, func(t Table) {
				t.Row("name", g.Name)
				t.Row("id", g.ID)
				t.Row("description", g.Description)
				t.Row("members", g.Members)
				t.Line("")
				drawRules(t, g)
			})
		}),
		editCommand("delete GROUP...", "Delete groups; name together those that refer to each other", func(_ *Session, args []string) ([]client.Edit, error) {
			return each(args, func(g client.GroupID) client.Edit { return client.Edit{DeleteGroup: g} }), nil
		}),
	)
}

// drawRules has columns for sets and descriptions only if the group has any.
func drawRules(t Table, g *client.Group) {
	described := slices.ContainsFunc(g.Rules, func(r client.Rule) bool { return r.Description != nil })
	row := func(ruleID, rule, sets, description any) {
		cells := []any{ruleID, rule}
		if len(g.RuleSets) > 0 {
			cells = append(cells, sets)
		}
		if described {
			cells = append(cells, description)
		}
		t.Row(cells...)
	}
	sets := map[client.RuleID][]string{}
	for _, set := range g.RuleSets {
		for _, r := range set.Rules {
			sets[r] = append(sets[r], string(set.ID))
		}
	}
	row("ID", "RULE", "SETS", "DESCRIPTION")
	for _, r := range g.Rules {
		row(r.ID, ruletext.Format(r), strings.Join(sets[r.ID], ","), *cmp.Or(r.Description, new("")))
	}
}

func groupCreate() *cobra.Command {
	var description string
	cmd := editCommand("create NAME [RULE...]", "Create a group", func(_ *Session, args []string) ([]client.Edit, error) {
		rules, err := parseRules(args[1:])
		return []client.Edit{{CreateGroup: &client.GroupSpec{Name: args[0], Description: description, Rules: rules}}}, err
	})
	cmd.Long = cmd.Short + ".\n\n" + ruleHelp
	cmd.Flags().StringVar(&description, "description", "", "what it is for")
	return cmd
}

func groupUpdate() *cobra.Command {
	var name, description string
	cmd := editCommand("update GROUP", "Rename or describe a group", func(s *Session, args []string) ([]client.Edit, error) {
		update := &client.UpdateGroup{Group: client.GroupID(args[0])}
		if s.Flags().Changed("name") {
			update.Name = &name
		}
		if s.Flags().Changed("description") {
			update.Description = &description
		}
		return []client.Edit{{UpdateGroup: update}}, nil
	})
	cmd.Flags().StringVar(&name, "name", "", "its new name")
	cmd.Flags().StringVar(&description, "description", "", "what it is for")
	cmd.MarkFlagsOneRequired("name", "description")
	return cmd
}

func ruleCommand() *cobra.Command {
	add := editCommand("add GROUP RULE...", "Allow traffic", func(s *Session, args []string) ([]client.Edit, error) {
		return s.noteReplaced(s.additions(client.GroupID(args[0]), args[1:]))
	})
	ttlFlag(add, "how long the rules last, such as 1h or 7d, even if they exist (default: for good)")
	add.Flags().String("description", "", "what the rules are for; it also describes anew a rule that exists")
	add.Example = "  palisade rule add db ingress tcp/5432 from web"
	remove := editCommand("remove GROUP RULE...", "Revoke rules, given in full or by id", func(_ *Session, args []string) ([]client.Edit, error) {
		return removals(client.GroupID(args[0]), args[1:])
	})
	replace := editCommand("replace GROUP OLD NEW...", "Swap one rule for others; what both allow loses no packet", func(s *Session, args []string) ([]client.Edit, error) {
		group, rules := client.GroupID(args[0]), splitRules(args[1:])
		if len(rules) < 2 {
			return nil, errors.New("give the old rule, and then the new one")
		}
		out, err := removals(group, rules[:1])
		if err != nil {
			return nil, err
		}
		in, err := s.additions(group, rules[1:])
		for _, e := range in {
			e.AddRule.KeepDescription, e.AddRule.KeepExpiry = e.AddRule.Rule.Description == nil, true
		}
		return s.noteReplaced(append(out, in...), err)
	})
	replace.Flags().String("description", "", "what the new rules are for (default: the old rule's)")
	ttlFlag(replace, "how long the new rules last, such as 1h or 7d (default: as long as the old rule would have)")
	list := Command("list GROUP", "List a group's rules", func(s *Session, args []string) error {
		g, err := s.Tenant.Group(s.Context(), client.GroupID(args[0]))
		if err != nil {
			return err
		}
		return s.Print(g.Rules, func(t Table) { drawRules(t, g) })
	})
	for _, cmd := range []*cobra.Command{add, remove, replace} {
		cmd.Long = cmd.Short + ".\n\n" + ruleHelp
	}
	return parent("rule", "Allow and revoke traffic", add, remove, replace, list)
}

const replacesNote = "this changes the end or the description of %s"

// noteReplaced says which of the present rules the edits would alter, and passes them on.
// A preview that fails or is slow does not hold them up: they may revoke something, and their own answer gives any refusal.
func (s *Session) noteReplaced(edits []client.Edit, err error) ([]client.Edit, error) {
	const patience = time.Second
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.Context(), patience)
	defer cancel()
	defer s.noteOpenEgress(ctx, edits)
	preview, err := s.Tenant.Preview(ctx, edits)
	if err == nil {
		for _, line := range preview.Replaces {
			fmt.Fprintf(s.ErrOrStderr(), replacesNote+"\n", line)
		}
	} else if code := client.CodeOf(err); code == "" || code == client.CodeTooLarge || !code.Settles() {
		fmt.Fprintln(s.ErrOrStderr(), "no preview came; if the group has such a rule already, this may change its end or its description")
	}
	return edits, nil
}

func (s *Session) description() *string {
	if !s.Flags().Changed("description") {
		return nil
	}
	return new(s.Flags().Lookup("description").Value.String())
}

func ttlFlag(cmd *cobra.Command, usage string) { cmd.Flags().Var(new(Lifetime), "ttl", usage) }

func (s *Session) term() (client.Term, error) {
	if !s.Flags().Changed("ttl") {
		return client.Term{}, nil
	}
	var ttl Lifetime
	_ = ttl.Set(s.Flags().Lookup("ttl").Value.String()) // the flag has read it once
	seconds, err := TTLSeconds(s.Command, time.Duration(ttl))
	return client.Term{TTLSeconds: &seconds}, err
}

// splitRules finds the rules among arguments, however they were quoted. A rule
// ends with the word after "from" or "to", or after "until", and an id is a rule by itself.
func splitRules(args []string) (rules []string) {
	words := strings.Fields(strings.Join(args, " "))
	for len(words) > 0 {
		n := len(words)
		if _, isID := id.ParseRule(words[0]); isID {
			n = 1
		} else if i := slices.IndexFunc(words, isLink); i >= 0 {
			n = min(n, i+2)
		}
		if n < len(words) && strings.EqualFold(words[n], "until") {
			n = min(len(words), n+2)
		}
		rules, words = append(rules, strings.Join(words[:n], " ")), words[n:]
	}
	return rules
}

func isLink(word string) bool {
	return strings.EqualFold(word, "from") || strings.EqualFold(word, "to")
}

func parseRules(args []string) (rules []client.Rule, _ error) {
	for _, text := range splitRules(args) {
		r, err := ruletext.Parse(text)
		if err != nil {
			return nil, err
		}
		rules = append(rules, r)
	}
	return rules, nil
}

func (s *Session) additions(group client.GroupID, args []string) (edits []client.Edit, _ error) {
	term, err := s.term()
	if err != nil {
		return nil, err
	}
	rules, err := parseRules(args)
	for _, r := range rules {
		r.Description, r.TTLSeconds = s.description(), term.TTLSeconds
		edits = append(edits, client.Edit{AddRule: &client.AddRule{Group: group, Rule: r}})
	}
	return edits, err
}

func removals(group client.GroupID, args []string) (edits []client.Edit, _ error) {
	for _, text := range splitRules(args) {
		removal := &client.RemoveRule{Group: group}
		if _, isID := id.ParseRule(text); isID {
			removal.ID = client.RuleID(text)
		} else if r, err := ruletext.Parse(text); err != nil {
			return nil, fmt.Errorf("%w (or give the rule's id)", err)
		} else {
			removal.Rule = &r
		}
		edits = append(edits, client.Edit{RemoveRule: removal})
	}
	return edits, nil
}

func memberCommand() *cobra.Command {
	action := func(use, short string, edit func(*client.Member) client.Edit) *cobra.Command {
		return editCommand(use, short, func(_ *Session, args []string) ([]client.Edit, error) {
			return each(args[1:], func(v client.VMID) client.Edit { return edit(&client.Member{Group: client.GroupID(args[0]), VM: v}) }), nil
		})
	}
	return parent("member", "Put VMs in groups, and take them out",
		action("add GROUP VM...", "Put VMs in a group", func(m *client.Member) client.Edit { return client.Edit{AddMember: m} }),
		action("remove GROUP VM...", "Take VMs out of a group", func(m *client.Member) client.Edit { return client.Edit{RemoveMember: m} }),
		Command("list GROUP", "List a group's VMs", func(s *Session, args []string) error {
			return s.printVMs(s.Tenant.Members(s.Context(), client.GroupID(args[0])))
		}),
	)
}

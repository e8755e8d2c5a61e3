package cli

import (
	"github.com/spf13/cobra"

	"github.com/palisade-cloud/palisade/client"
)

const ruleSetHelp = `A group allows the union of its rule sets. The one called own takes what "rule add" adds.
"rule remove" takes a rule from every set, and "group show" says which sets hold each rule.`

func ruleSetCommand() *cobra.Command {
	put := editCommand("put GROUP SET RULE...", "Make a rule set, or replace its rules", func(_ *Session, args []string) ([]client.Edit, error) {
		rules, err := parseRules(args[2:])
		put := &client.PutRuleSet{Group: client.GroupID(args[0]), Set: client.RuleSetID(args[1]), RuleSetSpec: client.RuleSetSpec{Rules: rules}}
		return []client.Edit{{PutRuleSet: put}}, err
	})
	put.Long = put.Short + ".\n\n" + ruleSetHelp + "\n\n" + ruleHelp
	put.Example = "  palisade rule-set put web office ingress tcp/22 from 192.0.2.0/24"
	remove := editCommand("delete GROUP SET...", "Delete rule sets, and revoke the rules that no other holds", func(_ *Session, args []string) ([]client.Edit, error) {
		return each(args[1:], func(set client.RuleSetID) client.Edit {
			return client.Edit{DeleteRuleSet: &client.DeleteRuleSet{Group: client.GroupID(args[0]), Set: set}}
		}), nil
	})
	list := Command("list GROUP", "List a group's rule sets", func(s *Session, args []string) error {
		g, err := s.Tenant.Group(s.Context(), client.GroupID(args[0]))
		if err != nil {
			return err
		}
		return s.Print(g.Sets(), func(t Table) {
			t.Row("SET", "RULES")
			for _, set := range g.Sets() {
				t.Row(set.ID, len(set.Rules))
			}
		})
	})
	cmd := parent("rule-set", "Keep some of a group's rules apart from the others", put, remove, list)
	cmd.Long = cmd.Short + ".\n\n" + ruleSetHelp
	return cmd
}

package trail

import (
	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// ruleSets words a change of a group's sets. What the group allows has details of its own.
func (all *details) ruleSets(c *model.GroupChange, about client.AuditDetail) {
	for _, set := range c.Sets {
		about.RuleSet, about.Rule = client.RuleSetID(set.ID), nil
		if set.Created {
			all.add(about, "create_rule_set", "create rule set %s in group %s", set.ID, about.GroupName)
		}
		if set.Deleted {
			all.add(about, "delete_rule_set", "delete rule set %s from group %s", set.ID, about.GroupName)
		}
		rules := func(action, format string, some []model.NamedRule) {
			for _, r := range some {
				about.Rule = describeNamedRule(c.ID, r)
				all.add(about, action, format, ruletext.Format(*about.Rule), set.ID, about.GroupName)
			}
		}
		rules("remove_from_rule_set", "take %s from rule set %s of group %s", set.Removed)
		rules("add_to_rule_set", "put %s in rule set %s of group %s", set.Added)
	}
}

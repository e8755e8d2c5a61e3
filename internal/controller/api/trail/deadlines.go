package trail

import (
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func expiryValue(from, to model.Date) []model.Value {
	text := func(t model.Date) string {
		if t == 0 {
			return ""
		}
		return t.Time().Format(time.RFC3339Nano)
	}
	return []model.Value{{Name: "expires", From: text(from), To: text(to)}}
}

func (all *details) deadlines(cal model.Calendar, c *model.GroupChange, about client.AuditDetail) {
	for _, d := range c.Deadlines {
		about.Rule, about.RuleSet = describeNamedRule(c.ID, d.Rule), client.RuleSetID(d.Set)
		_, isNew := slices.BinarySearchFunc(c.Added, d.Rule, func(a, b model.NamedRule) int { return a.Rule.Compare(b.Rule) })
		where := "group " + about.GroupName
		if d.Set != model.OwnRuleSet || !isNew {
			where = fmt.Sprintf("rule set %s of %s", d.Set, where)
		}
		if _, retimed := slices.BinarySearchFunc(c.EndsBefore, d.Rule.Rule, func(e model.RuleEnd, r policy.Rule) int { return e.Rule.Compare(r) }); !isNew && !retimed {
			where += ", though another set keeps it as long as before"
		}
		all.add(about, "set_rule_expiry", "set the end of %s in %s", ruletext.Format(*about.Rule), where)
		all.with(expiryValue(cal.Date(d.From), cal.Date(d.To)))
	}
}

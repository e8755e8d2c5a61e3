package api

import (
	"fmt"
	"slices"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/ruletext"
	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/core/policy"
)

func compileTerm(t client.Term) (state.Term, *client.Error) {
	const mostSeconds = int(state.MaxLife / time.Second)
	switch {
	case t.TTLSeconds == nil && t.Expires.IsZero():
		return state.Term{}, nil
	case t.TTLSeconds == nil:
		return state.Term{Expires: max(state.DateOf(t.Expires), 1)}, nil // zero would mean never
	case !t.Expires.IsZero():
		return state.Term{}, fail(client.CodeInvalid, "ttl_seconds", "give a time to end at or a length of time, and not both")
	case *t.TTLSeconds < 1 || *t.TTLSeconds > mostSeconds:
		return state.Term{}, fail(client.CodeInvalid, "ttl_seconds", "a ttl is from 1 second to %d days, and not %d seconds; leave it out to mean no expiry", mostSeconds/86400, *t.TTLSeconds)
	}
	return state.Term{Life: time.Duration(*t.TTLSeconds) * time.Second}, nil
}

func expiryValue(from, to state.Date) []state.Value {
	text := func(t state.Date) string {
		if t == 0 {
			return ""
		}
		return t.Time().Format(time.RFC3339Nano)
	}
	return []state.Value{{Name: "expires", From: text(from), To: text(to)}}
}

func (all *details) deadlines(cal state.Calendar, c *state.GroupChange, about client.AuditDetail) {
	for _, d := range c.Deadlines {
		about.Rule, about.RuleSet = describeNamedRule(c.ID, d.Rule), client.RuleSetID(d.Set)
		_, isNew := slices.BinarySearchFunc(c.Added, d.Rule, func(a, b state.NamedRule) int { return a.Rule.Compare(b.Rule) })
		where := "group " + about.GroupName
		if d.Set != state.OwnRuleSet || !isNew {
			where = fmt.Sprintf("rule set %s of %s", d.Set, where)
		}
		if _, retimed := slices.BinarySearchFunc(c.EndsBefore, d.Rule.Rule, func(e state.RuleEnd, r policy.Rule) int { return e.Rule.Compare(r) }); !isNew && !retimed {
			where += ", though another set keeps it as long as before"
		}
		all.add(about, "set_rule_expiry", "set the end of %s in %s", ruletext.Format(*about.Rule), where)
		all.with(expiryValue(cal.Date(d.From), cal.Date(d.To)))
	}
}

// noteExpiry says when an allowed flow rests on rules whose time is up, though the leader has yet to log that.
func noteExpiry(out *client.Explanation, now time.Time) {
	lasts := func(m client.Match) bool { return m.Rule.Expires.IsZero() || m.Rule.Expires.After(now) }
	noteUnlessOneLasts(out, lasts, "the rule %s is past its time, so hosts end it even before that is logged")
}

// noteStoppedClock says when an allowed flow rests on rules that have an end, while no host can be told the time.
func noteStoppedClock(out *client.Explanation) {
	lasts := func(m client.Match) bool { return m.Rule.Expires.IsZero() }
	noteUnlessOneLasts(out, lasts, "the rule %s has an end, and the cluster's clock is stopped, so hosts may deny the flow until that goes on")
}

func noteUnlessOneLasts(out *client.Explanation, lasts func(client.Match) bool, format string) {
	for _, side := range []client.Side{out.Egress, out.Ingress} {
		if out.Allowed && len(side.Matches) > 0 && !slices.ContainsFunc(side.Matches, lasts) {
			out.Obstacles = append(out.Obstacles, fmt.Sprintf(format, ruletext.Format(side.Matches[0].Rule)))
		}
	}
}

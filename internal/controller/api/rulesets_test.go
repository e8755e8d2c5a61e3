package api_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

func TestRuleSetsAgreeWithEveryOtherWayToEditRules(t *testing.T) {
	c := apitest.Start(t)
	acme, ctx := c.NewTenant("acme"), t.Context()
	const ssh, web, dns = "ingress tcp/22 from default", "ingress tcp/443 from default", "ingress udp/53 from default"
	sizes := func(want string) {
		t.Helper()
		got := ""
		for _, set := range must(acme.Group(ctx, "g")).Sets() {
			got += fmt.Sprintf("%s:%d ", set.ID, len(set.Rules))
		}
		if got != want {
			t.Errorf("the sets are %q, want %q", got, want)
		}
	}
	must(acme.CreateGroup(ctx, group("g", ssh)))
	described := rule(web)
	described.Description = new("visitors")
	must(acme.PutRuleSet(ctx, "g", "Old", []client.Rule{rule(ssh), described}))
	before := must(acme.Group(ctx, "g"))
	must(acme.PutRuleSet(ctx, "g", "new", group("", web, dns).Rules))
	stale := client.Edit{DeleteRuleSet: &client.DeleteRuleSet{Group: "g", Set: "old", IfMatch: before.ETag}}
	refusal(t, errOf(acme.Change(ctx, []client.Edit{stale})), client.CodeStale)
	c.Restore()
	sizes("own:1 old:2 new:2 ")

	must(acme.DeleteRuleSet(ctx, "g", "old", client.NoWait()))
	refusal(t, errOf(acme.DeleteRuleSet(ctx, "g", "old")), client.CodeNotFound, "no rule set old")
	wantRules(t, acme, "g", ssh, web, dns)
	if got := must(acme.Group(ctx, "g")).Rules[1].Description; got == nil || *got != "visitors" {
		t.Errorf("the rule that stayed is described as %v", got)
	}
	if plan := must(acme.Plan(ctx, must(acme.Export(ctx)).File)); plan.Edits != 0 {
		t.Errorf("the export differs: %+v", plan)
	}

	must(acme.AddRule(ctx, "g", rule(dns), client.NoWait()))
	sizes("own:2 new:2 ")
	must(acme.RemoveRule(ctx, "g", must(acme.Group(ctx, "g")).Rules[2].ID, client.NoWait()))
	sizes("own:1 new:1 ")
	must(acme.Apply(ctx, fmt.Sprintf("groups: {g: {rules: [%s, %s]}}", web, dns), client.NoWait()))
	sizes("own:1 new:1 ")
	must(acme.DeleteRuleSet(ctx, "g", "new", client.NoWait()))
	wantRules(t, acme, "g", dns)
}

func TestTheTrailShowsAChangeOfSetsThatAllowsNothingNew(t *testing.T) {
	acme, ctx := apitest.Start(t).NewTenant("acme"), t.Context()
	must(acme.PutRuleSet(ctx, "default", "copy", group("", "egress any to 0.0.0.0/0").Rules))
	entries := must(client.All(acme.Audit(ctx, client.AuditQuery{Group: "default"})))
	const want = "create rule set copy in group default; put egress any to 0.0.0.0/0 in rule set copy of group default"
	if !slices.ContainsFunc(entries, func(e client.AuditEntry) bool { return e.Summary == want }) {
		t.Errorf("the trail is %+v", entries)
	}
}

func TestRuleSetsAreLimited(t *testing.T) {
	c := apitest.Start(t)
	acme, ctx := c.NewTenant("acme"), t.Context()
	must(acme.CreateGroup(ctx, group("g")))
	_, limited := mint(t, acme.Client, client.TokenSpec{Role: client.RoleTenant, Groups: []client.GroupID{"g"}})
	for range model.MaxRuleSets {
		must(limited.Tenant(acme.ID).PutRuleSet(ctx, "g", client.NewRuleSetID(), nil))
	}
	refusal(t, errOf(acme.PutRuleSet(ctx, "g", "more", nil)), client.CodeConflict, "the limit")
	refusal(t, errOf(limited.Tenant(acme.ID).PutRuleSet(ctx, "default", "x", nil)), client.CodeForbidden)
	refusal(t, errOf(acme.PutRuleSet(ctx, "default", "a b", nil)), client.CodeInvalid, "set")
	if got := send(t, c, acme.Token.Secret, "PUT /v1/tenants/acme/groups/default/rule-sets/own", "{}"); got.err.Field != "rules" {
		t.Errorf("a body with no rules gave %s", got.body)
	}
}

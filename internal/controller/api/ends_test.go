package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestAReplacedRuleLeavesAnotherItsEndAndDescription(t *testing.T) {
	_, acme := withVM(t)
	ctx := t.Context()
	lasting, brief := rule("ingress tcp/22 from 192.0.2.0/24"), rule("ingress tcp/22 from 192.0.0.0/16")
	must(acme.AddRule(ctx, "web", lasting))
	brief.Description, brief.Term = new("a visit"), client.For(time.Hour)
	must(acme.AddRule(ctx, "web", brief))
	must(acme.Change(ctx, []client.Edit{
		{RemoveRule: &client.RemoveRule{Group: "web", Rule: &brief}},
		{AddRule: &client.AddRule{Group: "web", Rule: lasting, KeepDescription: true, KeepExpiry: true}},
	}))
	if rules := must(acme.Group(ctx, "web")).Rules; len(rules) != 1 || !rules[0].Expires.IsZero() || rules[0].Description != nil {
		t.Errorf("the rules are %+v", rules)
	}
}

func TestAnEntryWhoseTimeHasPassedCountsForNothing(t *testing.T) {
	_, acme := withVM(t)
	const past = " until 2020-01-01T00:00:00Z"
	live, ended, orphan := rule("ingress tcp/22 from 192.0.2.0/24"), rule("ingress tcp/22 from 192.0.2.0/24"+past), rule("ingress tcp/22 from deleted"+past)
	live.Description, ended.Description = new("this year"), new("long ago")
	must(acme.PutRuleSet(t.Context(), "web", "visits", []client.Rule{ended, live, orphan}))
	wantRules(t, acme, "web", "ingress tcp/22 from 192.0.2.0/24")
	live.Description = nil
	must(acme.Change(t.Context(), []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: "web", GroupPatch: client.GroupPatch{Rules: &[]client.Rule{ended, live}}}}}))
	if got := must(acme.Group(t.Context(), "web")).Rules[0].Description; got != nil {
		t.Errorf("the rule is described as %q", *got)
	}
	must(acme.Apply(t.Context(), "groups: {web: {rules: [ingress tcp/22 from deleted"+past+"]}}"))
	wantRules(t, acme, "web")
}

func TestTheTrailSaysThatAnotherSetKeepsARule(t *testing.T) {
	c, acme := withVM(t)
	ssh := rule("ingress tcp/22 from 192.0.2.0/24")
	says := func() bool {
		return strings.Contains(send(t, c, c.Access.Token, "GET /v1/tenants/acme/audit?order=newest&limit=1", "").body, "another set keeps it")
	}
	must(acme.PutRuleSet(t.Context(), "web", "office", []client.Rule{ssh}))
	ssh.Term = client.For(time.Hour)
	must(acme.AddRule(t.Context(), "web", ssh))
	beside := says()
	must(acme.DeleteRuleSet(t.Context(), "web", "office"))
	ssh.Term = client.For(time.Minute)
	must(acme.AddRule(t.Context(), "web", ssh))
	if alone := says(); !beside || alone {
		t.Errorf("it says so beside another set: %v, and alone: %v", beside, alone)
	}
}

func TestAGroupsTokenAppliesItsExportBesideBlocks(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	must(acme.AddRule(ctx, "web", rule("ingress tcp/22 from 192.0.2.0/24")))
	must(acme.AddBlocks(ctx, client.BlockList{Blocks: []client.Block{{CIDR: "198.51.100.7", Description: new("scans")}}}))
	token := must(c.Operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: acme.ID, Groups: []client.GroupID{"web"}}))
	deployer := must(c.Access.WithToken(token.Secret).Client()).Tenant(client.Self)
	file := strings.Replace(must(deployer.Export(ctx)).File, "tcp/22", "tcp/23", 1)
	must(deployer.Plan(ctx, file))
	must(deployer.Apply(ctx, file))
	wantRules(t, acme, "web", "ingress tcp/23 from 192.0.2.0/24")

	file = strings.Replace(file, "198.51.100.7", "198.51.100.8", 1)
	refusal(t, errOf(deployer.Apply(ctx, file)), client.CodeForbidden)
	if plan := must(acme.Plan(ctx, file)); !slices.Equal(plan.Unblocks, []string{"198.51.100.7/32"}) || !slices.Equal(plan.Blocks, []string{"198.51.100.8/32"}) {
		t.Errorf("the plan is %+v", plan)
	}
}

func TestExplainDoubtsATimedRuleWhileTheClockIsStopped(t *testing.T) {
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	must(acme.CreateVM(ctx, client.VMSpec{Name: "a"}))
	must(acme.CreateVM(ctx, client.VMSpec{Name: "b"}))
	brief := rule("ingress tcp/22 from default")
	brief.Term = client.For(time.Hour)
	must(acme.AddRule(ctx, "default", brief))
	must(acme.AddRule(ctx, "default", rule("ingress tcp/80 from default")))
	must(c.Submit(ctx, &apply.Command{Steady: model.SteadyReading{Clock: model.Offline}, Rollout: new(rollout.Command)}))
	for traffic, sure := range map[string]bool{"tcp/22": false, "tcp/80": true} {
		if got := must(acme.Explain(ctx, "a", "b", traffic)); got.InForce != sure || !got.Allowed {
			t.Errorf("%s is explained as %+v", traffic, got)
		}
	}
}

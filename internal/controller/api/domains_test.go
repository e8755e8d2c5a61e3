package api_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// withPyPI has the VM a call the names beneath pypi.org.
func withPyPI(t *testing.T) (*apitest.Cluster, *apitest.Tenant) {
	t.Parallel()
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.Change(t.Context(), []client.Edit{
		{CreateGroup: &client.GroupSpec{Name: "build", Rules: []client.Rule{{Direction: client.Egress, Protocol: client.TCP, Ports: "443", PeerDNS: "*.PyPI.org."}}}},
		{CreateVM: &client.VMSpec{Name: "a", Groups: []client.GroupID{"build"}}},
	}))
	return c, acme
}

func onlyRules(rules ...client.Rule) []client.Edit {
	return []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: "build", GroupPatch: client.GroupPatch{Rules: new(append([]client.Rule{}, rules...))}}}}
}

func TestRulesForNamesAreReadBackAndBoundByAQuota(t *testing.T) {
	c, acme := withPyPI(t)
	ctx := t.Context()
	held := must(acme.Group(ctx, "build")).Rules
	if r := held[0]; r.PeerDNS != "*.pypi.org" || r.CIDR+r.PeerName+string(r.PeerGroup) != "" {
		t.Errorf("the rule is %+v", r)
	}
	must(acme.Change(ctx, onlyRules(held...)))
	if again := must(acme.Group(ctx, "build")).Rules; again[0].ID != held[0].ID {
		t.Errorf("a rule that was sent back is %+v", again[0])
	}
	must(c.Operator.Tenant(acme.ID).SetQuota(ctx, client.Quota{DNSNames: new(1)}))
	must(acme.AddRule(ctx, "default", rule("egress tcp/80 to dns:*.pypi.org")))
	refusal(t, errOf(acme.AddRule(ctx, "build", rule("egress tcp/443 to dns:pypi.org"))), client.CodeQuota, "2 DNS names", "quota is 1")
	refusal(t, errOf(c.Operator.Tenant(acme.ID).SetQuota(ctx, client.Quota{DNSNames: new(1 << 20)})), client.CodeInvalid, "at most 20000")
	must(acme.Apply(ctx, "groups: {default: {}, build: {rules: ['egress tcp/443 to dns:pypi.org']}}"))
	if usage := must(acme.Get(ctx)).Usage; usage.DNSNames != 1 || must(c.NewTenant("other").Get(ctx)).Usage.DNSNames != 0 {
		t.Errorf("the usage is %+v", usage)
	}
}

func TestALimitedTokenGivesOnlyItsOwnGroupsNames(t *testing.T) {
	c, acme := withPyPI(t)
	ctx := t.Context()
	secret := must(acme.Client.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: acme.ID, Groups: []client.GroupID{"build"}})).Secret
	limited := must(c.Access.WithToken(secret).Client()).Tenant(client.Self)
	must(limited.AddRule(ctx, "build", rule("egress tcp/443 to dns:github.com")))
	refusal(t, errOf(limited.AddRule(ctx, "default", rule("egress tcp/443 to dns:github.com"))), client.CodeForbidden)
}

func TestPolicyFilesAndDryRunsHaveNames(t *testing.T) {
	c, acme := withPyPI(t)
	ctx := t.Context()
	must(acme.AddRule(ctx, "build", rule("egress tcp/443 to dns:github.com")))
	file := must(acme.Export(ctx)).File
	if plan := must(acme.Plan(ctx, strings.ReplaceAll(file, "pypi.org", "PyPI.org."))); plan.Edits != 0 {
		t.Errorf("the export\n%s\nplans %+v", file, plan)
	}
	twin := c.NewTenant("twin")
	must(twin.Apply(ctx, file))
	if again := must(twin.Export(ctx)).File; again != file {
		t.Errorf("the twin of\n%s\nis\n%s", file, again)
	}
	lines := func(all []client.Access) (rules []string) {
		for _, a := range all {
			rules = append(rules, a.Rule)
		}
		return rules
	}
	plan := must(acme.Plan(ctx, strings.Replace(file, "*.pypi.org", "files.pypi.org", 1)))
	if got := fmt.Sprint(lines(plan.Opens), lines(plan.Closes)); got != "[] [egress tcp/443 to dns:*.pypi.org]" {
		t.Errorf("a narrowing opens and closes %s", got)
	}
	preview := must(acme.Preview(ctx, []client.Edit{{AddRule: &client.AddRule{Group: "build", Rule: rule("egress tcp/443 to dns:pypi.org")}}}))
	if len(preview.Opens) != 1 || preview.Opens[0].Rule != "egress tcp/443 to dns:pypi.org" {
		t.Errorf("the preview is %+v", preview)
	}
	const parts = "groups:\n  build:\n    rules:\n    - {direction: egress, protocol: tcp, ports: 443,\n       peer_dns: %q}\n"
	refusal(t, errOf(acme.Apply(ctx, fmt.Sprintf(parts, "https://crates.io"))), client.CodeInvalid, "line 5", "dns:crates.io")
	must(acme.Apply(ctx, fmt.Sprintf(parts, "*.crates.io")))
	wantRules(t, acme, "build", "egress tcp/443 to dns:*.crates.io")
}

func TestExplainAndTheTrailHaveNames(t *testing.T) {
	c, acme := withPyPI(t)
	ctx := t.Context()
	explains := func(to string, allowed, inForce bool, says string) {
		t.Helper()
		if got := must(acme.Explain(ctx, "a", to, "tcp/443")); got.Allowed != allowed || got.InForce != inForce || !strings.Contains(got.Egress.Reason, says) {
			t.Errorf("to %s: %+v", to, got)
		}
	}
	must(acme.AddRule(ctx, "build", rule("egress tcp/443 to 0.0.0.0/1")))
	explains("DNS:Files.pypi.org", true, true, "allows egress tcp/443 to dns:*.pypi.org")
	explains("dns:pypi.org", false, true, "which does not include dns:pypi.org")
	explains("192.0.2.1", false, true, "unless the VM's host has given it that address")
	refusal(t, errOf(acme.Explain(ctx, "dns:pypi.org", "a", "tcp/443")), client.CodeInvalid, "what a VM calls")
	refusal(t, errOf(acme.Explain(ctx, "a", "dns:*.pypi.org", "tcp/443")), client.CodeInvalid, "many names")

	swap := must(acme.Change(ctx, onlyRules(rule("egress tcp/443 to dns:github.com"))))
	trail := must(client.All(acme.Audit(ctx, client.AuditQuery{})))
	if !slices.ContainsFunc(trail[len(trail)-1].Details, func(d client.AuditDetail) bool { return d.Rule != nil && d.Rule.PeerDNS == "*.pypi.org" }) {
		t.Errorf("the trail has %+v", trail[len(trail)-1])
	}
	for at, want := range map[client.Version]bool{swap.Version - 1: true, swap.Version: false} {
		if got := must(acme.ExplainAt(ctx, client.AtVersion(at), "a", "dns:files.pypi.org", "tcp/443")); got.Allowed != want {
			t.Errorf("at version %d: %+v", at, got)
		}
	}

	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.Change(ctx, onlyRules(rule("egress tcp/443 to dns:pypi.org")), client.NoWait()))
	explains("dns:pypi.org", true, false, "dns:pypi.org")
	explains("dns:github.com", false, false, "no rule")
	explains("dns:gitlab.com", false, true, "ask about one of its addresses")
	must(acme.Quarantine(ctx, *quarantineOf("a"), client.NoWait()))
	if got := must(acme.Explain(ctx, "a", "dns:pypi.org", "tcp/443")).Egress.Reason; !strings.HasSuffix(got, "quarantine") {
		t.Errorf("in quarantine: %s", got)
	}
}

func TestANameIsRefusedWhereItWouldGiveAWrongAnswer(t *testing.T) {
	c, acme := withPyPI(t)
	ctx := t.Context()
	made := must(acme.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "b"}}}))
	for _, own := range []string{"dns:a.internal", "dns:build.group.internal", "dns:db.corp.internal"} {
		refusal(t, errOf(acme.Explain(ctx, "b", own, "tcp/443")), client.CodeInvalid, "your own VMs")
		refusal(t, errOf(acme.ExplainAt(ctx, client.AtVersion(made.Version), "b", own, "tcp/443")), client.CodeInvalid, "your own VMs")
	}
	must(c.Operator.SetNetwork(ctx, client.NetworkSettings{DNSZones: &[]string{"corp.internal"}}))
	if got := must(acme.Explain(ctx, "b", "dns:db.corp.internal", "tcp/443")); !got.Allowed {
		t.Errorf("to a name of the operator's: %+v", got)
	}
	refusal(t, errOf(acme.Probe(ctx, client.ProbeRequest{From: "a", To: "dns:files.pypi.org", Traffic: "tcp/443"})), client.CodeInvalid, "only explain")
	refusal(t, errOf(acme.Flows(ctx, "a", client.FlowsQuery{Peer: "dns:files.pypi.org"})), client.CodeInvalid, "only explain")
	if _, err := acme.Flows(ctx, "a", client.FlowsQuery{Peer: "files.pypi.org"}); err == nil || strings.Contains(err.Error(), "dns:") {
		t.Errorf("a peer that is no VM gives %v", err)
	}
}

// The backup may have a name that was revoked later.
func TestANameIsReviewedAndRevokedInARestoresHold(t *testing.T) {
	c, acme := withPyPI(t)
	ctx, asOperator := t.Context(), c.Operator.Tenant(acme.ID)
	c.Restore()
	if file := must(asOperator.Export(ctx)).File; !strings.Contains(file, "dns:*.pypi.org") {
		t.Errorf("the export is\n%s", file)
	}
	revocation := must(asOperator.Change(ctx, onlyRules(), client.NoWait()))
	c.Resume()
	if got := must(asOperator.Explain(ctx, "a", "dns:files.pypi.org", "tcp/443")); got.Allowed || stageOf(t, c, c.Access.Token, revocation) != client.Enforced {
		t.Errorf("after the hold: %+v", got)
	}
}

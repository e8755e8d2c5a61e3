package api_test

import (
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

const twoTiers = `groups:
  db:
    description: 'orders: the only copy'
    rules:
      - ingress tcp/5432 from web
  default:
    rules:
      - egress any to 0.0.0.0/0
  web:
    rules:
      - ingress tcp/80-90 from 0.0.0.0/0
      - egress tcp/5432 to db
`

func TestApplyIsOneChangeAndExportWritesItBack(t *testing.T) {
	_, acme := withWeb(t)
	ctx := t.Context()
	must(acme.CreateGroup(ctx, group("obsolete")))
	before := must(acme.Export(ctx))
	entries := len(must(client.All(acme.Audit(ctx, client.AuditQuery{}))))

	first := must(acme.Apply(ctx, twoTiers, client.IfMatch(before.ETag)))
	if got := must(acme.Export(ctx)).File; got != twoTiers {
		t.Errorf("the export is\n%s", got)
	}
	if again := must(acme.Apply(ctx, twoTiers)); again.Version != first.Version || len(must(client.All(acme.Audit(ctx, client.AuditQuery{})))) != entries+1 {
		t.Errorf("two applies of one file made more than one change")
	}
	refusal(t, errOf(acme.Apply(ctx, before.File, client.IfMatch(before.ETag))), client.CodeStale)

	must(acme.Apply(ctx, "groups: {}"))
	if groups := must(client.All(acme.Groups(ctx))); len(groups) != 1 || len(groups[0].Rules) != 1 {
		t.Errorf("an empty policy left %+v", groups)
	}
}

func TestAnApplyWithNothingToChangeWaitsForWhatMadeItSo(t *testing.T) {
	c, acme := withVM(t)
	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.AddRule(t.Context(), "web", rule("ingress any from web"), client.NoWait()))
	must(acme.CreateGroup(t.Context(), group("empty"), client.NoWait())) // concerns no host
	if change := must(acme.Apply(t.Context(), must(acme.Export(t.Context())).File, client.NoWait())); change.Done() {
		t.Error("the file is called enforced while one of its rules is not")
	}
}

func TestAPlanShowsOnlyAccessThatChanges(t *testing.T) {
	_, acme := withWeb(t)
	ctx := t.Context()
	must(acme.Apply(ctx, twoTiers))
	plan := must(acme.Plan(ctx, `groups:
  web:
    rules:
      - ingress tcp/70-85 from 0.0.0.0/0
      - ingress tcp/88 from 192.0.2.0/24
      - egress any to cache
  cache:
    rules: [ingress icmp/8 from web]
`))
	lines := func(access []client.Access) (lines []string) {
		for _, a := range access {
			lines = append(lines, a.Group+": "+a.Rule)
		}
		return lines
	}
	for _, check := range [][2][]string{
		{plan.Creates, {"cache"}},
		{plan.Deletes, {"db"}},
		{lines(plan.Opens), {"cache: ingress icmp/8 from web", "web: ingress tcp/70-79 from 0.0.0.0/0", "web: egress any to cache"}},
		{lines(plan.Closes), {"web: ingress tcp/86-90 from 0.0.0.0/0", "web: egress tcp/5432 to db", "db: ingress tcp/5432 from web"}},
	} {
		if !slices.Equal(check[0], check[1]) {
			t.Errorf("the plan has %q, want %q", check[0], check[1])
		}
	}
	if after := must(acme.Export(ctx)); after.File != twoTiers || after.ETag != plan.ETag {
		t.Errorf("the plan changed the tenant")
	}
}

func TestPlanAndApplyFailAtTheSameLine(t *testing.T) {
	_, acme := withVM(t)
	for _, try := range []struct {
		file string
		code client.Code
		line int
		says string
	}{
		{"groups:\n  web:\n    rules:\n      - ingress any from web\n      - ingress any from nobody\n", client.CodeInvalid, 5, "nobody"},
		{"groups:\n  web:\n    rules:\n      - ingress tcp/80 from 10.0.0.1/8\n", client.CodeInvalid, 4, "10.0.0.0/8"},
		{"groups:\n  web: {}\n  two words: {}\n", client.CodeInvalid, 3, "two words"},
		{"groups: {}\n", client.CodeInUse, 0, "web"},
	} {
		for _, err := range []error{errOf(acme.Plan(t.Context(), try.file)), errOf(acme.Apply(t.Context(), try.file))} {
			if e := refusal(t, err, try.code, try.says); e.Line != try.line {
				t.Errorf("%v is at line %d, want %d", e, e.Line, try.line)
			}
		}
	}
}

func TestExplain(t *testing.T) {
	c, acme := withWeb(t)
	ctx := t.Context()
	must(acme.Apply(ctx, twoTiers))
	must(acme.CreateVM(ctx, client.VMSpec{Name: "w", Groups: []client.GroupID{"web"}}))
	d := must(acme.CreateVM(ctx, client.VMSpec{Name: "d", Groups: []client.GroupID{"db"}})).Results[0].Address
	must(acme.CreateVM(ctx, client.VMSpec{Name: "plain"}))
	theirs := must(c.NewTenant("other").CreateVM(ctx, client.VMSpec{})).Results[0].Address

	check := func(flow string, allowed, inForce bool, says string) {
		t.Helper()
		words := strings.Fields(flow)
		e := must(acme.Explain(ctx, words[0], words[1], words[2]))
		if text := e.Egress.Reason + " | " + e.Ingress.Reason + " | " + strings.Join(e.Obstacles, " | "); e.Allowed != allowed || e.InForce != inForce || !strings.Contains(text, says) {
			t.Errorf("%s: allowed %v, in force %v: %s", flow, e.Allowed, e.InForce, text)
		}
	}
	check("w d tcp/5432", true, true, "d is in db, which allows ingress tcp/5432 from web, and w is in web")
	check("w "+d+" TCP/5432", true, true, "w is in web, which allows egress tcp/5432 to db")
	check("plain d tcp/5432", false, true, "db allows ingress tcp/5432 from web, which does not include plain")
	check("d w tcp/80", false, true, "no rule of d's groups (db) allows egress tcp/80 to w")
	check("192.0.2.9 w tcp/80", true, true, "outside the pools")
	check("plain "+theirs+" icmp", false, true, "a pool address that none of the tenant's VMs has")
	check("plain 10.64.200.200 icmp", false, true, "a pool address that none of the tenant's VMs has")

	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.RemoveMember(ctx, "db", "d", client.NoWait()))
	must(acme.AddRule(ctx, "web", rule("ingress udp/53 from default"), client.NoWait()))
	check("w d tcp/5432", false, false, "may still pass")
	check("plain w udp/53", true, false, "stays shut until every host")
	check("plain w tcp/80", true, true, "")
	check("plain w tcp/22", false, true, "")

	c.Set(apitest.Faults{})
	must(acme.Change(ctx, []client.Edit{{StopVM: "w"}}))
	check("plain w udp/53", true, false, "VM w is stopped")
}

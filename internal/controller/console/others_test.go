package console_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAFormUndoesNothingThatOthersDidMeanwhile(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	ssh := []client.Rule{{Direction: client.Ingress, Protocol: client.TCP, Ports: "22", CIDR: "0.0.0.0/0"}}
	apitest.Must(acme.CreateGroup(ctx, client.GroupSpec{Name: "admin", Description: "ניהול", Rules: ssh}))
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "db", Groups: []client.GroupID{"admin"}}))
	b.open(cluster, "/tenants/acme/vms/db", acme.Token.Secret)
	b.click("Edit groups")
	b.seeCount(".ticks input", 2)
	evaluate[bool](b, `!document.querySelector(".ticks input:not(:checked)").click()`)
	apitest.Must(acme.Change(ctx, []client.Edit{{RemoveMember: &client.Member{Group: "admin", VM: "db"}}}))
	b.clickIn("dialog", "Review")
	b.clickIn("dialog", "Load the latest")
	b.clickIn("dialog", "Review")
	b.finish("Apply", "Enforced")
	want(t, "its groups", fmt.Sprint(apitest.Must(acme.VM(ctx, "db")).GroupNames), "[default]")

	b.visit("/tenants/acme/groups/admin")
	b.click("Edit")
	b.fill("ports", "22-23")
	check(t, cluster.Operator.Do(ctx, "PUT", "/v1/tenants/acme/groups/admin/rule-sets/terraform", map[string][]client.Rule{"rules": ssh}, nil))
	b.clickIn("dialog", "Review")
	b.clickIn("dialog", "Load the latest")
	b.see("dialog", "now belongs to the rule set terraform")
	b.see("h2 bdi", "ניהול") // Unless it is isolated, it swaps places with the number of members.
}

func TestNoButtonIsOfferedForOthersSnapshotsOrInASuspension(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	cluster.RunGuests("host-1")
	apitest.Must(cluster.Operator.SetRepository(ctx, client.RepositorySpec{Address: "https://s3.example/bucket", AccessKey: "access", SecretKey: "secret"}))
	cluster.ReachRepository()
	apitest.Must(cluster.Operator.AddImage(ctx, client.Image{Name: "tiny", URL: "https://images.example/tiny", SHA256: strings.Repeat("a", 64)}))
	apitest.Must(acme.CreateGroup(ctx, client.GroupSpec{Name: "web"}))
	for _, name := range []string{"web", "default"} {
		apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: name, Image: "tiny", Groups: []client.GroupID{client.GroupID(name)}}))
	}
	for _, disk := range apitest.Must(client.All(acme.Disks(ctx))) {
		key, _ := id.ParseDisk(string(disk.ID))
		cluster.ReportDisk("host-1", vm.DiskStatus{ID: key, Condition: vm.DiskPresent, Generation: 1, SizeMiB: 100})
		apitest.Must(acme.CreateSnapshot(ctx, client.SnapshotSpec{VM: disk.VM}, client.NoWait()))
	}
	token := apitest.Must(cluster.Operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: "acme", Groups: []client.GroupID{"web"}}))
	b.open(cluster, "/tenants/acme/snapshots", token.Secret)
	b.seeCount("tbody tr", 2)
	want(t, "the buttons of another group's snapshot", b.text("tr:first-child button"), "")
	b.see("tr:last-child button", "Delete")

	apitest.Must(cluster.Operator.Tenant(acme.ID).Change(ctx, []client.Edit{{SuspendTenant: &client.SuspendTenant{}}}, client.NoWait()))
	b.see(".problems", "has suspended")
	want(t, "a suspended tenant sees a button", evaluate[bool](b, `[...document.querySelectorAll("main button")].some(e => e.checkVisibility())`), false)
}

func TestNoEditOfARuleSilentlyAltersAnother(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	apitest.Must(acme.CreateGroup(ctx, client.GroupSpec{Name: "admin", Rules: []client.Rule{
		{Direction: client.Ingress, Protocol: client.TCP, Ports: "22", CIDR: "192.0.0.0/16", Description: new("a visit"), Term: client.For(time.Hour)},
		{Direction: client.Ingress, Protocol: client.TCP, Ports: "22", CIDR: "192.0.2.0/24", Description: new("the office")},
	}}))
	b.open(cluster, "/tenants/acme/groups/admin", acme.Token.Secret)
	b.click("Edit")
	b.fill("cidr", "192.0.2.0/24")
	b.clickIn("dialog", "Review")
	b.finish("Apply", "Enforced")
	if rules := apitest.Must(acme.Group(ctx, "admin")).Rules; len(rules) != 1 || !rules[0].Expires.IsZero() || *rules[0].Description != "the office" {
		t.Fatalf("the rules are %+v", rules)
	}
	b.click("Add rule")
	b.fill("ports", "22", "cidr", "192.0.2.0/24", "description", "another visit", "ttl_seconds", "6M")
	b.clickIn("dialog", "Review")
	b.see("dialog", "minutes or months")
	b.fill("ttl_seconds", "6m")
	b.clickIn("dialog", "Review")
	b.see(".replaces", "ingress tcp/22 from 192.0.2.0/24 # the office")
}

func TestPagesSayNothingThatDoesNotApply(t *testing.T) {
	t.Parallel()
	b, cluster := newBrowser(t), apitest.Start(t)
	cluster.NewTenant("acme")
	token := apitest.Must(cluster.Operator.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleOperator}))
	b.open(cluster, "/tenants/nobody", token.Secret)
	b.see("main .error", "nobody")
	b.await("no button for an unknown tenant", func() bool {
		return !evaluate[bool](b, `[...document.querySelectorAll("main .action")].some(e => e.checkVisibility())`)
	})
	b.visit("/tenants/acme")
	b.see("h1", "acme")
	cluster.Set(apitest.Faults{NoQuorum: true})
	b.see("main .error", "cannot reach a majority")
	want(t, "advice on keys", strings.Contains(b.text("main"), "Idempotency"), false)
	cluster.Set(apitest.Faults{})
	check(t, cluster.Operator.RevokeToken(t.Context(), token.ID))
	b.see("h1", "Sign in")
	want(t, "the title", evaluate[string](b, "document.title"), "Sign in · Palisade")
}

func TestNoPowerIsCutOnAVMThatHasChanged(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	scratch := apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "scratch"})).Results[0].VM
	b.open(cluster, "/tenants/acme/vms/"+string(scratch), acme.Token.Secret)
	b.click("Stop")
	b.see("dialog", "Stop scratch")
	apitest.Must(acme.Change(ctx, []client.Edit{{UpdateVM: &client.UpdateVM{VM: scratch, VMPatch: client.VMPatch{Name: new("prod")}}}}))
	b.clickIn("dialog", "Stop")
	b.clickIn("dialog", "Load the latest")
	b.see("dialog", "Stop prod")
}

func TestAFormEndsNoQuarantineThatItDidNotShow(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.Operator.Tenant(cluster.NewTenant("acme").ID)
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "db"}))
	b.open(cluster, "/tenants", cluster.Access.Token)
	cutting := func(target client.QuarantineTarget) func(string) client.Edit {
		return func(reason string) client.Edit {
			return client.Edit{Quarantine: &client.AddQuarantine{QuarantineTarget: target, Reason: reason}}
		}
	}
	for _, c := range []struct {
		page, button string
		place        func(reason string) client.Edit
	}{
		{"/tenants/acme/vms/db", "Lift quarantine", cutting(client.QuarantineTarget{VM: "db"})},
		{"/tenants/acme/vms", "Lift quarantine", cutting(client.QuarantineTarget{WholeTenant: true})},
		{"/tenants/acme/vms", "Resume", func(reason string) client.Edit {
			return client.Edit{SuspendTenant: &client.SuspendTenant{Reason: reason}}
		}},
	} {
		seeForm := func(reason string) {
			b.see("dialog", reason)
			if c.button != "Resume" {
				b.seeCount("dialog .effects", 1)
			}
		}
		apitest.Must(acme.Change(ctx, []client.Edit{c.place("drill")}))
		b.visit(c.page)
		b.see(".problems", "drill")
		b.click(c.button)
		seeForm("drill")
		apitest.Must(acme.Change(ctx, []client.Edit{c.place("compromised")}))
		b.clickIn("dialog", c.button)
		b.clickIn("dialog", "Load the latest")
		seeForm("compromised")
		b.finish(c.button, "Enforced")
	}
}

// lifeAfterAConflict types lives for a rule that someone else then gives 30 days, loads the latest, sees that choice of end, and applies it.
func lifeAfterAConflict(t *testing.T, end string, lives ...string) time.Duration {
	t.Helper()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	ssh := client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "22", CIDR: "0.0.0.0/0"}
	apitest.Must(acme.CreateGroup(ctx, client.GroupSpec{Name: "admin", Rules: []client.Rule{ssh}}))
	b.open(cluster, "/tenants/acme/groups/admin", acme.Token.Secret)
	b.click("Edit")
	b.fill("description", "ssh")
	for _, life := range lives {
		b.fill("ttl_seconds", life)
	}
	ssh.Term = client.For(720 * time.Hour)
	apitest.Must(acme.PutRuleSet(ctx, "admin", client.OwnRuleSet, []client.Rule{ssh}))
	b.clickIn("dialog", "Review")
	b.clickIn("dialog", "Load the latest")
	b.see("dialog", end)
	b.clickIn("dialog", "Review")
	b.finish("Apply", "Enforced")
	return time.Until(apitest.Must(acme.Group(ctx, "admin")).Rules[0].Expires).Round(time.Hour)
}

func TestATypedLifeOutlastsAnEndThatSomeoneElseGaveTheRule(t *testing.T) {
	t.Parallel()
	want(t, "the rule's life", lifeAfterAConflict(t, "another, or none", "1h"), time.Hour)
}

func TestAnErasedLifeKeepsAnEndThatSomeoneElseGaveTheRule(t *testing.T) {
	t.Parallel()
	want(t, "the rule's life", lifeAfterAConflict(t, "as now", "1", ""), 720*time.Hour)
}

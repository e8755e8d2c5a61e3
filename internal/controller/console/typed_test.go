package console_test

import (
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestTypedTextOutlastsRefusalsAndFailedLoads(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	ssh := client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "22", CIDR: "192.0.2.0/24"}
	apitest.Must(acme.CreateGroup(ctx, client.GroupSpec{Name: "admin", Rules: []client.Rule{ssh}}))
	const typed = "agreed in ticket 4711"
	kept := func(notice string) {
		t.Helper()
		b.see("dialog", notice)
		want(t, "the text beside "+notice, evaluate[string](b, `document.querySelector("dialog [name=description]:enabled")?.value ?? ""`), typed)
	}
	b.open(cluster, "/tenants/acme/groups/admin", acme.Token.Secret)
	b.click("Edit")
	b.fill("description", typed)
	apitest.Must(acme.Change(ctx, []client.Edit{{RemoveRule: &client.RemoveRule{Group: "admin", Rule: &ssh}}}))
	b.clickIn("dialog", "Review")
	kept("Someone else has changed this")

	evaluate[bool](b, `!(window.fetch = () => Promise.reject())`)
	b.clickIn("dialog", "Load the latest")
	kept("does not answer")
	b.do(chromedp.Reload())
	kept("Review")

	check(t, cluster.Operator.RevokeToken(ctx, acme.Token.ID))
	b.seeCount("dialog[open]", 0)
	b.enter("token", apitest.Must(cluster.Operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: acme.ID})).Secret+"\r")
	kept("Review")

	b.clickIn("dialog", "Review")
	b.clickIn("dialog", "Load the latest")
	kept("changed or removed the rule")

	apitest.Must(cluster.Operator.Tenant(acme.ID).AddRule(ctx, "admin", ssh))
	b.clickIn("dialog", "Review")
	b.clickIn("dialog", "Load the latest")
	b.clickIn("dialog", "Review")
	b.finish("Apply", "Enforced")
	b.see("main", typed)
}

func TestTypedTextOutlastsEveryKindOfRefusalOfAWrite(t *testing.T) {
	t.Parallel()
	b, cluster := newBrowser(t), apitest.Start(t)
	b.open(cluster, "/tenants/acme/vms", cluster.NewTenant("acme").Token.Secret)
	b.click("New VM")
	b.fill("name", "db")
	evaluate[bool](b, `window.realFetch = fetch, !(window.fetch = (to, init) => init?.method === "POST" ? Promise.resolve(Response.json(refusal, refusal)) : realFetch(to, init))`)
	for code, status := range map[client.Code]int{
		client.CodeInvalid: 400, client.CodeForbidden: 403, client.CodeNotFound: 404, client.CodeQuota: 409, client.CodeTooLarge: 413, client.CodeOverloaded: 429,
	} {
		evaluate[bool](b, `!(window.refusal = {status: %d, code: %q, message: "refused as %[2]s"})`, status, code)
		b.submit("labels", "tier=web")
		b.see("dialog", "refused as "+string(code))
		want(t, "the name after "+string(code), evaluate[string](b, `document.querySelector("dialog [name=name]:enabled")?.value ?? ""`), "db")
	}
}

func TestAFormDropsNoWord(t *testing.T) {
	t.Parallel()
	b, cluster := newBrowser(t), apitest.Start(t)
	b.open(cluster, "/tenants/acme/blocks", cluster.NewTenant("acme").Token.Secret)
	b.click("Add block")
	b.fill("cidr", "198.51.100.7 # scanner")
	evaluate[bool](b, `document.execCommand("insertText", false, "\tpasted")`) // The key would leave the field.
	b.clickIn("dialog", "Review")
	b.finish("Block", "Enforced")
	b.see("table", "scanner pasted")
	b.click("VMs")
	b.click("New VM")
	b.fill("name", "db")
	b.submit("labels", "tier=web, tier=db")
	b.see("dialog", "given twice")
}

func TestAListThatCoversTheTenantsVMsNeedsATick(t *testing.T) {
	t.Parallel()
	b, cluster := newBrowser(t), apitest.Start(t)
	b.open(cluster, "/tenants/acme/blocks", cluster.NewTenant("acme").Token.Secret)
	b.click("Add block")
	b.fill("cidr", "192.0.2.0/24\n10.0.0.0/8")
	b.clickIn("dialog", "Review")
	b.see("dialog", "own VMs get their addresses in 10.0.0.0/8")
	evaluate[any](b, `document.querySelector("dialog [name=cover_own_vms]").click() ?? true`)
	b.clickIn("dialog", "Review")
	b.finish("Block", "Enforced")
	b.see("table", "10.0.0.0/8")
}

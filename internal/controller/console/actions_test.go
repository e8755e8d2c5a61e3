package console_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/chromedp/chromedp"
	"github.com/chromedp/chromedp/kb"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

// fill replaces the text of the dialog's fields, given as names and texts in turn.
func (b *browser) fill(pairs ...string) {
	b.t.Helper()
	for ; len(pairs) > 0; pairs = pairs[2:] {
		b.seeCount("#field-"+pairs[0], 1)
		evaluate[bool](b, `Object.assign(document.querySelector("#field-%s"), {value: %q}).dispatchEvent(new Event("input", {bubbles: true}))`, pairs[0], pairs[1])
	}
}

func (b *browser) press(keys string, options ...chromedp.KeyOption) {
	b.t.Helper()
	b.do(chromedp.KeyEvent(keys, options...))
}

// finish presses the dialog's last button, waits for the write's outcome, and dismisses that.
func (b *browser) finish(button, outcome string) {
	b.t.Helper()
	b.clickIn("dialog", button)
	b.settle(outcome)
}

func (b *browser) settle(outcome string) {
	b.t.Helper()
	b.await("the outcome "+outcome, func() bool {
		return evaluate[bool](b, `[...document.querySelectorAll("#activity li:has(.plain)")].some(e => e.innerText.includes(%q) && !e.querySelector(".plain").click())`, outcome)
	})
}

func want[T comparable](t *testing.T, what string, got, wanted T) {
	t.Helper()
	if got != wanted {
		t.Fatalf("%s: got %v, want %v", what, got, wanted)
	}
}

func TestATenantRunsAVMFromItsCreationToItsDeletion(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	apitest.Must(acme.AddRule(ctx, "default", client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "22", CIDR: "0.0.0.0/0"}))
	b.open(cluster, "/", acme.Token.Secret)
	b.see("main", "has no VMs")

	b.enter("label", "\t\r") // The next stop of the keyboard is "New VM".
	b.seeCount("#field-name:focus", 1)
	b.press("web 1\t2\t2G\r")
	b.see("#field-name-notes", "name")
	b.seeCount("#field-name[aria-invalid=true]:focus", 1)
	b.fill("name", "web-1", "labels", "note="+markup)
	b.press("\r")
	b.see(".opens", "tcp/22 from 0.0.0.0/0", "for web-1, as a member of default")
	b.finish("Create", "Enforced")
	b.see("table", "web-1", "2 CPUs, 2 GiB", markup)
	b.see(":focus", "New VM")

	b.click("Stop")
	b.finish("Stop", "Enforced")
	want(t, "its state", apitest.Must(acme.VM(ctx, "web-1")).State, client.VMStopped)
	b.click("web-1")
	b.click("Quarantine")
	b.clickIn("dialog", "Review")
	b.see(".closes", "the tenant's quarantine of VM web-1", "tcp/22 from 0.0.0.0/0")
	b.finish("Quarantine", "Enforced")
	b.click("Lift quarantine")
	b.see(".opens", "the tenant's quarantine of VM web-1", "tcp/22 from 0.0.0.0/0")
	b.finish("Lift quarantine", "Enforced")
	b.click("Resize")
	b.fill("memory_mib", "much")
	b.clickIn("dialog", "Resize")
	b.see("#field-memory_mib-notes", "Write a size")
	b.fill("memory_mib", "1.5 gb")
	b.finish("Resize", "Enforced")
	b.click("Start")
	b.finish("Start", "Enforced")
	b.see(".facts", "running", "2 CPUs, 1.5 GiB")

	b.click("Delete")
	b.fill("confirmation", "web-2")
	b.clickIn("dialog", "Delete")
	b.see("dialog", "That is not web-1")
	b.fill("confirmation", "web-1")
	b.finish("Delete", "Enforced")
	b.see("main", "has no VMs")
}

func TestAPolicyEditIsShownFirstAndOverwritesNobody(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "front"}))
	rules := func() []client.Rule { return apitest.Must(acme.Group(ctx, "web")).Rules }
	b.open(cluster, "/tenants/acme/groups", acme.Token.Secret)
	b.click("New group")
	b.fill("name", "web")
	b.finish("Create", "Enforced")
	b.click("web")

	b.click("Add rule")
	b.fill("ports", "80-90", "cidr", "192.0.2.300/24", "ttl_seconds", "2h")
	b.clickIn("dialog", "Review")
	b.see("#field-cidr-notes", "192.0.2.300")
	b.fill("cidr", "192.0.2.0/24")
	b.clickIn("dialog", "Review")
	b.see(".opens", "ingress tcp/80-90 from 192.0.2.0/24")
	b.do(chromedp.DoubleClick(chromedp.CSS("dialog .primary"))) // This is only the second click, which must not apply it.
	apitest.Must(acme.AddRule(ctx, "web", client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "90", CIDR: "0.0.0.0/0"}))
	b.clickIn("dialog", "Apply")
	b.see("dialog", "Someone else has changed this")
	want(t, "rules after a stale edit", len(rules()), 1)
	b.clickIn("dialog", "Load the latest")
	b.clickIn("dialog", "Review")
	b.see(".opens", "ingress tcp/80-89 from 192.0.2.0/24")
	b.press(kb.Escape)
	b.seeCount("dialog[open]", 0)

	b.click("Add member")
	b.fill("vm", "front")
	b.clickIn("dialog", "Review")
	b.see(".opens", "tcp/90 from 0.0.0.0/0", "for front")
	b.finish("Apply", "Enforced")

	b.click("Edit")
	b.fill("ports", "91", "ttl_seconds", "2h")
	b.clickIn("dialog", "Review")
	b.see(".opens", "tcp/91")
	b.see(".closes", "tcp/90")
	cluster.Set(apitest.Faults{HostsSilent: true})
	b.clickIn("dialog", "Apply")
	b.see("#activity", "Rolling out", "2 of 3 hosts")
	b.do(chromedp.Reload())
	b.see("#activity", "Rolling out")
	cluster.Set(apitest.Faults{})
	b.settle("Enforced")
	want(t, "the rule's life", time.Until(rules()[0].Expires).Round(time.Hour), 2*time.Hour)

	b.clickIn("tr[data-key^=vm]", "Remove")
	b.see(".closes", "tcp/91", "for front")
	b.finish("Remove", "Enforced")
	b.see("main", "has no members")
	b.click("Remove")
	b.see(".closes", "tcp/91", "for web (0 members)")
	b.finish("Remove", "Enforced")
	b.click("Delete")
	b.fill("confirmation", "web")
	b.clickIn("dialog", "Review")
	b.finish("Delete", "Enforced")
	want(t, "groups", apitest.Must(acme.Get(ctx)).Usage.Groups, 1)

	b.click("Blocks")
	b.click("Add block")
	b.fill("cidr", "198.51.100.7\n203.0.113.0/24 # scanners", "description", markup)
	b.clickIn("dialog", "Review")
	b.see(".closes", "198.51.100.7", "203.0.113.0/24")
	b.finish("Block", "Enforced")
	b.see("table", markup)
	b.click("Lift")
	b.see(".opens", "Lifts a block of", "198.51.100.7")
	b.finish("Lift", "Enforced")
	want(t, "blocks", apitest.Must(acme.Get(ctx)).Usage.Blocks, 1)

	// Someone else adds the same block after the review, and then moves its end after the next.
	b.click("Add block")
	b.fill("cidr", "192.0.2.9", "description", "mine", "ttl_seconds", "9h")
	b.clickIn("dialog", "Review")
	b.see(".closes", "192.0.2.9")
	for _, seconds := range []int{600, 7200} {
		shown := b.text(".replaces")
		theirs := map[string]any{"cidr": "192.0.2.9", "description": "theirs", "ttl_seconds": seconds}
		edit := map[string]any{"add_blocks": map[string]any{"by": "tenant", "blocks": []any{theirs}}}
		check(t, cluster.Operator.Do(ctx, "POST", "/v1/tenants/acme/changes", map[string]any{"edits": []any{edit}}, nil))
		b.clickIn("dialog", "Block")
		b.await("the block as it now is", func() bool { return b.text(".replaces") != shown })
		b.see("dialog", "nothing was sent", "theirs")
	}
	b.finish("Block", "Enforced")
	b.see("table", "mine")
}

func TestAWriteActsOnce(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "db"}))
	reboots := func() int {
		var trail client.Page[client.AuditEntry]
		check(t, cluster.Operator.Get(ctx, "/v1/tenants/acme/audit", &trail))
		return len(slices.DeleteFunc(trail.Items, func(e client.AuditEntry) bool { return !strings.Contains(e.Summary, "reboot") }))
	}
	b.open(cluster, "/tenants/acme/vms/db", acme.Token.Secret)

	b.click("Reboot")
	b.seeCount("dialog .primary", 1)
	evaluate[bool](b, `{ const button = document.querySelector("dialog .primary"); button.click(); !button.click() }`)
	b.settle("Enforced")
	want(t, "reboots after two clicks", reboots(), 1)

	// Each write now arrives, and its answer does not.
	evaluate[bool](b, `{
		const real = fetch;
		!!(window.fetch = (url, options) => real(url, options).then((answer) => options.method === "GET" ? answer : Promise.reject()))
	}`)
	for range 2 {
		b.click("Reboot")
		b.clickIn("dialog", "Reboot")
		b.see("dialog", "In doubt", "may or may not")
		b.clickIn("dialog", "Close")
	}
	b.see("#activity", "In doubt")
	b.do(chromedp.Reload())
	b.settle("Enforced")
	b.seeCount("#activity li", 0)
	want(t, "reboots after lost answers, a repeat and a reload", reboots(), 2)

	// A refusal that names a field says that no attempt with that date was applied, so the write gets another.
	evaluate[bool](b, `{
		const real = fetch, answers = [() => Promise.reject(), () => Response.json({code: "outdated", field: "vm"}, {status: 428})];
		!!(window.fetch = async (url, options) => options.method === "GET" || !answers.length ? real(url, options) : answers.shift()())
	}`)
	b.click("Reboot")
	b.finish("Reboot", "Enforced")
	want(t, "reboots after an attempt that was overtaken", reboots(), 3)

	// The controllers are made to say that they have forgotten a key in doubt. It must not be sent with a new date.
	evaluate[bool](b, `{
		const real = fetch;
		!!(window.fetch = async (url, options) => options.method === "GET" ? real(url, options) :
			options.headers["Palisade-In-Doubt"] ? Response.json({code: "outdated"}, {status: 428}) : Promise.reject())
	}`)
	b.click("Reboot")
	b.finish("Reboot", "can no longer say")
}

func TestAnOperatorRunsTenantsAndHosts(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.Operator.Tenant("acme")
	b.open(cluster, "/tenants", cluster.Access.Token)
	b.click("Default quotas")
	b.fill("cpus", "64")
	b.finish("Save", "Done")
	want(t, "the default quota of CPUs", *apitest.Must(cluster.Operator.DefaultQuota(ctx)).CPUs, 64)
	b.click("New tenant")
	b.fill("name", "acme", "vms", "1,500")
	b.finish("Create", "Done")
	b.click("acme")
	b.click("Set quotas")
	b.fill("memory_mib", "2T")
	apitest.Must(acme.SetQuota(ctx, client.Quota{CPUs: new(7)}))
	b.clickIn("dialog", "Save")
	b.clickIn("dialog", "Load the latest")
	b.finish("Save", "Done")
	b.see(".figures", "of 1,500", "of 7\n", "of 2 TiB")
	b.click("Label")
	b.fill("set", "customer=4711, plan=<b>gold")
	b.finish("Save", "Done")
	b.see(".title", "customer=4711", "plan=<b>gold")

	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "db", Host: "host-1"}))
	apitest.Must(acme.AddRule(ctx, "default", client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "22", CIDR: "0.0.0.0/0"}))
	b.click("Quarantine all")
	b.fill("reason", markup)
	b.clickIn("dialog", "Review")
	b.see(".closes", "the operator's quarantine of the whole tenant", "tcp/22")
	b.finish("Quarantine", "Enforced")
	b.see(".problems", "has quarantined the whole tenant", markup)
	b.click("Lift quarantine")
	b.see(".opens", "the operator's quarantine of the whole tenant", "tcp/22")
	b.finish("Lift quarantine", "Enforced")
	b.click("Suspend")
	b.fill("confirmation", "acme")
	b.finish("Suspend", "Enforced")
	b.see("table", "stopped", "suspended")
	b.click("Resume")
	b.finish("Resume", "Enforced")
	want(t, "quarantines", len(apitest.Must(acme.Get(ctx)).Quarantines), 0)

	b.click("host-1")
	b.see("td[data-title=Tenant]", "acme")
	b.click("Drain")
	b.fill("how", "discard_disks")
	b.clickIn("dialog", "Drain")
	b.see("#field-confirmation-notes", "needed")
	b.fill("how", "live")
	b.finish("Drain", "Enforced")
	b.see("main", "cordoned", "has no VMs")
	b.click("Uncordon")
	b.finish("Uncordon", "Done")
	b.see(".title .buttons", "Cordon")
}

func TestALinkSignsAReaderInOnceAndShowsNoButtons(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	furnish(t, cluster, "acme", "web", "")
	token := apitest.Must(cluster.Operator.CreateToken(ctx, client.TokenSpec{Name: "auditor", Role: client.RoleOperator, ReadOnly: true}))
	reader := cluster.Operator.WithToken(token.Secret)
	link := apitest.Must(reader.SignInLink(ctx))
	b.do(chromedp.Navigate(link))
	b.see("#account", "auditor", "read-only")
	want(t, "the address", evaluate[string](b, "location.hash"), "#/")
	for _, view := range [][2]string{
		{"/tenants", "All tenants"}, {"/hosts/host-1", "Last heard"}, {"/tenants/acme/vms/web", "VM web"}, {"/tenants/acme/vms", "any state"},
		{"/tenants/acme/groups", "Ingress rules"}, {"/tenants/acme/groups/web", "Group web"}, {"/tenants/acme/blocks", "Nothing is blocked"},
	} {
		b.visit(view[0])
		b.see("main", view[1])
		b.seeCount(".loading", 0)
		want(t, "the buttons of "+view[0], b.text("main button"), "")
	}
	evaluate[string](b, "location.href = %q", link)
	b.see(".sign-in", "has been used")
	b.click("Go on as before")
	b.see("#account", "auditor")
	b.see("main", "Every change is enforced")
	b.click("Sign out")
	evaluate[string](b, "location.href = %q", link)
	b.see(".sign-in:has(form)", "has been used")
	evaluate[string](b, "location.href = %q", apitest.Must(reader.SignInLink(ctx)))
	b.see("#account", "auditor")
	check(t, cluster.Operator.RevokeToken(ctx, token.ID))
	b.see(".sign-in", "session has ended")
}

func TestTheUserKeepsTheirPlace(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	for i := range 10 {
		var edits []client.Edit
		for j := range 6 {
			edits = append(edits, client.Edit{CreateVM: &client.VMSpec{Name: fmt.Sprint("web-", 6*i+j+1)}})
		}
		apitest.Must(acme.Change(ctx, edits))
	}
	b.open(cluster, "/tenants/acme/history", acme.Token.Secret)
	b.seeCount("summary", 10)
	evaluate[bool](b, `!document.querySelectorAll("summary")[2].click()`)
	b.enter("group", "half a nam")
	evaluate[bool](b, `(document.querySelectorAll("summary")[4].focus(), scrollTo(0, 400), true)`)
	const place = `JSON.stringify([scrollY > 0, document.querySelector("[name=group]")?.value, ...[...document.querySelectorAll("tr [open]"), document.activeElement].map(e => e?.closest("tr")?.dataset.key)])`
	left := evaluate[string](b, place)

	apitest.Must(acme.CreateGroup(ctx, client.GroupSpec{Name: "newer"}))
	b.see("tbody", "newer")
	want(t, "the place after a refresh", evaluate[string](b, place), left)
	scroll := evaluate[float64](b, "scrollY")
	back := func() bool { return evaluate[string](b, place) == left && evaluate[float64](b, "scrollY") == scroll }
	b.do(chromedp.Reload())
	b.await("the same place after a reload", back)

	b.click("VMs")
	b.see("td strong", "web-2\nweb-3\n", "web-9\nweb-10\n", "web-49\nweb-50")
	b.click("Next")
	b.see("tr:first-child td strong", "web-51")
	b.click("New VM")
	b.fill("name", "unfinish")
	b.do(chromedp.Reload())
	b.seeCount("#field-name[value=unfinish]", 1)
	evaluate[bool](b, "!history.back()")
	b.await("the same place after a step back", back)
	b.seeCount("dialog[open]", 0)
}

func TestALimitedTokenEditsARuleAndLosesNoneOfIt(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	end := time.Now().Add(time.Hour).Truncate(time.Second).UTC()
	apitest.Must(acme.CreateGroup(ctx, client.GroupSpec{Name: "web", Rules: []client.Rule{
		{Direction: client.Egress, Protocol: client.ICMP, ICMPType: new(0), ICMPCode: new(0), PeerGroup: "default", Term: client.Term{Expires: end}},
		{Direction: client.Ingress, Protocol: "47", CIDR: "192.0.2.0/24"},
	}}))
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "other"}))
	token := apitest.Must(cluster.Operator.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: "acme", Groups: []client.GroupID{"web"}}))
	b.open(cluster, "/tenants/acme/groups/web", token.Secret)
	for i, was := range apitest.Must(acme.Group(ctx, "web")).Rules {
		b.clickIn(fmt.Sprintf("tr[data-key=%s]", was.ID), "Edit")
		b.fill("description", "kept")
		b.clickIn("dialog", "Review")
		b.see(".effects", "It opens nothing. It closes nothing.")
		b.finish("Apply", "Enforced")
		now := apitest.Must(acme.Group(ctx, "web")).Rules[i]
		want(t, "the rule", fmt.Sprint(now.ID, now.Expires, *now.Description), fmt.Sprint(was.ID, was.Expires, "kept"))
	}
	kept := map[string][]client.Rule{"rules": {{Direction: client.Ingress, Protocol: client.UDP, CIDR: "0.0.0.0/0"}}}
	check(t, cluster.Operator.Do(ctx, "PUT", "/v1/tenants/acme/groups/web/rule-sets/terraform", kept, nil))
	b.see("td[data-title='Rule sets']", "terraform")
	want(t, "rules that can be edited", b.count("[data-key=edit-rule]"), 2)

	b.click("VMs")
	b.see("table", "other")
	b.seeCount("td button, .title button", 0)

	cluster.Set(apitest.Faults{VMFailure: "it has no kernel"})
	b.click("New VM")
	b.fill("name", "own")
	b.clickIn("dialog", "Review")
	b.finish("Create", "it has no kernel")
}

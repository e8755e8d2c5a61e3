package console_test

import (
	"fmt"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/cli/local"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/release"
)

// markup would make an element, were it ever taken for more than text.
const markup = `<i id="made">x</i>`

func check(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func startCluster(t *testing.T) *local.Cluster {
	binary := filepath.Join(t.TempDir(), "palisade")
	if out, err := exec.CommandContext(t.Context(), "go", "build", "-o", binary, "github.com/palisade-cloud/palisade/cmd/palisade").CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	cluster, err := local.Start(t.Context(), local.Config{Dir: t.TempDir(), Binary: binary, Voters: 3, Hosts: 3, Zones: 3, Pool: "10.64.0.0/24"})
	check(t, err)
	t.Cleanup(func() { check(t, cluster.Stop()) })
	return cluster
}

func TestOnARealCluster(t *testing.T) {
	b, cluster, ctx := newBrowser(t), startCluster(t), t.Context()
	// The chart shows the writes of the controller that serves the page.
	first := cluster.Access
	first.Endpoints = first.Endpoints[:1]
	operator := apitest.Must(first.Client())
	defer operator.Close()
	apitest.Must(operator.CreateTenant(ctx, client.TenantSpec{Name: "acme"}))
	apitest.Must(operator.CreateTenant(ctx, client.TenantSpec{Name: "other"}))
	acme := operator.Tenant("acme")
	made := apitest.Must(acme.Change(ctx, []client.Edit{
		{CreateGroup: &client.GroupSpec{Name: "web", Description: markup}},
		{AddRule: &client.AddRule{Group: "web", Rule: client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "443", PeerGroup: "default"}}},
		{CreateVM: &client.VMSpec{Name: "front", Host: "host-1", Zone: "zone-1", SpreadGroup: "edge", Groups: []client.GroupID{"web"}, Labels: map[string]string{"note": markup}}},
		// An ingress rule concerns only the hosts of its group's members.
		{CreateVM: &client.VMSpec{Name: "app-1", Host: "host-2", Groups: []client.GroupID{"default", "web"}}},
		{CreateVM: &client.VMSpec{Name: "app-2", Host: "host-3", Groups: []client.GroupID{"default", "web"}}},
	}))

	b.do(chromedp.Navigate("https://" + cluster.Access.Endpoints[0]))
	b.enter("token", "pal_wrong\r")
	b.see(".error", "unknown, revoked or expired")
	b.enter("token", " "+cluster.Access.Token+" \r")
	b.seeCount(".racks .cell.held", 3)
	b.see(".racks", "rack-3")
	b.seeCount("h3.zone", 3)
	b.see("td[data-title=Controllers]", "controller-2")
	b.see("main", "No VM has crashed or failed")
	b.photograph("zones")
	b.see("main", "Every change is enforced", "Last busy second")
	b.seeCount(".chart path[d^=M]", 2)
	b.click("host-2")
	b.see("main", "rack-2", "running")

	b.click("Tenants")
	b.click("acme")
	b.see("table", "front", "app-2", made.Results[2].Address, "note="+markup, "zone-3", "edge: spread over hosts")
	b.photograph("placed")
	b.seeCount("#made", 0)
	apitest.Must(acme.Probe(ctx, client.ProbeRequest{From: "app-1", To: "front", Traffic: "udp/53", Count: 7, IntervalMS: 1}))
	b.click("front")
	b.see("td[data-title='Sent to it']", "7")
	b.see("td[data-title=Reason]", "ingress")
	b.photograph("drops")
	b.click("Explain")
	b.enter("from", "app-1")
	b.enter("to", "front")
	b.enter("traffic", "tcp/443\r")
	b.see("main", "Allowed", "web: tcp/443 from default")

	// With most witnesses frozen, the revocation waits for as long as the test needs.
	for _, h := range cluster.Hosts[1:] {
		check(t, h.Freeze())
	}
	apitest.Must(acme.RemoveRule(ctx, "web", made.Results[1].Rule, client.NoWait()))
	b.see(".verdict", "Denied", "not yet in force")
	b.click("Fleet")
	b.see(".rollouts", "acme", "1 of 3 hosts", "host-2", "host-3")
	b.see(".racks .cell:not(.held)", "host-2", "host-3")
	for _, h := range cluster.Hosts[1:] {
		check(t, h.Signal(syscall.SIGCONT))
	}
	b.see("main", "Every change is enforced", "3 controllers on "+release.Number, "3 hosts on "+release.Number)

	b.click("Sign out")
	token := apitest.Must(operator.CreateToken(ctx, client.TokenSpec{Name: markup, Role: client.RoleTenant, Tenant: "acme"}))
	b.enter("token", token.Secret+"\r")
	b.see("table", "front")
	if text := b.text("body"); strings.Contains(text, "Fleet") || strings.Contains(text, "host-") {
		t.Errorf("a tenant sees the fleet:\n%s", text)
	}
	b.click("web")
	b.see("main", "Group web", markup, "allows nothing", "front")
	b.seeCount("#made", 0)
	b.visit("/tenants/other")
	b.see(".error", "other")
	b.visit("/tenants/%")
	b.see("main", "no such page")
	b.visit("/tenants/acme")
	b.see("table", "front")
	check(t, operator.RevokeToken(ctx, token.ID))
	b.see(".sign-in", "revoked")

	b.enter("token", cluster.Access.Token+"\r")
	b.see("table", "front")
	cluster.Controllers[1].Kill()
	cluster.Controllers[2].Kill()
	b.see(".stale", "front")
	b.visit("/")
	b.do(chromedp.Reload())
	b.see("main", "No quorum", cluster.Controllers[1].Name+" cannot be reached", cluster.Controllers[2].Name+" cannot be reached", "Unknown without a quorum")
	b.photograph("no-quorum")
	if text := b.text(".problems"); strings.Contains(text, "host-") || strings.Contains(text, "declare") || strings.Contains(text, "witness") {
		t.Errorf("with only controllers down, the problems are:\n%s", text)
	}
	cluster.Controllers[0].Kill()
	b.see(".error", "does not answer")
}

// openLarge signs in to the real API and state machine, with hosts that are only records.
func openLarge(t testing.TB, hosts, vms int) (*browser, *apitest.Tenant) {
	b, cluster := newBrowser(t), apitest.Start(t)
	apitest.Must(cluster.Operator.AddPool(t.Context(), client.PoolSpec{CIDR: "10.128.0.0/16"}))
	for n := 4; n <= hosts; n++ {
		cluster.AddHostIn(fmt.Sprint("zone-", n/40%3), fmt.Sprint("rack-", n/40), fmt.Sprint("host-", n))
	}
	tenant, edits := cluster.NewTenant("large"), make([]client.Edit, 1000)
	for i := range edits {
		edits[i].CreateVM = new(client.VMSpec)
	}
	for range vms / len(edits) {
		apitest.Must(tenant.Change(t.Context(), edits, client.NoWait()))
	}
	b.open(cluster, "/", cluster.Access.Token)
	b.seeCount(".racks .cell", hosts/40+2) // Each is a rack.
	return b, tenant
}

func TestALargeTenantIsPagedAndFiltered(t *testing.T) {
	b, tenant := openLarge(t, 4040, 20_000)
	b.photograph("large")
	evaluate[bool](b, `!document.querySelector(".cell[title^='rack-2 ']").click()`)
	b.see(".racks .cell", "host-99\nhost-100\n")
	b.visit("/tenants/large/groups/default")
	b.see("main", "20,000 members", "Page 1")
	const names = "section td strong"
	b.seeCount(names, 50)
	first := b.text(names)
	b.click("Next")
	b.see(".pager", "Page 2")
	if b.count(names) != 50 || strings.Contains(first, strings.Fields(b.text(names))[0]) {
		t.Errorf("the second page does not go on from the first:\n%s", b.text(names))
	}
	second := b.text(names)
	b.do(chromedp.Reload())
	b.see(names, second)
	b.click("Previous")
	b.see(names, first)

	apitest.Must(tenant.CreateVM(t.Context(), client.VMSpec{Name: "zebra", Labels: map[string]string{"tier": "web", "env": "prod"}}))
	apitest.Must(tenant.CreateVM(t.Context(), client.VMSpec{Name: "yak", Labels: map[string]string{"env": "prod"}}))
	b.visit("/tenants/large/vms")
	b.enter("label", "tier=web, env=prod\r")
	b.seeCount(names, 1)
	b.see(names, "zebra")
}

// BenchmarkViews times a view from the change of address until it is whole and laid out.
func BenchmarkViews(b *testing.B) {
	tab, _ := openLarge(b, 20_000, 100_000)
	tab.photograph("region")
	for _, view := range []struct {
		name, route, selector string
		count                 int
	}{
		{"map of 20000 hosts", "/", ".racks .cell", 502},
		{"list of 100000", "/tenants/large/vms", "section td strong", 50},
		{"group of 100000", "/tenants/large/groups/default", "section td strong", 50},
		{"filter of 100000", "/tenants/large/vms?label=none", "section .empty:not(.loading)", 1},
		{"search", "/search?q=v", "section td strong", 50},
	} {
		b.Run(view.name, func(b *testing.B) {
			for b.Loop() {
				tab.visit("/nowhere")
				tab.seeCount(view.selector, 0)
				tab.visit(view.route)
				tab.seeCount(view.selector, view.count)
				evaluate[int](tab, "document.body.offsetHeight")
			}
		})
	}
}

package console_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

const floatingPool = "203.0.113.0/28"

// furnish gives a tenant one of everything, all with the name and the text.
func furnish(t *testing.T, cluster *apitest.Cluster, tenant, name, text string) (address, floating string) {
	ctx, operator := t.Context(), cluster.Operator.Tenant(cluster.NewTenant(tenant).ID)
	apitest.Must(cluster.Operator.AddPool(ctx, client.PoolSpec{CIDR: floatingPool, Floating: true}))
	apitest.Must(operator.SetQuota(ctx, client.Quota{Floating: new(2)}))
	rule := client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "443", CIDR: "198.51.100.128/25", Description: &text}
	apitest.Must(operator.PutAddressList(ctx, name, client.AddressListSpec{Entries: []string{"203.0.113.0/24"}, Description: &text}))
	made := apitest.Must(operator.Change(ctx, []client.Edit{
		{CreateGroup: &client.GroupSpec{Name: name, Description: text, Rules: []client.Rule{rule}}},
		{CreateVM: &client.VMSpec{Name: name, Host: "host-1", Groups: []client.GroupID{client.GroupID(name)}, Labels: map[string]string{"note": text}}},
		{TakeAddress: &client.FloatingSpec{VM: client.VMID(name)}}, {TakeAddress: &client.FloatingSpec{}},
	}))
	apitest.Must(operator.Quarantine(ctx, client.AddQuarantine{QuarantineTarget: client.QuarantineTarget{VM: client.VMID(name)}, Reason: text}))
	return made.Results[1].Address, made.Results[2].Address
}

func TestNoViewIsWiderThanItsWindow(t *testing.T) {
	b, cluster := newBrowser(t), apitest.Start(t)
	name := strings.Repeat("w", 63)
	furnish(t, cluster, name[:57], name, strings.Repeat("W", 250))
	b.open(cluster, "/", cluster.Access.Token)
	tenant := "/tenants/" + name[:57]
	for i, view := range []struct{ route, shows string }{
		{"/", "host-3"}, {"/hosts/host-1", "running"}, {"/tenants", "All tenants"}, {"/search?q=w", "group"},
		{tenant + "/vms", "note="}, {tenant + "/vms/" + name, "has quarantined"}, {tenant + "/groups", "default"}, {tenant + "/groups/" + name, "tcp/443"},
		{tenant + "/address-lists", "Entries"}, {tenant + "/address-lists/" + name, "203.0.113.0/24"},
		{"/history", "pool"}, {tenant + "/history", "tcp/443"}, {tenant + "/floating", "detached"}, {tenant + "/explain?from=192.0.2.1&traffic=tcp/443&to=" + name, "Denied"},
	} {
		b.visit(view.route)
		b.see("main", view.shows)
		b.seeCount(".loading", 0)
		for _, width := range []int64{320, 901, 1440} {
			b.do(chromedp.EmulateViewport(width, 900))
			b.photograph(fmt.Sprintf("wide-%d-%d", i, width))
			if evaluate[bool](b, "[...document.querySelectorAll('html, .card')].some(e => e.scrollWidth > e.clientWidth)") {
				t.Errorf("%s is wider than %d", view.route, width)
			}
			if evaluate[bool](b, "[...document.querySelectorAll('td > div > .badge')].some(e => e.offsetHeight > 30)") {
				t.Errorf("%s breaks a VM's state over several lines at %d", view.route, width)
			}
		}
	}
}

func TestSearchLeadsToAVMAndWhatStandsInItsWay(t *testing.T) {
	b, cluster := newBrowser(t), apitest.Start(t)
	address, floating := furnish(t, cluster, "acme", "web-1", markup)
	b.open(cluster, "/", cluster.Access.Token)
	for _, text := range []string{address, " " + floating, "acme/WEB"} {
		b.visit("/tenants")
		b.see("main", "All tenants")
		b.enter("q", text+"\r")
		b.see("table", "web-1", address)
		b.click("web-1")
		b.see("main", "VM web-1", floating+" floating", "The operator has quarantined this VM", markup)
	}
	b.photograph("vm")
	b.click("Floating addresses")
	b.see("table", floating, "web-1", "detached", floatingPool)
	b.visit("/tenants/acme/groups/web-1")
	b.see("main", "198.51.100.128/25", "quarantined")
	b.see("td[data-title=Description]", markup)
	b.seeCount("#made", 0)
	b.visit("/search?q=192.0.2.1")
	b.see("main", "Nothing has that address")
	b.visit("/tenants/acme/vms?colour=red")
	b.see(".error", "colour")
}

func TestHistorySaysWhoOpenedWhatAndWhen(t *testing.T) {
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	address, _ := furnish(t, cluster, "acme", "web-1", markup)
	impostor := apitest.Must(cluster.Operator.CreateToken(ctx, client.TokenSpec{Name: "first-operator", Role: client.RoleTenant, Tenant: "acme"}))
	acme := cluster.Operator.WithToken(impostor.Secret).Tenant(client.Self)
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "app"}))
	opened := apitest.Must(acme.AddRule(ctx, "default", client.Rule{Direction: client.Ingress, Protocol: client.TCP, Ports: "22", CIDR: "192.0.2.0/24"}))
	cluster.Set(apitest.Faults{HostsSilent: true})
	apitest.Must(acme.RemoveRule(ctx, "default", opened.Results[0].Rule, client.NoWait()))

	b.open(cluster, "/tenants/acme/history", cluster.Access.Token)
	b.see("tbody tr:first-child", "first-operator tenant", "tcp/22 from 192.0.2.0/24", "not yet")
	b.see("tbody", "first-operator operator", markup, "more line")
	b.seeCount("#made", 0)
	b.photograph("history")
	b.enter("group", "web-1\r")
	b.seeCount("tbody tr", 1)
	b.see("tbody", "tcp/443 from 198.51.100.128/25")
	b.visit("/tenants/acme/history?since=2999-01-01T00:00:00Z")
	b.see("main", "No change matches")
	b.enter("vm", "app\r") // the form keeps the time
	b.await("both filters", func() bool {
		return strings.Contains(evaluate[string](b, "location.hash"), "vm=app&token=&address=&since=2999-01-01T00%3A00%3A00")
	})

	apitest.Must(acme.Change(ctx, []client.Edit{{DeleteVM: "app"}, {CreateVM: &client.VMSpec{Name: "app"}}}, client.NoWait()))
	b.visit("/tenants/acme/history?vm=app")
	b.see(".problems", "The name once stood for vm-")

	b.visit(fmt.Sprintf("/tenants/acme/explain?from=192.0.2.1&to=app&traffic=tcp/22&at=%d", opened.Version))
	b.see(".verdict", "Allowed", "in the past")
	b.click("History")
	b.see("main", "hosts, pools")
	b.enter("address", address+"\r")
	b.seeCount("tbody tr", 1)
	b.see("tbody", "web-1", address, "acme")

	// This cluster's history is whole, so the page is given an answer with a gap.
	evaluate[bool](b, `!!(window.fetch = async () => Response.json({items: [], missing: [{after: 0, through: 1200}]}))`)
	b.see(".problems", "From version 1 to 1,200, this controller's history is missing")
}

func TestADeadHostHasNoMadeUpFigures(t *testing.T) {
	b, cluster := newBrowser(t), apitest.Start(t)
	furnish(t, cluster, "acme", "web-1", "")
	cluster.Set(apitest.Faults{HostsSilent: true})
	b.open(cluster, "/hosts/host-1", cluster.Access.Token)
	b.see(".figures", "Lag\nunknown", "Last heard\n60 s")
	apitest.Must(cluster.Operator.DeclareHostOff(t.Context(), "host-1"))
	cluster.Set(apitest.Faults{})
	b.see(".figures", "Last heard\nunknown\n", "Lag\nunknown\n")
	b.click("Fleet")
	b.see("main", "Needs attention", "host-1 is declared off", "acme/web-1")
	b.photograph("declared-off")
}

func TestASecondTenantSignsInInTheSameTab(t *testing.T) {
	b, cluster := newBrowser(t), apitest.Start(t)
	acme, zed := cluster.NewTenant("acme"), cluster.NewTenant("zed")
	b.open(cluster, "/tenants/acme/groups", acme.Token.Secret)
	b.see("main", "acme", "default")
	b.click("Sign out")
	b.enter("token", zed.Token.Secret+"\r")
	b.see("main", "zed", "has no VMs")
	check(t, cluster.Operator.RevokeToken(t.Context(), zed.Token.ID))
	b.see(".sign-in", "revoked")
	b.enter("token", acme.Token.Secret+"\r")
	b.see("main", "acme", "has no VMs")
	b.seeCount(".error:not([hidden])", 0)
}

func TestAnOutageLosesNeitherTheTokenNorThePage(t *testing.T) {
	b, cluster := newBrowser(t), apitest.Start(t)
	acme := cluster.NewTenant("acme")
	cluster.Set(apitest.Faults{NoQuorum: true})
	b.open(cluster, "/tenants/acme/groups/default", acme.Token.Secret)
	b.see(".error", "cannot reach a majority")
	cluster.Set(apitest.Faults{})
	b.see("main", "Group default")

	cluster.Set(apitest.Faults{NoQuorum: true})
	b.do(chromedp.Reload())
	b.see(".error", "cannot reach a majority")
	b.see("body", "acme-admin", "Members")
	cluster.Set(apitest.Faults{})
	b.see("main", "Group default")
}

func TestAMoveOfAFloatingAddressIsMarkedUntilItIsEnforced(t *testing.T) {
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	apitest.Must(cluster.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.7/32", Floating: true}))
	apitest.Must(acme.Change(ctx, []client.Edit{
		{CreateVM: &client.VMSpec{Name: "old"}}, {CreateVM: &client.VMSpec{Name: "new"}}, {TakeAddress: &client.FloatingSpec{VM: "old"}},
	}))
	b.open(cluster, "/tenants/acme/floating", cluster.Access.Token)
	for shown, edit := range map[string]client.Edit{
		"new":      {AttachAddress: &client.AttachAddress{Address: "203.0.113.7", VM: "new"}},
		"detached": {DetachAddress: "203.0.113.7"},
	} {
		cluster.Set(apitest.Faults{HostsSilent: true})
		apitest.Must(acme.Change(ctx, []client.Edit{edit}, client.NoWait()))
		b.see("tbody", shown+" pending")
		if pending := apitest.Must(acme.VM(ctx, "new")).FloatingPending; pending != (shown == "new") {
			t.Errorf("with the address %s, the VM's is pending: %v", shown, pending)
		}
		cluster.Set(apitest.Faults{})
		b.seeCount("tbody .badge", 0)
	}
}

package console_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestAnAddressListIsMadeNamedSwappedAndDeleted(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	apitest.Must(acme.CreateGroup(ctx, client.GroupSpec{Name: "web"}))
	apitest.Must(acme.CreateVM(ctx, client.VMSpec{Name: "front", Groups: []client.GroupID{"web"}}))
	entries := func() string { return strings.Join(apitest.Must(acme.AddressList(ctx, "office")).Entries, " ") }
	b.open(cluster, "/tenants/acme/address-lists", acme.Token.Secret)
	b.click("New list")
	b.fill("name", "Office", "entries", "192.0.2.0/24, 198.51.100.300")
	b.clickIn("dialog", "Create")
	b.see("#field-entries-notes", "198.51.100.300")
	b.fill("entries", "192.0.2.0/24, 198.51.100.7 # the gateway")
	b.finish("Create", "Enforced")
	want(t, "entries", entries(), "192.0.2.0/24 198.51.100.7/32")

	b.visit("/tenants/acme/groups/web")
	b.click("Add rule")
	b.fill("ports", "22", "peer_kind", "list")
	b.clickIn("dialog", "Review")
	b.see(".opens", "ingress tcp/22 from @office")
	b.finish("Apply", "Enforced")
	b.click("@office")
	b.see("main", "Used by", "198.51.100.7/32")

	b.click("Edit")
	b.fill("entries", "192.0.2.0/24 203.0.113.9")
	b.clickIn("dialog", "Review")
	b.see(".opens", "for web", "203.0.113.9/32")
	b.see(".closes", "for web", "198.51.100.7/32")
	apitest.Must(acme.PutAddressList(ctx, "office", client.AddressListSpec{Entries: []string{"198.51.100.7"}}))
	b.clickIn("dialog", "Apply")
	b.see("dialog", "Someone else has changed this")
	want(t, "entries after a stale edit", entries(), "198.51.100.7/32")
	b.clickIn("dialog", "Load the latest")
	b.clickIn("dialog", "Review")
	b.see(".opens", "192.0.2.0/24")
	b.finish("Apply", "Enforced")
	b.see("pre", "203.0.113.9/32")

	b.visit("/tenants/acme/explain?from=203.0.113.9&to=front&traffic=tcp/22")
	b.see("main", "Allowed", "@office")
	b.visit("/tenants/acme/address-lists?address=203.0.113.10")
	b.see("main", "No list holds that address")

	b.visit("/tenants/acme/address-lists/office")
	b.click("Delete")
	b.fill("confirmation", "office")
	b.clickIn("dialog", "Delete")
	b.see("dialog .error", "web")
	apitest.Must(acme.Change(ctx, []client.Edit{{UpdateGroup: &client.UpdateGroup{Group: "web", GroupPatch: client.GroupPatch{Rules: &[]client.Rule{}}}}}))
	b.finish("Delete", "Enforced")
	b.see("main", "This tenant has no address lists")
}

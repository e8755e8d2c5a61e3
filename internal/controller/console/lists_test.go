package console_test

import (
	"cmp"
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/api/blocklist"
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
	b.fill("name", "Office", "entries", "192.0.2.0/24\n198.51.100.300")
	b.clickIn("dialog", "Create")
	b.see("#field-entries-notes", "198.51.100.300")
	b.fill("entries", "192.0.2.0/24\n198.51.100.7 # the gateway")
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
	b.fill("entries", "192.0.2.0/24\n203.0.113.9")
	b.clickIn("dialog", "Review")
	b.see(".opens", "for web", "203.0.113.9/32")
	b.see(".closes", "for web", "198.51.100.7/32")
	apitest.Must(acme.PutAddressList(ctx, "office", client.AddressListSpec{Entries: []string{"198.51.100.7"}}))
	b.clickIn("dialog", "Apply")
	b.see("dialog", "Someone else has changed this")
	want(t, "entries after a stale edit", entries(), "198.51.100.7/32")
	b.clickIn("dialog", "Load the latest")
	b.clickIn("dialog", "Review")
	b.finish("Apply", "Enforced")
	want(t, "entries after both edits", entries(), "203.0.113.9/32")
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

func TestTwoEditsOfAListMergeOrTheSecondIsRefused(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	put := func(entries string) {
		apitest.Must(acme.PutAddressList(ctx, "office", client.AddressListSpec{Entries: strings.Fields(entries)}))
	}
	const base = "192.0.2.0/24 198.51.100.7/32"
	put(base)
	b.open(cluster, "/tenants/acme/address-lists/office", acme.Token.Secret)
	for _, c := range []struct{ mine, theirs, merged string }{
		{base + " 203.0.113.3", "192.0.2.0/24 203.0.113.2/32", "192.0.2.0/24 203.0.113.2/32 203.0.113.3/32"},
		{"", base + " 203.0.113.2/32", "203.0.113.2/32"},
		{"192.0.2.0/25 198.51.100.7", "198.51.100.7/32", ""},
		{"198.51.100.7", "192.0.2.128/25 198.51.100.7/32", ""},
	} {
		put(base)
		b.click("Edit")
		b.fill("entries", strings.ReplaceAll(c.mine, " ", "\n"))
		put(c.theirs)
		b.clickIn("dialog", "Review")
		b.clickIn("dialog", "Load the latest")
		if c.merged == "" {
			b.see("dialog", "cannot be merged")
			b.clickIn("dialog", "Cancel")
		} else {
			b.seeCount("dialog .error", 0)
			b.clickIn("dialog", "Review")
			b.finish("Apply", "Enforced")
		}
		want(t, "the entries", strings.Join(apitest.Must(acme.AddressList(ctx, "office")).Entries, " "), cmp.Or(c.merged, c.theirs))
	}
}

func TestTheConsoleReadsAListAsTheCommandLineDoes(t *testing.T) {
	t.Parallel()
	b, cluster, ctx := newBrowser(t), apitest.Start(t), t.Context()
	acme := cluster.NewTenant("acme")
	b.open(cluster, "/tenants/acme/address-lists", acme.Token.Secret)
	for i, text := range []string{
		"192.0.2.0 255.255.255.0", "192.0.2.10,192.0.2.20", "# nothing", "\n\n192.0.2.1\n192.0.2.300", "ip,action\n192.0.2.1,deny all",
		"network,netmask,note\n\"192.0.2.0\",255.255.255.0,office", "192.0.2.10-192.0.2.20 ; printers\n2001:db8::/32", `{"hooks": ["192.0.2.0/24"]}`,
	} {
		name, file := fmt.Sprint("list-", i), blocklist.NewAddressList()
		b.click("New list")
		b.fill("name", name, "entries", text)
		if err := file.ReadFile(text); err != nil {
			b.clickIn("dialog", "Create")
			b.see("#field-entries-notes", err.Error())
			b.clickIn("dialog", "Cancel")
			continue
		}
		b.finish("Create", "Enforced")
		want(t, text, fmt.Sprint(apitest.Must(acme.AddressList(ctx, name)).Entries), fmt.Sprint(file.Entries))
	}

	b.visit("/tenants/acme/blocks")
	b.click("Add block")
	b.fill("cidr", "192.0.2.0 255.255.255.0", "direction", "ingress", "kind", "tcp", "ports", "22")
	b.clickIn("dialog", "Review")
	b.see("#field-cidr-notes", "line 1")
	b.fill("cidr", "192.0.2.0-192.0.2.255\negress udp/53 to 198.51.100.7")
	b.clickIn("dialog", "Review")
	b.see(".closes", "ingress tcp/22 from 192.0.2.0/24", "egress udp/53 to 198.51.100.7/32")
	b.finish("Block", "Enforced")
}

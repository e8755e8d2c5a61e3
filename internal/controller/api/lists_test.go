package api_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func entries(all ...string) client.AddressListSpec { return client.AddressListSpec{Entries: all} }

// withOffice has the VM a admit ssh from a list.
func withOffice(t *testing.T) (*apitest.Cluster, *apitest.Tenant) {
	t.Parallel()
	c := apitest.Start(t)
	acme := c.NewTenant("acme")
	must(acme.Change(t.Context(), []client.Edit{
		{PutAddressList: &client.PutAddressList{Name: " Office", AddressListSpec: entries("198.51.100.7", "192.0.2.0/24", "198.51.100.7/32")}},
		{CreateGroup: new(group("web", "ingress tcp/22 from @OFFICE"))}, {CreateVM: &client.VMSpec{Name: "a", Groups: []client.GroupID{"web"}}},
	}))
	return c, acme
}

func wantEntries(t *testing.T, tenant *client.TenantClient, list string, want ...string) {
	t.Helper()
	if got := must(tenant.AddressList(t.Context(), list)); !slices.Equal(got.Entries, want) || got.Size != len(want) {
		t.Errorf("got %+v, want the entries %q", got, want)
	}
}

func TestAnAddressListsRoutes(t *testing.T) {
	c, acme := withOffice(t)
	ctx, path := t.Context(), "/v1/tenants/self/address-lists"
	wantEntries(t, acme.TenantClient, "@office", "192.0.2.0/24", "198.51.100.7/32")
	wantRules(t, acme, "web", "ingress tcp/22 from @office")
	etag := send(t, c, acme.Token.Secret, "GET "+path+"/office", "").header.Get("ETag")
	for _, try := range []struct {
		request, body, ifMatch, says string
		status                       int
	}{
		{"GET /office?entries=false", "", "", `"size":2,"used_by":["web"]`, http.StatusOK},
		{"GET ?address=192.0.2.9", "", "", `"office"`, http.StatusOK},
		{"GET ?address=192.0.3.9", "", "", `"items":[]`, http.StatusOK},
		{"GET ?address=office", "", "", "address", http.StatusUnprocessableEntity},
		{"GET /cdn", "", "", "no address list", http.StatusNotFound},
		{"PUT /office", `{}`, "", "entries", http.StatusUnprocessableEntity},
		{"PUT /office", `{"entries":null}`, "", "entries", http.StatusUnprocessableEntity},
		{"PUT /office", `{"entries":["192.0.2.1","2001:db8::/32"]}`, "", "entries[1]", http.StatusUnprocessableEntity},
		{"PUT /office", `{"entries":["192.0.2.1/24"]}`, "", "192.0.2.0/24", http.StatusUnprocessableEntity},
		{"PUT /a%20b", `{"entries":[]}`, "", "name", http.StatusUnprocessableEntity},
		{"PUT /office", `{"entries":[],"if_absent":true}`, "", "name_taken", http.StatusConflict},
		{"DELETE /office", "", "", "web", http.StatusConflict},
		{"PUT /office", `{"entries":["192.0.2.0/24","203.0.113.1","203.0.113.2"]}`, etag, `"added":2,"removed":1`, http.StatusOK},
		{"PUT /office", `{"entries":[]}`, etag, "address list office", http.StatusPreconditionFailed},
		{"DELETE /office", "", etag, "address list office", http.StatusPreconditionFailed},
	} {
		var headers []string
		if try.ifMatch != "" {
			headers = []string{"If-Match", try.ifMatch}
		}
		got := send(t, c, acme.Token.Secret, strings.Replace(try.request, " ", " "+path, 1), try.body, headers...)
		if got.status != try.status || !strings.Contains(got.body, try.says) {
			t.Errorf("%s %s: %d %s", try.request, try.body, got.status, got.body)
		}
	}
	other := c.NewTenant("other")
	refusal(t, errOf(other.AddressList(ctx, "office")), client.CodeNotFound)
	refusal(t, errOf(other.AddRule(ctx, "default", rule("ingress any from @office"))), client.CodeNotFound, "address list")
	refusal(t, errOf(acme.AddRule(ctx, "web", rule("ingress any from office"))), client.CodeNotFound, "group")
	must(acme.Change(ctx, []client.Edit{{DeleteAddressList: &client.DeleteAddressList{Name: "office"}}, {DeleteVM: "a"}, {DeleteGroup: "web"}}))
	refusal(t, errOf(acme.DeleteAddressList(ctx, "office")), client.CodeNotFound)
}

func TestListsArePagedAndBoundByQuotas(t *testing.T) {
	c, acme := withOffice(t)
	ctx := t.Context()
	must(c.Operator.Tenant(acme.ID).SetQuota(ctx, client.Quota{AddressLists: new(3), ListEntries: new(3)}))
	must(acme.PutAddressList(ctx, "b", entries()))
	refusal(t, errOf(acme.PutAddressList(ctx, "c", entries("192.0.2.1", "192.0.2.2"))), client.CodeQuota, "4 entries", "quota is 3")
	must(acme.PutAddressList(ctx, "c", entries("192.0.2.1")))
	refusal(t, errOf(acme.PutAddressList(ctx, "d", entries())), client.CodeQuota, "4 address lists")
	if usage := must(acme.Get(ctx)).Usage; usage.AddressLists != 3 || usage.ListEntries != 3 {
		t.Errorf("the usage is %+v", usage)
	}
	if page := send(t, c, acme.Token.Secret, "GET /v1/tenants/self/address-lists?limit=2", "").body; strings.Count(page, `"name"`) != 2 || !strings.Contains(page, `"next"`) || strings.Contains(page, "entries") {
		t.Errorf("the first page is %s", page)
	}
}

// A list may decide for groups that the token does not have.
func TestALimitedTokenNamesAListAndChangesNone(t *testing.T) {
	c, acme := withOffice(t)
	ctx := t.Context()
	secret := must(acme.Client.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: acme.ID, Groups: []client.GroupID{"web"}})).Secret
	limited := must(c.Access.WithToken(secret).Client()).Tenant(client.Self)
	wantEntries(t, limited, "office", "192.0.2.0/24", "198.51.100.7/32")
	must(limited.AddRule(ctx, "web", rule("ingress tcp/443 from @office")))
	refusal(t, errOf(limited.AddRule(ctx, "default", rule("ingress tcp/443 from @office"))), client.CodeForbidden)
	refusal(t, errOf(limited.PutAddressList(ctx, "office", entries("0.0.0.0/0"))), client.CodeForbidden)
	refusal(t, errOf(limited.PutAddressList(ctx, "mine", entries())), client.CodeForbidden)
	refusal(t, errOf(limited.DeleteAddressList(ctx, "office")), client.CodeForbidden)
	widened := strings.Replace(must(limited.Export(ctx)).File, "192.0.2.0/24", "0.0.0.0/0", 1)
	refusal(t, errOf(limited.Apply(ctx, widened)), client.CodeForbidden)
}

func TestPolicyFilesHaveAddressLists(t *testing.T) {
	c, acme := withOffice(t)
	ctx := t.Context()
	must(acme.PutAddressList(ctx, "123", client.AddressListSpec{Description: new("a: b # c")}))
	file := must(acme.Export(ctx)).File
	if plan := must(acme.Plan(ctx, file)); plan.Edits != 0 {
		t.Errorf("the export\n%s\nplans %+v", file, plan)
	}
	twin := c.NewTenant("twin")
	must(twin.Apply(ctx, file))
	if again := must(twin.Export(ctx)).File; again != file {
		t.Errorf("the twin of\n%s\nis\n%s", file, again)
	}

	plan := must(acme.Plan(ctx, strings.Replace(file, "198.51.100.7/32", "203.0.113.0/24", 1)))
	if got := fmt.Sprint(plan.Opens[0].Addresses, plan.Closes[0].Addresses, plan.Opens[0].Members, len(plan.AddressLists)); got != "[203.0.113.0/24] [198.51.100.7/32] 1 1" {
		t.Errorf("the plan is %+v", plan)
	}
	const groups = "groups: {default: {}, web: {rules: [ingress tcp/22 from @office]}}\n"
	must(acme.Apply(ctx, groups))
	wantEntries(t, acme.TenantClient, "123")
	refusal(t, errOf(acme.Apply(ctx, groups+"address_lists: {cdn: []}")), client.CodeInvalid, "line 1", `the file has no address list "office"`)
	refusal(t, errOf(acme.Apply(ctx, groups+"address_lists:\n  office:\n  - 192.0.2.1\n  - 192.0.2.256")), client.CodeInvalid, "line 5")
	refusal(t, errOf(acme.Apply(ctx, groups+"address_lists:\n  office:")), client.CodeInvalid, "entries: []")
	must(acme.Apply(ctx, groups+"address_lists: {office: [192.0.2.1]}"))
	wantEntries(t, acme.TenantClient, "office", "192.0.2.1/32")
	refusal(t, errOf(acme.AddressList(ctx, "123")), client.CodeNotFound)
}

func TestExplainAndTheTrailNameTheEntry(t *testing.T) {
	c, acme := withOffice(t)
	ctx := t.Context()
	explains := func(from string, allowed, inForce bool, says string) {
		t.Helper()
		if got := must(acme.Explain(ctx, from, "a", "tcp/22")); got.Allowed != allowed || got.InForce != inForce || !strings.Contains(got.Ingress.Reason, says) {
			t.Errorf("from %s: %+v", from, got)
		}
	}
	explains("192.0.2.9", true, true, "192.0.2.9 is in @office by its entry 192.0.2.0/24")
	must(acme.CreateVM(ctx, client.VMSpec{Name: "b"}))
	swap := must(acme.PutAddressList(ctx, "office", entries("10.0.0.0/8", "198.51.100.7", "203.0.113.0/24")))
	explains("b", false, true, "an address list holds only the outside")
	trail := must(client.All(acme.Audit(ctx, client.AuditQuery{})))
	slices.Reverse(trail)
	if d := trail[0].Details[0]; trail[0].Version != swap.Version || d.Action != "update_address_list" || fmt.Sprint(*d.AddressList) != "{office [10.0.0.0/8 203.0.113.0/24] [192.0.2.0/24]}" {
		t.Errorf("the trail has %+v", trail[0])
	}

	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.PutAddressList(ctx, "office", entries("192.0.2.9"), client.NoWait()))
	explains("192.0.2.9", true, false, "@office")
	explains("203.0.113.9", false, false, "")
	again := must(acme.PutAddressList(ctx, "office", entries("192.0.2.9"), client.NoWait()))
	if stage := stageOf(t, c, c.Access.Token, again); stage == client.Enforced || !must(acme.AddressList(ctx, "office")).Pending {
		t.Errorf("a put that restates one which no host has heard is %s", stage)
	}
}

// The backup's list may have an entry that was revoked later.
func TestAListIsReviewedAndSwappedInARestoresHold(t *testing.T) {
	c, acme := withOffice(t)
	ctx, asOperator := t.Context(), c.Operator.Tenant(acme.ID)
	c.Restore()
	if file := must(asOperator.Export(ctx)).File; !strings.Contains(file, "- 198.51.100.7/32") {
		t.Errorf("the export is\n%s", file)
	}
	swap := must(asOperator.PutAddressList(ctx, "office", entries("192.0.2.0/24"), client.NoWait()))
	if stage := stageOf(t, c, c.Access.Token, swap); stage != client.Committed {
		t.Errorf("in the hold the swap is %s", stage)
	}
	c.Resume()
	if got := must(asOperator.Explain(ctx, "198.51.100.7", "a", "tcp/22")); got.Allowed || stageOf(t, c, c.Access.Token, swap) != client.Enforced {
		t.Errorf("after the hold: %+v", got)
	}
}

func TestARevocationWaitsForTheEntriesThatItRestates(t *testing.T) {
	for name, revoke := range map[string]func(*apitest.Tenant) *client.Change{
		"a put": func(acme *apitest.Tenant) *client.Change {
			return must(acme.PutAddressList(t.Context(), "office", entries("203.0.113.9"), client.NoWait()))
		},
		"a policy file": func(acme *apitest.Tenant) *client.Change {
			file := must(acme.Export(t.Context())).File
			return must(acme.Apply(t.Context(), strings.Replace(file, "- ingress tcp/1 from web", "", 1), client.NoWait()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c, acme := withOffice(t)
			must(acme.AddRule(t.Context(), "web", rule("ingress tcp/1 from web")))
			c.Set(apitest.Faults{HostsSilent: true})
			must(acme.PutAddressList(t.Context(), "office", entries("192.0.2.0/24", "198.51.100.7", "203.0.113.9"), client.NoWait()))
			revocation := revoke(acme)
			c.ClearRevocations()
			if got := stageOf(t, c, acme.Token.Secret, revocation); got != client.Committed {
				t.Errorf("it is %s while its entry is still shut", got)
			}
		})
	}
}

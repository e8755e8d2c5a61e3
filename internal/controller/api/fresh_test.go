package api_test

import (
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
)

// setBack returns a function that puts the replica back to the present state, until its next linearizable read.
func setBack(c *apitest.Cluster) func() {
	old, _ := c.Snapshot()
	return func() { c.Set(apitest.Faults{Stale: old}) }
}

func TestALaggingReplicaResolvesAReusedName(t *testing.T) {
	c, _ := withWeb(t)
	ctx, acme, lag := t.Context(), c.Operator.Tenant("acme"), setBack(c)
	must(acme.DeleteWithVMs(ctx))
	second := must(c.Operator.CreateTenant(ctx, client.TenantSpec{Name: "acme"})).ID
	lag()
	if got := must(acme.Get(ctx)).ID; got != second {
		t.Errorf("acme is %s, and was read as %s", second, got)
	}
	lag()
	must(acme.CreateGroup(ctx, group("db")))

	c.AddHost("spare")
	lag = setBack(c)
	must(0, c.Operator.RemoveHost(ctx, "spare"))
	c.AddHost("spare")
	lag()
	must(c.Operator.Tenant(second).CreateVM(ctx, client.VMSpec{Host: "spare"}))
}

func TestALaggingReplicaShowsARevokedTokenNoLatency(t *testing.T) {
	c := apitest.Start(t)
	token := must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Role: client.RoleOperator}))
	lag := setBack(c)
	send(t, c, c.Access.Token, "DELETE /v1/tokens/"+string(token.ID), "")
	lag()
	if got := send(t, c, token.Secret, "GET /v1/latency", ""); got.status != http.StatusUnauthorized {
		t.Errorf("got %d %s", got.status, got.body)
	}
}

func TestLeasesAreTakenAfterTheLinearizableRead(t *testing.T) {
	c, _ := withWeb(t)
	lag := setBack(c)
	c.AddHost("new")
	host := must(c.Operator.Host(t.Context(), "new"))
	lag()
	for _, h := range must(client.All(c.Operator.Hosts(t.Context()))) {
		if h.Lease != client.LeaseHeld {
			t.Errorf("the lease of %s is %s", h.Name, h.Lease)
		}
	}
	lag()
	refusal(t, errOf(c.Operator.DeclareHostOff(t.Context(), host.ID)), client.CodeConflict, "heard from")
}

func TestEveryRouteHeedsAStalePolicyETag(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/28", Floating: true}))
	address := "/floating-addresses/" + must(acme.TakeAddress(ctx, client.FloatingSpec{})).Results[0].Address
	stale := must(acme.Export(ctx)).ETag
	must(acme.CreateGroup(ctx, group("later")))
	for _, try := range [][3]string{
		{"POST", "/quarantine", `{"whole_tenant": true}`},
		{"POST", "/quarantine/lift", `{"whole_tenant": true}`},
		{"POST", "/quarantine", `{"vm": "a"}`},
		{"POST", "/floating-addresses", `{}`},
		{"DELETE", address + "/vm"},
		{"DELETE", address},
	} {
		for _, etag := range []string{stale, must(acme.Export(ctx)).ETag} {
			got := send(t, c, acme.Token.Secret, try[0]+" /v1/tenants/self"+try[1], try[2], "If-Match", etag)
			if (got.status == http.StatusPreconditionFailed) != (etag == stale) {
				t.Errorf("%q with %s: got %s", try, etag, got.body)
			}
		}
	}
}

func TestASuccessIsNotRepeatedAsARefusal(t *testing.T) {
	c, _ := withWeb(t)
	ctx := t.Context()
	c.AddHost("spare")
	for _, test := range []struct {
		request, body string
		undo          func()
	}{
		{"POST /v1/tenants", `{"name": "brief"}`, func() { must(c.Operator.Tenant("brief").DeleteWithVMs(ctx)) }},
		{"POST /v1/tokens", `{"role": "operator"}`, func() {}},
		{"POST /v1/hosts/" + string(must(c.Operator.Host(ctx, "spare")).ID) + "/cordon", "", func() { must(0, c.Operator.RemoveHost(ctx, "spare")) }},
	} {
		first := send(t, c, c.Access.Token, test.request, test.body, "Idempotency-Key", test.request)
		test.undo()
		if again := send(t, c, c.Access.Token, test.request, test.body, "Idempotency-Key", test.request); first.err.Code != "" || again.err.Code != client.CodeAlreadyApplied {
			t.Errorf("%s got %s, then %s", test.request, first.body, again.body)
		}
	}
}

func TestARemovalThatBrokeOffIsNotCalledRefused(t *testing.T) {
	c, _ := withWeb(t)
	ctx := t.Context()
	must(c.Submit(ctx, &apply.Command{PutController: &model.Controller{Node: 9, Name: "spare", APIAddr: "a:1", HostsAddr: "a:2", PeerAddr: "a:3"}}))
	remove := func(key string) answer {
		return send(t, c, c.Access.Token, "DELETE /v1/controllers/spare", "", "Idempotency-Key", key)
	}
	c.Set(apitest.Faults{Instead: func(cmd *apply.Command) *apply.Command {
		if cmd.RemoveController == nil {
			return nil
		}
		return &apply.Command{RemoveController: cmd.RemoveController} // the leader's own
	}})
	first := remove("k")
	c.Set(apitest.Faults{})
	if again, other := remove("k"), remove("another"); first.err.Code != client.CodeUnavailable || again.err.Code != "" || !strings.Contains(other.body, "not_found") {
		t.Errorf("got %s, then %s, and under another key %s", first.body, again.body, other.body)
	}
}

func TestALaggingReplicaGivesNoOldDate(t *testing.T) {
	c, acme := withWeb(t)
	lag := setBack(c)
	made := must(acme.CreateGroup(t.Context(), group("db")))
	ask := func() answer {
		return send(t, c, acme.Token.Secret, "POST /v1/tenants/self/vms", "{}", "Idempotency-Key", "k", client.VersionHeader, "0")
	}
	lag()
	got := ask()
	if date := must(strconv.ParseUint(got.header.Get(client.VersionHeader), 10, 64)); got.err.Code != client.CodeOutdated || date < uint64(made.Version) {
		t.Errorf("after version %d, got the date %d, and %s", made.Version, date, got.body)
	}
	c.Set(apitest.Faults{NoQuorum: true})
	if got := ask(); got.err.Code != client.CodeUnavailable {
		t.Errorf("with no quorum, got %s", got.body)
	}
}

func TestNoDiskIsReplacedUnderAStaleETag(t *testing.T) {
	c, acme, _ := withStoppedGuest(t)
	ctx := t.Context()
	stale, disk := client.IfMatch(must(acme.VM(ctx, "db")).ETag), must(client.All(acme.Disks(ctx)))[0].ID
	must(acme.Change(ctx, []client.Edit{{UpdateVM: &client.UpdateVM{VM: "db", VMPatch: client.VMPatch{Name: new("prod")}}}}))
	refusal(t, errOf(acme.RestoreVM(ctx, "prod", "nightly", stale)), client.CodeStale)
	refusal(t, errOf(acme.ImportDisk(ctx, "prod", client.DiskImport{File: strings.NewReader("disk")}, stale)), client.CodeStale)
	refusal(t, errOf(c.Operator.Tenant(acme.ID).ImportKeptDisk(ctx, "prod", disk, stale)), client.CodeStale)
	refusal(t, errOf(acme.RestoreVM(ctx, "prod", "nightly", client.IfMatch(must(acme.VM(ctx, "prod")).ETag))), client.CodeNotFound, "nightly")
}

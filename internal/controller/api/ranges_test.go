package api_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

const sharedRange = "172.20.0.0/29"

// withTwins gives two tenants one range, and each a VM with the tenant's name at 172.20.0.5.
func withTwins(t *testing.T) (c *apitest.Cluster, acme, beta *apitest.Tenant) {
	t.Parallel()
	c = apitest.Start(t)
	twin := func(name string) *apitest.Tenant {
		tenant := c.NewTenant(name)
		must(tenant.Change(t.Context(), []client.Edit{{AddRange: sharedRange}, {CreateVM: &client.VMSpec{Name: name + "-db", Address: "172.20.0.5"}}}))
		return tenant
	}
	return c, twin("acme"), twin("beta")
}

func TestARangeHandsOutItsOwnAddresses(t *testing.T) {
	c, acme, _ := withTwins(t)
	ctx := t.Context()
	create := func(address string, before ...client.Edit) (*client.Change, error) {
		return acme.Change(ctx, append(before, client.Edit{CreateVM: &client.VMSpec{Address: address}}))
	}
	refusal(t, errOf(create("172.20.0.5")), client.CodeInUse, "VM acme-db has the address")
	refusal(t, errOf(create("172.20.0.7")), client.CodeInvalid, "first or the last")
	refusal(t, errOf(create("172.20.1.1")), client.CodeConflict, "which are "+sharedRange)
	refusal(t, errOf(create("0.0.0.0")), client.CodeInvalid, "leave the address out")
	refusal(t, errOf(c.NewTenant("pooled").CreateVM(ctx, client.VMSpec{Address: "172.20.0.5"})), client.CodeConflict, "has no range")

	var given []string
	first := must(create("")).Results[0]
	must(acme.Change(ctx, []client.Edit{{DeleteVM: first.VM}}))
	for range 5 {
		given = append(given, must(create("")).Results[0].Address)
	}
	if want := []string{"172.20.0.2", "172.20.0.3", "172.20.0.4", "172.20.0.6", first.Address}; !slices.Equal(given, want) {
		t.Errorf("the addresses are %v, want %v", given, want)
	}
	refusal(t, errOf(create("")), client.CodeQuota, "1 needed, and 0 free")
	heir := must(create("", client.Edit{DeleteVM: "acme-db"})).Results[1]
	if next := must(create(heir.Address, client.Edit{DeleteVM: heir.VM})).Results[1]; next.Address != "172.20.0.5" {
		t.Errorf("the replacement has %s", next.Address)
	}
	if counts := must(c.Operator.Status(ctx)).Addresses; counts.Free != counts.Total || counts.Waiting != 0 {
		t.Errorf("no VM has had a pool's address, and the pools count %+v", counts)
	}
}

func TestRangesAreRefusedWithTheirCause(t *testing.T) {
	c, acme, _ := withTwins(t)
	ctx := t.Context()
	refusal(t, errOf(acme.AddRange(ctx, "198.51.100.0/24")), client.CodeInvalid, "is not private")
	refusal(t, errOf(acme.AddRange(ctx, "10.0.0.1")), client.CodeInvalid, "no room for a VM")
	refusal(t, errOf(acme.AddRange(ctx, "172.20.0.0/16")), client.CodeConflict, "overlap")
	refusal(t, errOf(acme.RemoveRange(ctx, sharedRange)), client.CodeInUse, "VM acme-db has the address 172.20.0.5")
	refusal(t, errOf(acme.RemoveRange(ctx, "10.0.0.0/8")), client.CodeNotFound, "has no range")
	must(c.Operator.Tenant(acme.ID).SetQuota(ctx, client.Quota{Ranges: new(1)}))
	refusal(t, errOf(acme.AddRange(ctx, "192.168.0.0/24")), client.CodeQuota, "2 ranges", "quota is 1")
	must(acme.Change(ctx, []client.Edit{{AddRange: "172.20.0.0/16"}, {RemoveRange: sharedRange}}))

	secret := must(acme.Client.CreateToken(ctx, client.TokenSpec{Role: client.RoleTenant, Tenant: acme.ID, Groups: []client.GroupID{"default"}})).Secret
	refusal(t, errOf(must(c.Access.WithToken(secret).Client()).Tenant(client.Self).AddRange(ctx, "192.168.0.0/24")), client.CodeForbidden)

	pooled := c.NewTenant("pooled")
	must(pooled.CreateVM(ctx, client.VMSpec{Name: "old"}))
	refusal(t, errOf(pooled.AddRange(ctx, "10.0.0.0/8")), client.CodeConflict, "which VM old has from a pool")
	_, err := c.Operator.CreateTenant(ctx, client.TenantSpec{Name: "gamma", Ranges: []string{"10.0.0.0/8", "10.1.0.0/16"}})
	refusal(t, err, client.CodeConflict, "overlap")
}

func TestNoAnswerNamesTheWrongTwin(t *testing.T) {
	c, acme, beta := withTwins(t)
	ctx := t.Context()
	pooled := c.NewTenant("pooled")
	contested := must(pooled.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "pooled-db"}}})).Results[0].Address
	must(acme.AddRange(ctx, "10.0.0.0/8"))
	then := must(acme.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "web"}}, {CreateVM: &client.VMSpec{Name: "squatter", Address: contested}}})).Version
	must(acme.Change(ctx, []client.Edit{{DeleteVM: "squatter"}, {DeleteVM: "acme-db"}, {CreateVM: &client.VMSpec{Name: "heir", Address: "172.20.0.5"}}}))

	for _, at := range []string{"", fmt.Sprint("?at=", then)} {
		if owner, _ := askLater[client.AddressOwner](t, c, newOperator(t, c), "/v1/addresses/%s%s", contested, at); owner.VMName != "pooled-db" {
			t.Errorf("%s%s is said to be %+v", contested, at, owner)
		}
		if owner, _ := askLater[client.AddressOwner](t, c, newOperator(t, c), "/v1/addresses/172.20.0.5%s", at); owner.VM != "" {
			t.Errorf("an address of two ranges is said to be %+v", owner)
		}
	}
	past, _ := askLater[client.Explanation](t, c, acme.Token.Secret, "/v1/tenants/self/explain?from=web&to=172.20.0.5&traffic=tcp/22&at=%d", then)
	if !strings.Contains(past.Ingress.Reason, "acme-db") {
		t.Errorf("the past is explained as %+v", past)
	}
	for _, q := range [][3]string{{"web", "172.20.0.5", "heir"}, {"web", contested, "never the outside"}, {"198.51.100.7", "web", "only by a floating address"}} {
		if got := must(acme.Explain(ctx, q[0], q[1], "tcp/22")); got.Allowed || !strings.Contains(got.Egress.Reason+got.Ingress.Reason, q[2]) {
			t.Errorf("%v is explained as %+v", q, got)
		}
	}
	found, _ := askLater[client.Found](t, c, beta.Token.Secret, "/v1/search?q=172.20.0.5")
	if len(found.Items) != 1 || found.Items[0].Name != "beta-db" {
		t.Errorf("a search finds %+v", found)
	}
	trail, _ := askLater[client.Page[client.AuditEntry]](t, c, acme.Token.Secret, "/v1/tenants/self/audit?address=172.20.0.5")
	if text := fmt.Sprint(trail.Items); len(trail.Items) != 2 || !strings.Contains(text, "add range "+sharedRange) || strings.Contains(text, "beta-db") {
		t.Errorf("the address's history is %s", text)
	}
	cut := must(beta.Change(ctx, []client.Edit{{Quarantine: &client.AddQuarantine{QuarantineTarget: client.QuarantineTarget{VM: "172.20.0.5"}}}}))
	if cut.Results[0].VM != must(beta.VM(ctx, "beta-db")).ID {
		t.Errorf("a quarantine by address took %+v", cut.Results)
	}
}

func TestTheTrailOfAnAddressHasItsVMsFromAPoolAndInARange(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	address := must(acme.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "pooled"}}})).Results[0].Address
	must(acme.Change(ctx, []client.Edit{{DeleteVM: "pooled"}}))
	must(acme.AddRange(ctx, "10.0.0.0/8"))
	must(acme.CreateVM(ctx, client.VMSpec{Name: "ranged", Address: address}))
	trail, _ := askLater[client.Page[client.AuditEntry]](t, c, acme.Token.Secret, "/v1/tenants/self/audit?address=%s", address)
	if text := fmt.Sprint(trail.Items); len(trail.Items) != 3 || !strings.Contains(text, "delete VM pooled") || !strings.Contains(text, "create VM ranged") {
		t.Errorf("the address's history is %s", text)
	}
}

func TestABlockListThatCoversARangeIsRefusedUnlessAskedFor(t *testing.T) {
	c, acme, _ := withTwins(t)
	ctx := t.Context()
	const file = "groups: {}\nblocks: [192.0.2.0/24, 172.16.0.0/12]\n"
	refusal(t, errOf(acme.Apply(ctx, file)), client.CodeConflict, "172.16.0.0/12", "cover_own_vms")
	fresh := c.NewTenant("fresh")
	refusal(t, errOf(fresh.Apply(ctx, file+"ranges: ["+sharedRange+"]")), client.CodeConflict, "cover_own_vms")
	must(fresh.Apply(ctx, file))
	must(acme.Change(ctx, []client.Edit{{AddBlocks: &client.AddBlocks{BlockList: client.BlockList{Blocks: []client.Block{{CIDR: "172.16.0.0/12"}}, CoverOwnVMs: true}}}}))
}

// The backup may lack a range that was added later.
func TestARangeIsReviewedAndAddedInARestoresHold(t *testing.T) {
	c, acme, beta := withTwins(t)
	ctx, asOperator := t.Context(), c.Operator.Tenant(acme.ID)
	must(c.Operator.OpenNetwork(ctx, "192.168.0.0/16"))
	c.Restore()
	if file := must(asOperator.Export(ctx)).File; !strings.Contains(file, "- "+sharedRange) {
		t.Errorf("the export is\n%s", file)
	}
	added := must(asOperator.AddRange(ctx, "192.168.0.0/24", client.NoWait()))
	if stage := stageOf(t, c, c.Access.Token, added); stage != client.Committed {
		t.Errorf("in the hold the range is %s", stage)
	}
	c.Resume()
	if got := must(asOperator.Explain(ctx, "172.20.0.5", "192.168.0.9", "tcp/22")); got.Allowed || stageOf(t, c, c.Access.Token, added) != client.Enforced {
		t.Errorf("after the hold: %+v", got)
	}
	if got := must(c.Operator.Tenant(beta.ID).Explain(ctx, "172.20.0.5", "192.168.0.9", "tcp/22")); !got.Allowed || !strings.Contains(fmt.Sprint(got), "beta-db") {
		t.Errorf("for the other tenant: %+v", got)
	}
}

func TestPolicyFilesAndDryRunsHaveRanges(t *testing.T) {
	c, acme, _ := withTwins(t)
	ctx := t.Context()
	file, fresh := must(acme.Export(ctx)).File, c.NewTenant("fresh")
	if plan := must(fresh.Plan(ctx, file)); len(plan.Ranges) != 1 || !strings.HasPrefix(plan.Ranges[0], "add range "+sharedRange) {
		t.Errorf("the export\n%s\nplans %+v", file, plan)
	}
	must(fresh.Apply(ctx, file))
	must(fresh.Apply(ctx, "groups: {}"))
	if preview := must(fresh.Preview(ctx, []client.Edit{{RemoveRange: sharedRange}})); len(preview.Ranges) != 1 {
		t.Errorf("a removal is previewed as %+v", preview)
	}
	must(fresh.Apply(ctx, "groups: {}\nranges: []"))
	if got := must(fresh.Get(ctx)); got.Ranges != nil {
		t.Errorf("%v are left", got.Ranges)
	}
	refusal(t, errOf(acme.Apply(ctx, "groups: {}\nranges: []")), client.CodeInUse, "acme-db")
	refusal(t, errOf(acme.Apply(ctx, "groups: {}\nranges:\n - 172.20.0.0/29\n - 8.8.8.0/24")), client.CodeInvalid, "line 4", "not private")
	must(c.Operator.Tenant(acme.ID).DeleteWithVMs(ctx))
}

// previewRangeChanges holds each line of a preview to what explain says of an opened network, before and after.
func previewRangeChanges(t *testing.T, kindsMade *sync.Map) {
	c, ctx, rng := apitest.Start(t), t.Context(), rand.New(rand.NewPCG(1, 0))
	acme := c.NewTenant("acme")
	must(c.Operator.OpenNetwork(ctx, "192.168.0.0/16"))
	must(acme.CreateVM(ctx, client.VMSpec{Name: "a"}))
	network := func(i int) string { return fmt.Sprintf("192.168.%d.0/24", i) }
	var closed [3]bool
	for range 40 {
		var edits []client.Edit
		for range 1 + rng.IntN(3) {
			cidr := network(rng.IntN(len(closed)))
			edits = append(edits, []client.Edit{{AddRange: cidr}, {RemoveRange: cidr}}[rng.IntN(2)])
		}
		shown, previewErr := acme.Preview(ctx, edits)
		if err := errOf(acme.Change(ctx, edits)); client.CodeOf(err) != client.CodeOf(previewErr) {
			t.Fatalf("the preview gives %v, and the change %v", previewErr, err)
		} else if err != nil {
			continue
		}
		var did []string
		for i, was := range closed {
			if closed[i] = !must(acme.Explain(ctx, "a", fmt.Sprintf("192.168.%d.9", i), "tcp/22")).Allowed; closed[i] != was {
				did = append(did, map[bool]string{true: "add", false: "remove"}[closed[i]]+" range "+network(i))
			}
		}
		if !slices.EqualFunc(shown.Ranges, did, strings.HasPrefix) {
			t.Fatalf("%q is shown, and the change does %q", shown.Ranges, did)
		}
		for _, kind := range kindsOf(edits) {
			kindsMade.Store(kind, true)
		}
	}
}

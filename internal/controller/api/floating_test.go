package api_test

import (
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestAFloatingAddressReachesAnotherTenantOnlyOnceHostsHaveDroppedIt(t *testing.T) {
	t.Parallel()
	const address = "203.0.113.7"
	c, ctx := apitest.Start(t), t.Context()
	first, second := openTenant(t, c, "first"), openTenant(t, c, "second")
	refusal(t, errOf(first.TakeAddress(ctx, client.FloatingSpec{})), client.CodeNoAddress, "no floating pool")
	must(c.Operator.SetNetwork(ctx, client.NetworkSettings{FloatingRestSeconds: new(0)}))
	passTo := func(next *apitest.Tenant, free func()) {
		t.Helper()
		c.Set(apitest.Faults{HostsSilent: true})
		free()
		refusal(t, errOf(next.TakeAddress(ctx, client.FloatingSpec{})), client.CodeNoAddress, "1 are waiting")
		c.Set(apitest.Faults{})
		must(next.TakeAddress(ctx, client.FloatingSpec{VM: "a"}))
		if owner := must(c.Operator.AddressOwner(ctx, address)); owner.Tenant != next.ID || owner.VMName != "a" || !owner.Floating {
			t.Errorf("the owner is %+v", owner)
		}
	}
	passTo(first, func() {
		must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: address + "/32", Floating: true}, client.NoWait()))
	})
	passTo(second, func() {
		must(first.DetachAddress(ctx, address, client.NoWait()))
		if must(first.ReleaseAddress(ctx, address, client.NoWait())).Done() {
			t.Error("the release was confirmed before the detachment")
		}
	})
	passTo(first, func() { must(c.Operator.Tenant(second.ID).DeleteWithVMs(ctx, client.NoWait())) })
}

func TestAFloatingAddressStandsForOneVM(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme, other := openTenant(t, c, "acme"), openTenant(t, c, "other")
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/24", Floating: true}))
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "192.168.7.0/24", Floating: true}))
	must(c.Operator.Tenant(acme.ID).SetQuota(ctx, client.Quota{Floating: new(2)}))
	refusal(t, errOf(acme.TakeAddress(ctx, client.FloatingSpec{})), client.CodeInvalid, "public and private", "192.168.7.0/24")
	refusal(t, errOf(acme.TakeAddress(ctx, client.FloatingSpec{Pool: apitest.Pool})), client.CodeNotFound, "203.0.113.0/24")
	public := must(acme.TakeAddress(ctx, client.FloatingSpec{Pool: "203.0.113.0/24", VM: "a"})).Results[0].Address
	private := must(acme.TakeAddress(ctx, client.FloatingSpec{Pool: "192.168.7.0/24"})).Results[0].Address
	refusal(t, errOf(acme.TakeAddress(ctx, client.FloatingSpec{Pool: "192.168.7.0/24"})), client.CodeQuota)
	refusal(t, errOf(acme.AttachAddress(ctx, private, "a")), client.CodeConflict, public)
	refusal(t, errOf(acme.ReleaseAddress(ctx, public)), client.CodeInUse)
	refusal(t, errOf(other.AttachAddress(ctx, public, "a")), client.CodeNotFound)
	refusal(t, errOf(other.DetachAddress(ctx, public)), client.CodeNotFound)
	refusal(t, errOf(other.FloatingAddress(ctx, public)), client.CodeNotFound)
	if pools := must(client.All(acme.Client.Pools(ctx))); len(pools) != 2 || pools[0].Free != nil {
		t.Errorf("the tenant sees the pools %+v", pools)
	}

	explains := func(tenant *apitest.Tenant, from, to string, allowed, inForce bool, reason string) {
		t.Helper()
		e := must(tenant.Explain(ctx, from, to, "tcp/80"))
		if e.Allowed != allowed || e.InForce != inForce || !strings.Contains(e.Ingress.Reason, reason) {
			t.Errorf("%s to %s: explain says %+v", from, to, e)
		}
	}
	explains(acme, outsider, public, true, true, "a is in default")
	explains(acme, public, outsider, true, true, "outside the pools")
	for traffic, masqueraded := range map[string]bool{"ip/50": false, "ip/132": false, "icmp/13": false, "icmp/0": false, "icmp/8": true, "tcp/80": true, "udp/53": true} {
		floating, shared := must(acme.Explain(ctx, "a", outsider, traffic)), must(acme.Explain(ctx, "b", outsider, traffic))
		if !floating.Allowed || shared.Allowed != masqueraded || !masqueraded && !strings.Contains(shared.Egress.Reason, "needs a floating address") {
			t.Errorf("of %s, explain says %+v with a floating address, and %+v without", traffic, floating, shared)
		}
	}
	if e := must(acme.Explain(ctx, outsider, "b", "tcp/80")); !e.Allowed || !e.InForce || len(e.Obstacles) != 1 || !strings.Contains(e.Obstacles[0], "has no floating address") {
		t.Errorf("of a call to a VM with no floating address, explain says %+v", e)
	}
	explains(acme, outsider, private, false, true, "attached to no VM")
	explains(acme, "b", public, true, true, "a is in default")
	explains(acme, "a", public, true, true, "a is in default")
	explains(acme, "b", private, false, true, "attached to no VM")
	for _, heldOrFree := range []string{public, private, "192.168.7.200"} {
		explains(other, "b", heldOrFree, true, true, "whoever has it")
	}
	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.AttachAddress(ctx, public, "b", client.NoWait()))
	explains(acme, outsider, public, true, false, "b is in default")
	c.Set(apitest.Faults{})
	explains(acme, outsider, public, true, true, "b is in default")
	if a, b := must(acme.VM(ctx, "a")), must(acme.VM(ctx, "b")); a.FloatingAddress != "" || b.FloatingAddress != public {
		t.Errorf("after the move a has %q and b %q", a.FloatingAddress, b.FloatingAddress)
	}

	must(acme.DeleteVM(ctx, "b"))
	if f := must(acme.FloatingAddress(ctx, public)); f.VM != "" {
		t.Errorf("it is still attached: %+v", f)
	}
}

func TestExplainJudgesBothFlightsOfACallToAFloatingAddress(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := c.NewTenant("acme")
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/24", Floating: true}))
	for _, name := range []string{"site", "named", "masqueraded"} {
		must(acme.CreateVM(ctx, client.VMSpec{Name: name}))
	}
	site := must(acme.TakeAddress(ctx, client.FloatingSpec{VM: "site"})).Results[0].Address
	must(acme.TakeAddress(ctx, client.FloatingSpec{VM: "named"}))
	admits := func(rule client.Rule, named, masqueraded bool) {
		t.Helper()
		rule.Direction, rule.Protocol = client.Ingress, client.Any
		version := must(acme.AddRule(ctx, "default", rule)).Version
		for caller, want := range map[string]bool{"named": named, "masqueraded": masqueraded} {
			now, then := must(acme.Explain(ctx, caller, site, "tcp/80")), must(acme.ExplainAt(ctx, client.AtVersion(version), caller, site, "tcp/80"))
			if now.Allowed != want || then.Allowed != want || !now.InForce {
				t.Errorf("with %+v, explain says of %s %+v, and of the past %+v", rule, caller, now, then)
			}
		}
	}
	admits(client.Rule{PeerGroup: "default"}, false, false)
	admits(client.Rule{CIDR: "0.0.0.0/1"}, false, false)
	admits(client.Rule{CIDR: "128.0.0.0/1"}, true, false)
	admits(client.Rule{CIDR: "0.0.0.0/0"}, true, true)
}

func TestAPoolIsRemovedOnlyOnceHostsHaveDroppedItsAddresses(t *testing.T) {
	t.Parallel()
	const pool, address = "203.0.113.0/24", "203.0.113.0"
	c, ctx := apitest.Start(t), t.Context()
	acme, other := openTenant(t, c, "acme"), openTenant(t, c, "other")
	before := must(c.Operator.Status(ctx)).Version
	added := must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: pool, Floating: true})).Version
	must(acme.TakeAddress(ctx, client.FloatingSpec{VM: "a"}))
	refusal(t, errOf(c.Operator.RemovePool(ctx, "203.0.113.0/25")), client.CodeNotFound)
	refusal(t, errOf(c.Operator.RemovePool(ctx, pool)), client.CodeInUse, address+" (tenant acme)")
	refusal(t, errOf(c.Operator.RemovePool(ctx, apitest.Pool)), client.CodeInUse, "10.64.0.0 (tenant acme)", "(tenant other)")

	c.Set(apitest.Faults{HostsSilent: true})
	must(acme.Change(ctx, []client.Edit{{DetachAddress: address}, {ReleaseAddress: address}}, client.NoWait()))
	must(c.Operator.Tenant(other.ID).DeleteWithVMs(ctx, client.NoWait()))
	refusal(t, errOf(c.Operator.RemovePool(ctx, pool)), client.CodeInUse, "yet to clear 1")
	c.Set(apitest.Faults{})
	removed := must(c.Operator.RemovePool(ctx, pool)).Version
	refusal(t, errOf(acme.TakeAddress(ctx, client.FloatingSpec{})), client.CodeNoAddress, "no floating pool")
	for at, outside := range map[client.Version]bool{before: true, added: false, removed - 1: false, removed: true} {
		if e := must(acme.ExplainAt(ctx, client.AtVersion(at), "a", "203.0.113.9", "tcp/80")); strings.Contains(e.Ingress.Reason, "outside the pools") != outside {
			t.Errorf("the pool lasted from version %d to %d, and at %d explain says %+v", added, removed, at, e)
		}
	}

	c.Set(apitest.Faults{HostsSilent: true})
	must(c.Operator.Tenant(acme.ID).DeleteWithVMs(ctx, client.NoWait()))
	refusal(t, errOf(c.Operator.RemovePool(ctx, apitest.Pool)), client.CodeInUse, "yet to clear")
	c.Set(apitest.Faults{})
	must(c.Operator.RemovePool(ctx, apitest.Pool))
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.7"}))
	next := c.NewTenant("next")
	if got := must(next.CreateVM(ctx, client.VMSpec{})).Results[0].Address; got != "203.0.113.7" {
		t.Errorf("a new VM got %s", got)
	}
	refusal(t, errOf(next.CreateVM(ctx, client.VMSpec{})), client.CodeNoAddress)
}

func TestTheZeroTimeIsAConditionToo(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	acme := openTenant(t, c, "acme")
	must(c.Operator.AddPool(ctx, client.PoolSpec{CIDR: "203.0.113.0/24", Floating: true}))
	address := must(acme.TakeAddress(ctx, client.FloatingSpec{})).Results[0].Address
	refusal(t, errOf(acme.Change(ctx, []client.Edit{{ReleaseAddress: address, IfTaken: new(time.Time)}})), client.CodeNotFound)
}

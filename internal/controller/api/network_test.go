package api_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func note(t *testing.T, c *apitest.Cluster, n model.HostNote) {
	n.Host, _ = id.ParseHost(string(must(c.Operator.Host(t.Context(), "host-1")).ID))
	must(c.Submit(t.Context(), &apply.Command{Note: &n}))
}

func TestExplainFollowsTheOpenNetworksAndTheResolvers(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	must(acme.AddRule(ctx, "web", rule("egress udp/53 to 0.0.0.0/0")))
	const server = "192.168.7.53"
	allowed := map[time.Time]bool{}
	for i, step := range []func(){
		func() {},
		func() { must(c.Operator.OpenNetwork(ctx, "192.168.7.0/24")) },
		func() { must(c.Operator.CloseNetwork(ctx, "192.168.0.0/16")) },
		func() { note(t, c, model.HostNote{Resolvers: []policy.Addr{192<<24 | 168<<16 | 7<<8 | 53}}) },
		func() { note(t, c, model.HostNote{}) },
	} {
		step()
		want := i%2 == 1
		allowed[tick()] = want
		if got := must(acme.Explain(ctx, "a", server, "udp/53")); got.Allowed != want || strings.Contains(got.Ingress.Reason, "closed to VMs") == want {
			t.Errorf("step %d: got %+v, want allowed: %v", i, got, want)
		}
	}
	for at, want := range allowed {
		if got := must(acme.ExplainAt(ctx, client.AtTime(at), "a", server, "udp/53")); got.Allowed != want {
			t.Errorf("in the past: got %+v, want allowed: %v", got, want)
		}
	}
}

func TestExplainFollowsAPublicNetworkThatIsClosed(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	must(acme.AddRule(ctx, "web", rule("egress tcp/1 to 0.0.0.0/0")))
	moments := []time.Time{tick()}
	must(c.Operator.CloseNetwork(ctx, "192.0.2.0/24"))
	moments = append(moments, tick())
	must(c.Operator.OpenNetwork(ctx, "192.0.2.0/24"))
	for i, at := range append(moments, tick()) {
		if got := must(acme.ExplainAt(ctx, client.AtTime(at), "a", "192.0.2.7", "tcp/1")); got.Allowed != (i != 1) {
			t.Errorf("after %d changes: got %+v", i, got)
		}
	}
}

func TestAClosureIsConfirmedOnlyOnceHostsEnforceIt(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	refusal(t, errOf(c.NewTenant("acme").Client.OpenNetwork(ctx, "10.1.0.0/16")), client.CodeForbidden)
	c.Set(apitest.Faults{HostsSilent: true})
	if must(c.Operator.CloseNetwork(ctx, "198.51.100.0/24", client.NoWait())).Done() || must(c.Operator.Network(ctx)).Enforced {
		t.Error("it was confirmed while the hosts were silent")
	}
	c.Set(apitest.Faults{})
	must(c.Operator.OpenNetwork(ctx, "10.0.0.0/8"))
	want := []client.OutsideNetwork{
		{CIDR: "10.0.0.0/8", Open: true}, {CIDR: "100.64.0.0/10", Default: true}, {CIDR: "172.16.0.0/12", Default: true},
		{CIDR: "192.168.0.0/16", Default: true}, {CIDR: "198.51.100.0/24"},
	}
	if got := must(c.Operator.Network(ctx)); !got.Enforced || !slices.Equal(got.Networks, want) {
		t.Errorf("got %+v", got)
	}
}

func TestStatusFailsWhileVMsCanReachAHost(t *testing.T) {
	t.Parallel()
	c, ctx := apitest.Start(t), t.Context()
	expect := func(words string) {
		t.Helper()
		problems := strings.Join(must(c.Operator.Status(ctx)).Problems, "; ")
		if !strings.Contains(problems, words) || strings.Contains(problems, "VMs can reach") != (words != "") {
			t.Errorf("the problems are %q, want %q", problems, words)
		}
	}
	var addrs []policy.Addr
	for i := range policy.Addr(wire.MaxExposed) {
		addrs = append(addrs, 198<<24|51<<16|100<<8+i)
	}
	note(t, c, model.HostNote{Exposed: new(addrs[:1])})
	must(c.Operator.OpenNetwork(ctx, "198.51.100.0/24"))
	expect("")
	must(c.Operator.OpenNetwork(ctx, "198.51.100.0/32"))
	expect("host-1 (198.51.100.0)")
	must(c.Operator.CloseNetwork(ctx, "198.51.100.0/24"))
	expect("")
	// A page leaves addresses out, so only a later report clears it.
	note(t, c, model.HostNote{Exposed: &addrs, Page: wire.AddressPage{Next: addrs[0] + wire.MaxExposed, Whole: 1}})
	expect("host-1 (perhaps others)")
	note(t, c, model.HostNote{Exposed: &[]policy.Addr{}})
	expect("")
}

func TestStatusFailsForAResolverThatNoVMMayCall(t *testing.T) {
	t.Parallel()
	c := apitest.Start(t)
	note(t, c, model.HostNote{Resolvers: []policy.Addr{192<<24 | 168<<16 | 53, 127<<24 | 53}})
	if problems := strings.Join(must(c.Operator.Status(t.Context())).Problems, "; "); !strings.Contains(problems, "VM's): 127.0.0.53") {
		t.Errorf("the problems are %q", problems)
	}
}

func TestExplainKnowsTheHostsResolver(t *testing.T) {
	t.Parallel()
	acme := openTenant(t, apitest.Start(t), "acme")
	must(acme.Quarantine(t.Context(), client.AddQuarantine{QuarantineTarget: wholeTenant}))
	for traffic, allowed := range map[string]bool{"udp/53": true, "tcp/53": true, "tcp/80": false} {
		if e := must(acme.Explain(t.Context(), "a", "169.254.1.1", traffic)); e.Allowed != allowed {
			t.Errorf("of %s, explain says %+v", traffic, e)
		}
	}
}

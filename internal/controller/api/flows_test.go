package api_test

import (
	"context"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/flow"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/packet"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// hostsWithFlows answer as they are told. Any other host is silent.
type hostsWithFlows struct {
	api.Backend
	answers map[client.HostID]*vm.Flows
}

func (h hostsWithFlows) CallHost(_ context.Context, host id.Host, _ vm.Call) (vm.Answer, error) {
	if flows := h.answers[client.HostID(host.String())]; flows != nil {
		return vm.Answer{Flows: flows}, nil
	}
	return vm.Answer{}, context.DeadlineExceeded
}

func TestFlowsHaveTheirRulesAndNameTheirGaps(t *testing.T) {
	c, tenant := probeCluster(t)
	a, b := must(c.Operator.Tenant("acme").VM(t.Context(), "a")), must(c.Operator.Tenant("acme").VM(t.Context(), "b"))
	get := func(path string, answers map[client.HostID]*vm.Flows) (out client.Flows, status int) {
		return getFrom[client.Flows](t, hostsWithFlows{c.Backend, answers}, api.Options{}, tenant.Token.Secret, path)
	}
	const ofB = "/v1/tenants/acme/vms/b/flows"
	caller, _ := id.ParseVM(string(a.ID))
	from := func(peer id.VM, port uint16) vm.Connection {
		return vm.Connection{Carried: flow.Carried{PeerVM: peer, PeerAddr: policy.AddrFrom(netip.MustParseAddr(a.Address)), Proto: packet.TCP, Service: port}}
	}
	// The last is of a deleted VM that had the same address.
	records := []vm.Connection{from(caller, 5432), from(caller, 22), from(caller+1, 5432)}
	flows, _ := get(ofB, map[client.HostID]*vm.Flows{b.Host: {Connections: records, AllConnections: 3, Here: true}})
	if len(flows.Connections) != 2 || flows.TotalConnections != 2 {
		t.Fatalf("got %+v", flows)
	}
	why := must(tenant.Explain(t.Context(), "a", "b", "tcp/5432"))
	if open := flows.Connections[0]; !open.Allowed || open.Ingress.Rule.ID != why.Ingress.Matches[0].Rule.ID || open.Egress.Rule.ID != why.Egress.Matches[0].Rule.ID {
		t.Errorf("got %+v, and explain says %+v", open, why)
	}
	if cut := flows.Connections[1]; cut.Allowed || cut.Ingress != nil || !strings.Contains(cut.Reason, "no rule") {
		t.Errorf("a flow with no rule is %+v", cut)
	}

	flows, _ = get(ofB, nil)
	if gaps := strings.Join(flows.Gaps, "\n"); !strings.Contains(gaps, "the host of b did not answer") || strings.Contains(gaps, b.HostName) {
		t.Errorf("with silent hosts the gaps are %q", gaps)
	}
	for path, want := range map[string]int{
		ofB + "?limit=1001": http.StatusUnprocessableEntity, ofB + "?peer=0.0.0.0": http.StatusUnprocessableEntity,
		ofB + "?peer=nobody": http.StatusNotFound, "/v1/addresses/192.0.2.1/ports/20000": http.StatusForbidden,
	} {
		if _, status := get(path, nil); status != want {
			t.Errorf("%s gives %d, want %d", path, status, want)
		}
	}
}

func TestAMasqueradedConnectionIsNotJudgedByItsVMsLaterFloatingAddress(t *testing.T) {
	c, tenant := probeCluster(t)
	const own = "203.0.113.8"
	site := giveFloating(t, c.Operator, "b")
	must(c.Operator.AddPool(t.Context(), client.PoolSpec{CIDR: own + "/32", Floating: true}))
	must(tenant.TakeAddress(t.Context(), client.FloatingSpec{VM: "a"}))
	must(tenant.AddRule(t.Context(), "db", rule("ingress tcp/80 from "+own)))
	host := must(c.Operator.Tenant("acme").VM(t.Context(), "a")).Host
	for from, allowed := range map[policy.Addr]bool{0: false, policy.AddrFrom(netip.MustParseAddr(own)): true} {
		record := flow.Carried{Outbound: true, Floating: from, PeerAddr: policy.AddrFrom(netip.MustParseAddr(site)), Proto: packet.TCP, Service: 80}
		hosts := hostsWithFlows{c.Backend, map[client.HostID]*vm.Flows{host: {Connections: []vm.Connection{{Carried: record}}, AllConnections: 1, Here: true}}}
		flows, _ := getFrom[client.Flows](t, hosts, api.Options{}, tenant.Token.Secret, "/v1/tenants/acme/vms/a/flows")
		if len(flows.Connections) != 1 || flows.Connections[0].Allowed != allowed {
			t.Errorf("with the floating address %s, the connections are %+v", from, flows.Connections)
		}
	}
}

// hostsThatRefused answer at one instant of the controllers' clock, so that a refusal's age gives its exact time.
type hostsThatRefused struct {
	hostsWithFlows
	now time.Time
}

func (h hostsThatRefused) Present() model.Present { return model.Present{Time: model.TimeOf(h.now)} }

func TestARefusalNamesTheQuarantineOfItsTime(t *testing.T) {
	c, tenant := probeCluster(t)
	acme := c.Operator.Tenant("acme")
	a, b := must(acme.VM(t.Context(), "a")), must(acme.VM(t.Context(), "b"))
	var times []time.Time
	var wanted []string
	// Each step has b refuse one more packet of a's, and then checks the reasons of all so far.
	refuse := func(want string) {
		t.Helper()
		const resolution = 2 * time.Millisecond // of the history's times
		time.Sleep(resolution)
		now := c.Time()
		time.Sleep(resolution)
		times, wanted = append(times, now), append(wanted, want)
		answer := &vm.Flows{Here: true}
		for i, at := range times {
			for _, reason := range []packet.Reason{packet.NoEgressRule, packet.Blocked} {
				key := flow.RefusalKey{Peer: policy.AddrFrom(netip.MustParseAddr(a.Address)), Proto: packet.TCP, Reason: reason, Inbound: true}
				answer.Refusals = append(answer.Refusals, flow.Refusal{RefusalKey: key, Caller: uint16(i), Age: now.Sub(at)})
			}
		}
		answers := map[client.HostID]*vm.Flows{a.Host: {}}
		answers[b.Host] = answer
		hosts := hostsThatRefused{hostsWithFlows{c.Backend, answers}, now}
		flows, _ := getFrom[client.Flows](t, hosts, api.Options{History: c.History}, tenant.Token.Secret, "/v1/tenants/acme/vms/b/flows")
		if len(flows.Refusals) != 2*len(times) || len(flows.Gaps) != 0 {
			t.Fatalf("got %+v", flows)
		}
		for _, r := range flows.Refusals {
			if got := r.Reason + ": " + r.Description; r.Reason != "blocked" && !strings.HasPrefix(got, wanted[r.SourcePort]) {
				t.Errorf("refusal %d is %q, want %q", r.SourcePort, got, wanted[r.SourcePort])
			}
		}
		if rest := slices.DeleteFunc(flows.Refusals, func(r client.RefusedPacket) bool { return r.Reason == "blocked" }); len(rest) != len(times) {
			t.Errorf("a block's refusal has another reason, among %+v", rest)
		}
	}
	refuse("no_egress_rule")
	for target, want := range map[client.QuarantineTarget]string{
		{VM: "a"}: "a was cut off by the tenant's quarantine", {VM: "b"}: "b was cut off by the tenant's quarantine",
		{WholeTenant: true}: "b was cut off by the tenant's quarantine of the whole tenant",
	} {
		must(tenant.Quarantine(t.Context(), client.AddQuarantine{QuarantineTarget: target}))
		refuse("quarantined: " + want)
		must(tenant.LiftQuarantine(t.Context(), client.LiftQuarantine{QuarantineTarget: target}))
		refuse("no_egress_rule")
	}
	must(acme.Suspend(t.Context(), client.SuspendTenant{}))
	times, wanted = append(times, c.Time()), append(wanted, "suspended")
	must(acme.Resume(t.Context()))
	refuse("no_egress_rule")
}

// hostsThatNote have the VM, with no flows, and pass on what they are asked.
type hostsThatNote struct {
	api.Backend
	asked chan *vm.FlowsQuery
}

func (h hostsThatNote) CallHost(_ context.Context, _ id.Host, call vm.Call) (vm.Answer, error) {
	h.asked <- call.Flows
	return vm.Answer{Flows: &vm.Flows{Here: true}}, nil
}

func TestAPeerIsAlsoFoundAtItsFloatingAddress(t *testing.T) {
	c, tenant := probeCluster(t)
	floating := policy.AddrFrom(netip.MustParseAddr(giveFloating(t, c.Operator, "b")))
	hosts := hostsThatNote{c.Backend, make(chan *vm.FlowsQuery, 2)}
	getFrom[client.Flows](t, hosts, api.Options{}, tenant.Token.Secret, "/v1/tenants/acme/vms/a/flows?peer=b")
	close(hosts.asked)
	if q := <-hosts.asked; q == nil || !q.Wants(floating) || q.Wants(floating+1) {
		t.Errorf("hosts are asked %+v", q)
	}
}

func TestAnAddressesHoldersDoNotPassOverWhatARestoreLost(t *testing.T) {
	c, _ := withVM(t)
	floating := giveFloating(t, c.Operator, "a")
	backup := model.BackupPoint{Taken: model.TimeOf(time.Now())}
	c.Peek(func(st *store.View) { backup.Version = st.Ledger().Version() })
	c.RestoreAt(backup)
	c.Resume()
	owners := must(c.Operator.PortOwners(t.Context(), floating, 0, client.PortQuery{Within: time.Hour}))
	if len(owners.Holders) == 0 || len(owners.Gaps) != 2 { // One is for the lost versions, and one for the hold.
		t.Errorf("got %+v", owners)
	}
}

func giveFloating(t *testing.T, operator *client.Client, to client.VMID) string {
	t.Helper()
	must(operator.AddPool(t.Context(), client.PoolSpec{CIDR: "203.0.113.7/32", Floating: true}))
	must(operator.Tenant("acme").Change(t.Context(), []client.Edit{{TakeAddress: &client.FloatingSpec{VM: to}}}))
	return "203.0.113.7"
}

// hostsWithWholeLogs have logged all the time, and found nobody.
type hostsWithWholeLogs struct{ api.Backend }

func (hostsWithWholeLogs) CallHost(_ context.Context, _ id.Host, call vm.Call) (vm.Answer, error) {
	return vm.Answer{Port: &vm.PortUsers{Covered: []vm.Period{call.Port.During}}}, nil
}

// Present leaves room for questions about what follows the test's changes.
func (hostsWithWholeLogs) Present() model.Present {
	return model.Present{Time: model.TimeOf(time.Now().Add(2 * time.Hour))}
}

func TestAHostsLogDoesNotSpeakForARemovedOneThatSharedItsAddress(t *testing.T) {
	c, _ := withVM(t)
	operator := must(c.Operator.CreateToken(t.Context(), client.TokenSpec{Name: "desk", Role: client.RoleOperator}))
	for i, name := range []string{"stays", "goes"} {
		c.AddHost(name)
		join := rollout.Join{Token: 1, Lease: time.Second, Tunnel: policy.Endpoint{Addr: 0xc6130001 + policy.Addr(i), Port: 4789}, NAT: 0xc0000201}
		c.Peek(func(st *store.View) {
			h, _ := st.HostNamed(name)
			join.Host, join.After = h.ID, st.Ledger().Host(h.ID).Latest
		})
		must(c.Submit(t.Context(), &apply.Command{Rollout: &rollout.Command{Join: &join}}))
	}
	expectGaps := func(at time.Time, want int) {
		t.Helper()
		owners, _ := getFrom[client.PortOwners](t, hostsWithWholeLogs{c.Backend}, api.Options{History: c.History}, operator.Secret, "/v1/addresses/192.0.2.1/ports/20000?at="+at.UTC().Format(time.RFC3339))
		if owners.Address == "" || len(owners.Gaps) != want {
			t.Errorf("got %+v, want %d gaps", owners, want)
		}
	}
	shared := time.Now()
	expectGaps(shared, 0)
	must(c.Operator.RevokeHost(t.Context(), "goes", client.NoWait()))
	c.Fence("goes")
	c.Fence("goes")
	must(0, c.Operator.RemoveHost(t.Context(), "goes"))
	expectGaps(shared, 1)
	expectGaps(shared.Add(time.Hour), 0)
}

// getFrom asks a server of its own, and asks again while the history catches up.
func getFrom[T any](t *testing.T, b api.Backend, opts api.Options, secret, path string) (out T, status int) {
	t.Helper()
	req, w := httptest.NewRequest(http.MethodGet, path, nil), httptest.NewRecorder()
	req.Header.Set("Authorization", "Bearer "+secret)
	api.New(b, opts).ServeHTTP(w, req)
	if w.Code == http.StatusServiceUnavailable {
		return getFrom[T](t, b, opts, secret, path)
	}
	must(0, json.Unmarshal(w.Body.Bytes(), &out))
	return out, w.Code
}

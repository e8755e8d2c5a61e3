package api_test

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// scriptedHosts gives set answers to a probe and to its trace. With no trace, that host cannot be reached.
type scriptedHosts struct {
	api.Backend
	probe vm.Answer
	trace *vm.Answer
}

func (h scriptedHosts) CallHost(_ context.Context, _ id.Host, call vm.Call) (vm.Answer, error) {
	switch {
	case call.Probe != nil:
		return h.probe, nil
	case h.trace != nil:
		return *h.trace, nil
	}
	return vm.Answer{}, errors.New("cut off")
}

func probeCluster(t *testing.T) (*apitest.Cluster, *apitest.Tenant) {
	c := apitest.Start(t)
	tenant := c.NewTenant("acme")
	must(tenant.Change(t.Context(), []client.Edit{{CreateGroup: new(group("db", "ingress tcp/5432 from default"))}}))
	must(tenant.CreateVM(t.Context(), client.VMSpec{Name: "a"}))
	must(tenant.CreateVM(t.Context(), client.VMSpec{Name: "b", Groups: []client.GroupID{"db"}}))
	return c, tenant
}

func TestAProbeSaysWhatBecameOfItsPackets(t *testing.T) {
	c, tenant := probeCluster(t)
	to := "b"
	probe := func(token, traffic string, hosts scriptedHosts) (out client.Probe) {
		hosts.Backend = c.Backend
		req := httptest.NewRequest(http.MethodPost, "/v1/tenants/acme/probe", strings.NewReader(`{"from":"a","to":"`+to+`","traffic":"`+traffic+`"}`))
		req.Header.Set("Authorization", "Bearer "+token)
		w := httptest.NewRecorder()
		api.New(hosts, api.Options{}).ServeHTTP(w, req)
		if err := json.Unmarshal(w.Body.Bytes(), &out); err != nil || w.Code != http.StatusOK {
			t.Fatalf("got %d %s", w.Code, w.Body)
		}
		return out
	}
	one := vm.Answer{Sent: 1}
	droppedFar := scriptedHosts{probe: one, trace: &vm.Answer{Drops: []vm.Drop{{Reason: "no lease", Count: 1}}}}
	for want, hosts := range map[string]scriptedHosts{
		"delivered and answered (round trip 1.5 ms)":                  {probe: vm.Answer{Sent: 1, Answered: 1, RoundTrip: 1500 * time.Microsecond}},
		"dropped at a's host: no rule":                                {probe: vm.Answer{Sent: 1, Drops: []vm.Drop{{Reason: "no rule", Count: 1}}}},
		"dropped at b's host: no lease":                               droppedFar,
		"delivered, but no answer came back":                          {probe: one, trace: &vm.Answer{Received: 1}},
		"not answered, though the rules allow it":                     {probe: one, trace: &vm.Answer{}},
		"not answered, and b's host could not be asked why":           {probe: one},
		"delivered, but the answer was dropped at b's host: no lease": {probe: one, trace: &vm.Answer{Received: 1, Drops: []vm.Drop{{Reply: true, Reason: "no lease", Count: 1}}}},
		"7 of 10 delivered and answered (round trip 0.0 ms); 2 of 10 dropped at a's host: no rule; 1 of 10 dropped at b's host: no lease": {
			probe: vm.Answer{Sent: 10, Answered: 7, Drops: []vm.Drop{{Reason: "no rule", Count: 2}}}, trace: droppedFar.trace,
		},
	} {
		if got := probe(tenant.Token.Secret, "tcp/5432", hosts); got.Summary != want {
			t.Errorf("got %q, want %q", got.Summary, want)
		}
	}
	// The kernel filter reports no drops, so the rules have to explain.
	if got := probe(tenant.Token.Secret, "TCP/22", scriptedHosts{probe: one, trace: &vm.Answer{}}); !strings.Contains(got.Summary, "no rule of b's groups (db)") {
		t.Errorf("got %q", got.Summary)
	}
	if forTenant, forOperator := probe(tenant.Token.Secret, "icmp", droppedFar), probe(c.Access.Token, "icmp", droppedFar); forTenant.Drops[0].HostName != "" ||
		!strings.Contains(forOperator.Summary, "b's host (host-") {
		t.Errorf("a tenant sees %+v, and an operator %+v", forTenant, forOperator)
	}
	// Silence from outside says nothing about TCP or UDP.
	to = "203.0.113.9"
	for traffic, want := range map[string]string{"tcp/443": "arrived is unknown", "udp/53": "arrived is unknown", "icmp": "not answered"} {
		if got := probe(tenant.Token.Secret, traffic, scriptedHosts{probe: one}); !strings.Contains(got.Summary, want) {
			t.Errorf("%s to the outside: got %q, want %q", traffic, got.Summary, want)
		}
	}
}

func TestBadProbesAreRefused(t *testing.T) {
	c, tenant := probeCluster(t)
	stranger := must(c.NewTenant("other").CreateVM(t.Context(), client.VMSpec{Name: "theirs"})).Results[0]
	for _, bad := range []struct {
		client.ProbeRequest
		code  client.Code
		field string
	}{
		{client.ProbeRequest{From: "a", To: "b", Traffic: "tcp"}, client.CodeInvalid, "traffic"},
		{client.ProbeRequest{From: "a", To: "b", Traffic: "icmp/3"}, client.CodeInvalid, "traffic"},
		{client.ProbeRequest{From: "a", To: "b", Traffic: "icmp", Count: 502}, client.CodeInvalid, "count"},
		{client.ProbeRequest{From: "a", To: "b", Traffic: "icmp", IntervalMS: -1}, client.CodeInvalid, "interval_ms"},
		{client.ProbeRequest{From: "a", To: "a", Traffic: "icmp"}, client.CodeInvalid, "to"},
		{client.ProbeRequest{From: "a", To: "theirs", Traffic: "icmp"}, client.CodeNotFound, "to"},
		{client.ProbeRequest{From: client.VMID(stranger.Address), To: "a", Traffic: "icmp"}, client.CodeNotFound, "from"},
	} {
		if e := refusal(t, errOf(tenant.Probe(t.Context(), bad.ProbeRequest)), bad.code); e.Field != bad.field {
			t.Errorf("%+v: the field is %q", bad.ProbeRequest, e.Field)
		}
	}
}

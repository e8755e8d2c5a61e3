package api_test

import (
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/controller/state/store"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestAFlowIsNotInForceOnAHostThatHasShedItsTenant(t *testing.T) {
	c := apitest.Start(t)
	ctx, acme := t.Context(), c.NewTenant("acme")
	must(acme.Apply(ctx, "groups:\n  default: {rules: [egress any to 0.0.0.0/0, ingress any from 0.0.0.0/0]}\n"))
	for _, name := range []string{"a", "b"} {
		must(acme.CreateVM(ctx, client.VMSpec{Name: name}))
	}
	own, _ := id.ParseTenant(string(acme.ID))
	var hosts []id.Host
	c.Peek(func(st *store.View) {
		for h := range st.Ledger().Hosts() {
			hosts = append(hosts, h.ID)
		}
	})
	for name, try := range map[string]struct {
		shed    []id.Tenant
		inForce bool
	}{
		"another":          {[]id.Tenant{own + 1}, true},
		"another, and it":  {[]id.Tenant{own + 1, own}, false},
		"too many to name": {[]id.Tenant{own + 1, own + 2, own + 3, own + 4, own}, false},
	} {
		for _, host := range hosts {
			must(c.Submit(ctx, &apply.Command{Note: &model.HostNote{Host: host, Faults: []string{wire.ShedFault(try.shed)}}}))
		}
		if got := must(acme.Explain(ctx, "a", "b", "tcp/80")); !got.Allowed || got.InForce != try.inForce {
			t.Errorf("%s: got %+v", name, got)
		}
	}
}

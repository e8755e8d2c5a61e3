package api_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/controller/state"
)

// The played cluster answers reads without its log.
func TestAClusterThatCommitsNothingIsNeitherReadyNorHealthy(t *testing.T) {
	c := apitest.Start(t)
	must(0, c.Operator.Ready(t.Context()))
	must(0, c.Consensus().Close())
	if answer := send(t, c, "", "GET /readyz", ""); answer.err.Status != http.StatusServiceUnavailable {
		t.Errorf("/readyz says %s", answer.body)
	}
	if problems := must(c.Operator.Status(t.Context())).Problems; !strings.Contains(strings.Join(problems, "\n"), "no write has committed") {
		t.Errorf("the problems are %q", problems)
	}
}

func TestStatusNamesAHostThatCannotPull(t *testing.T) {
	c := apitest.Start(t)
	var h state.Host
	c.Peek(func(st *state.State) { h, _ = st.HostNamed("host-2") })
	must(c.Submit(t.Context(), &state.Command{Note: &state.HostNote{Host: h.ID, CutOff: true}}))
	if p := must(c.Operator.Status(t.Context())).Problems; len(p) != 1 || !strings.Contains(p[0], "cannot pull") || !strings.HasSuffix(p[0], ": host-2") {
		t.Errorf("the problems are %q", p)
	}
}

func TestStatusNamesADeletedTenantByItsID(t *testing.T) {
	c, ctx := startCluster(t, 3), t.Context()
	must(c.Client.CreateTenant(ctx, client.TenantSpec{Name: "gone"}))
	gone := c.Client.Tenant("gone")
	must(gone.Change(ctx, []client.Edit{{CreateVM: &client.VMSpec{Name: "a"}}}))
	tenant := must(gone.Get(ctx)).ID
	for _, h := range c.Hosts {
		must(0, h.Stop())
	}
	must(gone.Delete(ctx, client.NoWait()))
	rollouts := must(c.Client.Status(ctx)).Rollouts
	if !slices.ContainsFunc(rollouts, func(r client.Rollout) bool { return r.Name == string(tenant) }) {
		t.Errorf("the rollouts are %+v", rollouts)
	}
}

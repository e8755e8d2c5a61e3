package api_test

import (
	"fmt"
	"net/http"
	"regexp"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
)

func TestStatusFailsForOneOfThreeZonesThatHoldsMostVoters(t *testing.T) {
	operator, ctx := must(apitest.Start(t).Access.Client()), t.Context()
	says := func(problem string) {
		t.Helper()
		status := must(operator.Status(ctx))
		if status.Healthy != (problem == "") || !strings.Contains(strings.Join(status.Problems, "\n"), problem) || len(status.Zones) < 3 {
			t.Fatalf("want the problem %q, and the status is %+v", problem, status)
		}
	}
	must(operator.UpdateHost(ctx, "host-1", client.HostPatch{Zone: "a"}))
	must(operator.UpdateHost(ctx, "host-2", client.HostPatch{Zone: "b"}))
	says("")
	must(operator.UpdateHost(ctx, "host-3", client.HostPatch{Zone: "c"}))
	says("1 of the 1 voters have no zone")
	must(operator.UpdateController(ctx, "controller", client.ControllerPatch{Zone: "B"}))
	says("zone b holds 1 of the 1 voters")
}

// seated gives every host a seat as a witness.
type seated struct{ api.Backend }

func (b seated) Fleet() rollout.Overview {
	fleet := b.Backend.Fleet()
	for i := range fleet.Hosts {
		fleet.Hosts[i].Witness = true
	}
	return fleet
}

func TestStatusFailsForOneOfThreeZonesThatHoldsMostWitnesses(t *testing.T) {
	c := apitest.Start(t)
	server := api.New(seated{c.Backend}, api.Options{History: c.History})
	for i, zone := range "abcaa" {
		name := fmt.Sprint("host-", i+1)
		if i >= 3 {
			c.AddHost(name)
		}
		must(c.Operator.UpdateHost(t.Context(), client.HostID(name), client.HostPatch{Zone: string(zone)}))
		status := serveAsOperator(t, c, server, http.MethodGet, "/v1/status").Body.String()
		if fails := regexp.MustCompile(`zone a holds \d of the \d witnesses`).MatchString(status); fails != (i == 4) {
			t.Errorf("with %s in zone %c, the status is %s", name, zone, status)
		}
	}
}

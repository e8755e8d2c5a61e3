package api_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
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

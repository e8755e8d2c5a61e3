package api_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestAPlanIsInProportionToItsRules(t *testing.T) {
	_, acme := withVM(t)
	const rules = 200
	file := func(format string, step int) string {
		var lines strings.Builder
		for i := range rules {
			fmt.Fprintf(&lines, "    - ingress "+format+"\n", step*(i+1))
		}
		return "groups:\n  web:\n    rules:\n" + lines.String()
	}
	must(acme.Apply(t.Context(), file("tcp/%d from 0.0.0.0/0", 2)))
	opens := must(acme.Plan(t.Context(), file("tcp from 192.0.2.%d", 1))).Opens
	if last := opens[len(opens)-1].Rule; len(opens) > rules+10_000 || !strings.HasPrefix(last, "ingress tcp from") {
		t.Errorf("%d lines, ending with %q", len(opens), last)
	}
}

func TestAnUnchangedPolicyIsAppliedThoughAVMHasFailed(t *testing.T) {
	c, acme := withVM(t)
	ctx := t.Context()
	c.Set(apitest.Faults{VMFailure: "no memory"})
	refusal(t, errOf(acme.CreateVM(ctx, client.VMSpec{Name: "db"})), client.CodeVMFailed)
	must(acme.Apply(ctx, must(acme.Export(ctx)).File))
}

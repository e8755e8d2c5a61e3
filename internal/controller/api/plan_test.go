package api_test

import (
	"fmt"
	"strings"
	"testing"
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

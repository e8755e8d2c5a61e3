package api_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
)

func TestLabelsAreCountedHoweverTheyAreSpelled(t *testing.T) {
	acme := apitest.Start(t).NewTenant("acme")
	commas := strings.Repeat("x,", 100)
	must(acme.CreateVM(t.Context(), client.VMSpec{Labels: map[string]string{"a": "", "list": commas}}))
	times := func(n int) string { return strings.Repeat("a,", n-1) + "a" }
	for _, labels := range [][]string{{times(32)}, {times(16), times(16)}, {"list=" + commas, "A"}} {
		if vms := must(client.All(acme.VMs(t.Context(), client.VMFilter{Labels: labels}))); len(vms) != 1 {
			t.Errorf("%q found %d VMs, want 1", labels, len(vms))
		}
	}
	for _, labels := range [][]string{{times(33)}, {times(16), times(17)}, strings.Split(times(33), ","), {"a=," + times(10_000)}} {
		refusal(t, errOf(client.All(acme.VMs(t.Context(), client.VMFilter{Labels: labels}))), client.CodeInvalid, "at most 32 labels")
	}
}

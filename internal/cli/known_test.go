package cli_test

import (
	"strings"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/api/apitest"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

// says runs a command that may fail, and returns all that it printed.
func (u user) says(command string) string {
	out, notes, _ := u.run("", strings.Fields(command)...)
	u.t.Logf("%s:\n%s%s", command, out, notes)
	return out + notes
}

func TestKnownTheFleetsHistoryLacksAnAddressInARange(t *testing.T) {
	_, operator, acme := setUp(t)
	acme.sees("range add 10.9.0.0/24", "enforced")
	acme.sees("vm create db --address 10.9.0.8", "enforced")
	acme.sees("audit --address 10.9.0.8", "create VM db")
	known.Issue(t, !strings.Contains(operator.says("audit --address 10.9.0.8"), "create VM db"))
}

func TestKnownExplainTakesAFloatingAddressForItsTwinInARange(t *testing.T) {
	_, operator, acme := setUp(t)
	operator.sees("pool add 10.9.0.8/31 --floating", "enforced")
	acme.sees("range add 10.9.0.0/24", "enforced")
	acme.sees("vm create db --address 10.9.0.8", "enforced")
	acme.sees("vm create web", "enforced")
	acme.sees("floating take web", `^10.9.0.8\n`)
	known.Issue(t, !strings.Contains(acme.says("explain 198.51.100.9 10.9.0.8 tcp/80"), "web"))
}

// A wildcard opens no private address, and the exact name does.
func TestKnownAPreviewTakesAWildcardToCoverAPrivateName(t *testing.T) {
	_, _, acme := setUp(t)
	policy := func(more string) string {
		return savedAs(t, "policy.json", `{"groups": {"web": {"rules": ["egress tcp/443 to dns:*.corp.example"`+more+`]}}}`)
	}
	acme.sees("apply -f "+policy(""), "enforced")
	acme.sees("vm create a --group web", "enforced")
	known.Issue(t, strings.Contains(acme.says("apply --dry-run -f "+policy(`, "egress tcp/443 to dns:mirror.corp.example"`)), "no access would open"))
}

func TestKnownTheRetryOfADrainGetsAnotherAnswerOnceATenantIsDeleted(t *testing.T) {
	c, operator, acme := setUp(t)
	operator.sees("vm create a --host host-1 -t acme", "enforced")
	const drain = "host drain host-1 --no-wait --idempotency-key first"
	operator.sees(drain, "version")
	c.Set(apitest.Faults{VMFailure: "it has no room"})
	acme.fails("vm create b", "vm_failed")
	c.Set(apitest.Faults{})
	operator.sees("tenant delete acme --with-vms", "enforced")
	known.Issue(t, strings.Contains(operator.says(drain), "no longer kept"))
}

func TestKnownTheTenantGuidesFirstVMNeedsAnImageOnRealHosts(t *testing.T) {
	c, _, acme := setUp(t)
	c.RunGuests("host-1", "host-2", "host-3")
	shown, _ := examplesOf(t, "docs/start/tenant-guide.md")
	for _, e := range shown {
		if command := strings.Join(e.args, " "); strings.HasPrefix(command, "vm create") {
			known.Issue(t, !strings.Contains(command, "--image") && strings.Contains(acme.says("vm create web"), "needs an image"))
		}
	}
	t.Fatal("the guide makes no VM")
}

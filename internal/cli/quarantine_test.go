package cli_test

import (
	"strings"
	"testing"
)

func TestQuarantineByAFloatingAddress(t *testing.T) {
	_, operator, tenant := setUp(t)
	operator.sees("pool add 203.0.113.8/31 --floating", "enforced")
	tenant.sees("vm create web db", "enforced")
	tenant.sees("pool list", `READY.*\n203.0.113.8/31`)
	tenant.sees("floating take db", `^203.0.113.8\n`)
	tenant.sees("floating attach 203.0.113.8 web", "enforced")
	tenant.sees("floating list", `203.0.113.8 +web`)
	tenant.fails("floating attach web 203.0.113.8", "not an IPv4 address")

	operator.fails("vm quarantine 203.0.113.9", "no VM or tenant has the address")
	operator.sees("vm quarantine 203.0.113.8 --reason spam", "enforced")
	tenant.sees("vm list", `db +\S+ +running +.*web +\S+ +running,quarantined`)
	tenant.sees("vm show web", `the operator's quarantine \(spam\).*floating +203.0.113.8`)
	tenant.fails("vm unquarantine 203.0.113.8", "only the operator")
	tenant.sees("tenant quarantine acme", "enforced")
	if _, notes, ok := operator.run("", "vm", "unquarantine", "203.0.113.8"); !ok || !strings.Contains(notes, "web is still cut off by the tenant's quarantine of the whole tenant") {
		t.Errorf("the lift said %q", notes)
	}
	operator.sees("tenant unquarantine acme --all", "enforced")
	tenant.sees("explain web 198.51.100.9 tcp/443", "allowed")

	tenant.sees("floating detach 203.0.113.8", "enforced")
	tenant.sees("floating release 203.0.113.8", "enforced")
	operator.sees("pool list", `203.0.113.8/31 +2 +true +true +2`)
}

package cli_test

import (
	"strings"
	"testing"
)

func TestARuleForADNSNameFromItsAdditionToItsRemoval(t *testing.T) {
	_, operator, acme := setUp(t)
	acme.sees("group create build egress tcp/443 to dns:API.GitHub.com.", "enforced")
	acme.sees("vm create ci -g build", "enforced")
	if _, errs, _ := acme.run("", "rule", "add", "build", "egress tcp/443 to dns:*.pypi.org"); !strings.Contains(errs, "group default allows egress any to 0.0.0.0/0") {
		t.Errorf("beside an open default group it says %q", errs)
	}
	if _, errs, _ := acme.run("", "rule", "replace", "default", "egress any to 0.0.0.0/0", "egress tcp/443 to dns:*.pypi.org"); errs != "" {
		t.Errorf("as the default group is closed it says %q", errs)
	}
	acme.sees("rule list build", `egress tcp/443 to dns:api.github.com`)
	acme.sees("explain ci dns:files.pypi.org tcp/443", `^allowed.*dns:\*.pypi.org`)
	acme.sees("explain ci dns:pypi.org tcp/443", `^denied`)
	acme.sees("export", `- egress tcp/443 to dns:\*.pypi.org\n`)
	acme.fails("rule add build egress tcp/443 to https://pypi.org/simple/", "write dns:pypi.org")
	acme.fails("rule add build egress tcp/443 to pypi.org", "dns:pypi.org")
	operator.sees("tenant quota acme --dns-names 2", `dns.names +2 +2`)
	acme.fails("rule add build egress tcp/22 to dns:github.com", "quota is 2")
	acme.sees("rule remove build egress tcp/443 to dns:api.github.com", "enforced")
	acme.sees("audit", `egress tcp/443 to dns:api.github.com`)
}

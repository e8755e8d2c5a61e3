package cli_test

import (
	"net/http"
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
	tenant.sees("vm list", `db +\S+ +running +.*web +\S+ +running,quarantined .* 203.0.113.8 `)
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

func TestQuarantineOfATenantByAnAddress(t *testing.T) {
	_, operator, acme := setUp(t)
	operator.sees("tenant create rival", "rival")
	web, spy := strings.Fields(acme.sees("vm create web", "enforced"))[1], strings.Fields(operator.sees("vm create spy -t rival", "enforced"))[1]
	operator.fails("vm quarantine "+web+" "+spy, "give each its own command")
	operator.fails("tenant quarantine 192.0.2.1", "no VM or tenant has the address")
	operator.fails("tenant quarantine nobody", "there is no tenant")
	acme.fails("tenant quarantine "+spy, "there is no tenant")
	operator.sees("vm list -t acme", " running ")

	if _, notes, ok := operator.run("", "tenant", "quarantine", spy); !ok || notes != spy+" is tenant rival's, on spy\n" {
		t.Errorf("the quarantine said %q", notes)
	}
	operator.sees("tenant list", `\nacme [^\n]* -\nrival [^\n]* quarantined\n`)
	operator.sees("tenant unquarantine "+spy, "enforced")

	operator.sees("tenant create "+web, web)
	operator.fails("tenant quarantine "+web, "and an address of tenant acme")
	operator.fails("tenant suspend "+web, "and an address of tenant acme")
	operator.sees("tenant create 192.0.2.1", "192.0.2.1")
	operator.sees("tenant quarantine 192.0.2.1", "enforced")
	operator.sees("tenant list", `\n`+web+` [^\n]* -\n192.0.2.1 [^\n]* quarantined\nacme [^\n]* -\nrival [^\n]* -\n`)
}

func TestANameThatMayBeAnothersAddressIsNotQuarantined(t *testing.T) {
	c, operator, _ := setUp(t)
	operator.sees("tenant create 192.0.2.1", "192.0.2.1")
	refuse(t, c.HTTP, "/addresses/", http.StatusGone, "no_history")
	operator.fails("tenant quarantine 192.0.2.1", "may be another's address")
	operator.sees("tenant list", `\n192.0.2.1 [^\n]* -\n`)
	refuse(t, c.HTTP, "/addresses/", http.StatusForbidden, "forbidden") // as for a tenant's own token
	operator.sees("tenant quarantine 192.0.2.1", "enforced")
}

func TestASuspendedTenantReadsButDoesNotWrite(t *testing.T) {
	_, operator, tenant := setUp(t)
	web := strings.Fields(tenant.sees("vm create web spare", "enforced"))[1]
	tenant.sees("vm stop spare", "enforced")
	tenant.fails("tenant suspend acme", "only an operator")

	operator.sees("tenant suspend "+web+" --reason unpaid", "enforced")
	operator.sees("tenant list", `acme .* suspended\n`)
	tenant.sees("vm list", `web +\S+ +stopped,suspended `)
	tenant.sees("tenant show", `suspension of the tenant \(unpaid\)`)
	tenant.sees("explain web 198.51.100.9 tcp/443", `denied.*suspension of the tenant \(unpaid\)`)
	for _, write := range []string{"vm start web", "vm delete web", "group create g", "tenant unquarantine acme", "tenant resume acme", "token create more"} {
		tenant.fails(write, "suspended tenant acme since")
	}
	operator.fails("vm start web -t acme", "tenant resume")
	operator.fails("tenant unquarantine acme --all", "tenant resume")

	operator.sees("tenant resume acme", "enforced")
	operator.sees("tenant resume acme", "enforced")
	tenant.sees("vm list", `spare +\S+ +stopped .*web +\S+ +running `)
	tenant.sees("explain web 198.51.100.9 tcp/443", "allowed")
	tenant.sees("audit", "suspend the tenant: unpaid")
	tenant.sees("audit", "resume the tenant")
	tenant.sees("tenant quarantine acme", "enforced")
	operator.fails("tenant resume acme", "not suspended, but in quarantine")
}

func TestAnAddressThatTwoVMsHaveNeverCutsOffTheWrongOne(t *testing.T) {
	_, operator, acme := setUp(t)
	operator.sees("pool add 10.9.0.8/31 --floating", "enforced")
	operator.sees("tenant create rival", "rival")
	for _, tenant := range []string{"acme", "rival"} {
		operator.sees("range add 10.9.0.0/24 -t "+tenant, "enforced")
		operator.sees("vm create db --address 10.9.0.8 -t "+tenant, "enforced")
	}
	acme.sees("vm create web", "enforced")
	acme.sees("floating take web", `^10.9.0.8\n`)
	operator.sees("search 10.9.0.8", `(?s)db.*acme.*web.*acme.*db.*rival`)

	acme.fails("vm quarantine 10.9.0.8", "can mean VM db, .* or VM web")
	operator.sees("vm quarantine 10.9.0.8", "enforced")
	acme.sees("vm list", `db +\S+ +running +.*web +\S+ +running,quarantined`)
	operator.sees("vm unquarantine 10.9.0.8", "enforced")

	acme.sees("floating detach 10.9.0.8", "enforced")
	operator.fails("vm quarantine 10.9.0.8", "attached to no VM")
	acme.sees("search 10.9.0.8", `(?s)db.*floating`)
}

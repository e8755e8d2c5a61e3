package cli_test

import (
	"strings"
	"testing"
)

func TestAnAddressListFromItsFileToItsDeletion(t *testing.T) {
	_, operator, acme := setUp(t)
	ranges := saved(t, `{"prefixes": [{"ip_prefix": "192.0.2.0/24", "service": "CDN"}, {"ip_prefix": "198.51.100.0/24", "service": "VMS"}],
		"ipv6_prefixes": [{"ipv6_prefix": "2001:db8::/32", "service": "CDN"}]}`)
	if out, errs, _ := acme.run("", "address-list", "put", "edge", "-f", ranges, "--select", "service=cdn"); !strings.Contains(out, "enforced") || !strings.Contains(errs, "IPv6 entries (1)") {
		t.Fatal(out, errs)
	}
	acme.sees("group create web ingress tcp/443 from @edge", "enforced")
	acme.sees("vm create web -g web", "enforced")
	acme.sees("explain 192.0.2.9 web tcp/443", `^allowed.*@edge`)
	acme.sees("explain 198.51.100.9 web tcp/443", `^denied`)

	acme.sees("address-list put edge 192.0.2.0/25 203.0.113.4-203.0.113.7 --dry-run", `close[^\n]*192.0.2.128/25.*open[^\n]*203.0.113.4/30.*nothing was changed`)
	acme.sees("address-list list 192.0.2.200", `edge +1 +enforced +web`)
	acme.sees("address-list put edge 192.0.2.0/25 203.0.113.4-203.0.113.7 --description front", "enforced")
	shown := acme.sees("address-list show edge", `front.*\n192.0.2.0/25\n203.0.113.4/30\n$`)
	acme.sees("address-list put copy -f "+saved(t, shown), "enforced")
	acme.sees("export", `copy:\n +entries:\n +- 192.0.2.0/25\n +- 203.0.113.4/30\n`)
	acme.sees("audit", `update address list edge: remove 192.0.2.0/24, and add`)
	acme.sees("tenant show", `address.lists +2 +100`)

	// A download that failed, or that has nothing to take, must not empty the list.
	acme.fails("address-list put edge -f "+saved(t, ""), "--empty|no entr|empty")
	acme.fails("address-list put edge -f "+saved(t, "2001:db8::/32\n"), "IPv4")
	acme.fails("address-list put edge 192.0.2.1 -f "+saved(t, ""), "no IPv4 entry")
	acme.fails("address-list put edge 192.0.2.1 -f "+saved(t, "# nothing\n2001:db8::/32\n"), "no IPv4 entry")
	acme.sees("address-list put edge 192.0.2.1 --dry-run -f "+saved(t, "192.0.2.1\n"), "entries added: 1")
	acme.fails("address-list put 192.0.2.1 192.0.2.2", "name the list first")
	acme.fails("address-list put edge -f "+ranges+" --select service=mail", `only "cdn", "vms"`)
	acme.fails("address-list put edge 192.0.2.1 --if-match 1", "changed|version")
	acme.fails("address-list delete edge", "web")
	acme.sees("address-list put edge --empty", "enforced")
	acme.sees("explain 192.0.2.9 web tcp/443", `^denied`)
	operator.sees("tenant quota acme --list-entries 2", `entries +2 +2`)
	acme.fails("address-list put edge 192.0.2.1", "quota is 2")
	acme.sees("rule remove web ingress tcp/443 from @edge", "enforced")
	acme.sees("address-list delete edge copy", "enforced")
}

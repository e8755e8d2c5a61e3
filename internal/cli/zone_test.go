package cli_test

import "testing"

func TestVMsAskForZonesAndSpreadGroups(t *testing.T) {
	_, operator, acme := setUp(t)
	acme.fails("vm create x --zone a", "given no host a zone")
	operator.sees("host update host-1 --zone A", " a\n")
	operator.sees("host update host-2 --zone a", " a\n")
	operator.sees("host update host-3 --zone b", " b\n")
	acme.sees("zone list", "a +true\nb +true")
	acme.sees("vm create db --count 2 --spread-group db --spread-over Zones", "enforced")
	acme.fails("vm create db-3 --spread-group db --spread-over zones", "needs a zone with no other VM")
	acme.fails("vm create db-3 --spread-over zones", "name their spread group")
	acme.sees("vm spread-groups", "db +zones +2")
	acme.sees("vm list --zone B", `ZONE\ndb-[^\n]* b\n$`)
	acme.sees("vm create near --zone b", "enforced")
	acme.sees("vm show near", "zone +b, as asked")
	acme.fails("vm update near --zone a", "must be in zone a")
	operator.fails("host drain host-3", "acme/")
	acme.sees("vm update near --zone= --spread-group web", "enforced")
	acme.sees("vm list --spread-group Web", `ZONE\nnear [^\n]*\n$`)
	acme.sees("audit", "spread_group db, spread_over zones.*spread_group web, spread_over hosts, zone from b to none")
}

package cli_test

import (
	"strings"
	"testing"
)

func TestARangeFromItsTenantsCreationToItsRemoval(t *testing.T) {
	_, operator, acme := setUp(t)
	operator.sees("tenant create beta --range 172.20.0.0/24", `(?s)addresses from 172.20.0.0/24.*ranges +1 +8`)
	acme.fails("vm create db --address 172.20.0.5", "palisade range add")
	acme.sees("range add 172.20.0.0/24", "enforced")
	acme.sees("vm create db --address 172.20.0.5", "172.20.0.5")
	operator.sees("-t beta vm create db --address 172.20.0.5", "172.20.0.5")
	operator.fails("owner 172.20.0.5", "does not look in tenants' own ranges.*-t TENANT search 172.20.0.5")
	operator.sees("-t beta search 172.20.0.5", "db")
	acme.fails("range add 172.20.0.0/16", "overlap")
	acme.sees("range add 172.20.0.0/16 --replace 172.20.0.0/24", "enforced")
	acme.sees("range list", `^CIDR\n172.20.0.0/16\n$`)
	acme.sees("export", `ranges:\n  - 172.20.0.0/16\n`)
	acme.fails("range remove 172.20.0.0/16", "VM db has the address")
	acme.sees("vm delete db", "enforced")
	acme.sees("range remove 172.20.0.0/16", "enforced")
	acme.sees("audit", "remove range 172.20.0.0/16")
}

func TestAnAddressMeansAVMInARangeOnlyWithItsTenant(t *testing.T) {
	_, operator, acme := setUp(t)
	address := strings.Fields(acme.sees("vm create pooled", "enforced"))[1]
	operator.sees("tenant create beta --range 10.0.0.0/8", "beta")
	operator.sees("-t beta vm create twin --address "+address, "enforced")
	operator.sees("-t beta vm quarantine "+address, "enforced")
	operator.sees("-t beta vm list", "quarantined")
	acme.sees("vm list", " running ")
	operator.sees("vm quarantine "+address, "enforced")
	operator.sees("-t beta vm unquarantine "+address, "enforced")
	operator.sees("-t beta vm list", " running ")
	acme.sees("vm list", "quarantined")
}

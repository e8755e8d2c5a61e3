package main

import (
	"strings"
	"testing"
)

func TestLabelsAndTheDefaultQuotaOutlastARestoreAndUsageHasADeletedTenants(t *testing.T) {
	r := newRig(t, 1, 2)
	r.run("default-quota", "set", "--vms", "7")
	r.run("tenant", "create", "gone", "--label", "customer=4711")
	r.run("-t", "gone", "vm", "create", "job")
	bills := func(label string) bool { return strings.Contains(r.run("usage", "--all", "-o", "csv"), label) }
	r.eventually("usage has the tenant", func() bool { return bills(`"{""customer"":""4711""}"`) })
	r.run("tenant", "delete", "gone", "--with-vms")
	r.run("tenant", "update", "acme", "--label", "customer=42")
	if !bills("4711") || !bills(`""42""`) {
		t.Errorf("the bills are:\n%s", r.run("usage", "--all", "-o", "csv"))
	}

	r.run("backup", r.path("backup"))
	r.killAndRestore(r.path("backup"))
	if made := r.run("tenant", "create", "late", "-o", "json"); !strings.Contains(made, `"vms": 7`) || !strings.Contains(r.run("tenant", "show", "acme"), "customer=42") {
		t.Errorf("after a restore, a new tenant is %s, and acme:\n%s", made, r.run("tenant", "show", "acme"))
	}
}

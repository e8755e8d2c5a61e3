package main

import (
	"fmt"
	"slices"
	"testing"
)

func TestVMsGetTheirAddressesFromARange(t *testing.T) {
	w := newWorkspace(t)
	config := func(cidr string, host int) string {
		return fmt.Sprintf("resource \"palisade_range\" \"r\" { cidr = %q }\n", cidr) + vmWith("any", "depends_on = [palisade_range.r]") +
			vmWith("db", fmt.Sprintf("fixed_address = cidrhost(palisade_range.r.cidr, %d)", host))
	}
	has := func(cidr, address string) string {
		t.Helper()
		db := must(w.VM(t.Context(), "db"))
		if ranges := must(w.Get(t.Context())).Ranges; !slices.Equal(ranges, []string{cidr}) || db.Address != address {
			t.Errorf("the ranges are %v, and db has %s", ranges, db.Address)
		}
		return string(db.ID)
	}
	w.fails("plan", config("198.51.100.0/24", 50), "is not private")
	w.apply(config("172.20.0.0/24", 50))
	first := has("172.20.0.0/24", "172.20.0.50")
	w.apply(config("172.20.0.0/16", 50))
	if has("172.20.0.0/16", "172.20.0.50") != first {
		t.Error("a wider range has replaced a VM")
	}
	w.apply(config("172.20.0.0/16", 60))
	if has("172.20.0.0/16", "172.20.0.60") == first {
		t.Error("a VM has changed its address")
	}
	w.apply("")
	if ranges := must(w.Get(t.Context())).Ranges; ranges != nil {
		t.Errorf("%v are left", ranges)
	}
}

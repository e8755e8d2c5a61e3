package main

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/palisade-cloud/palisade/client"
)

func TestAnOperatorLimitsAVM(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "db"}))
	defaults := w.vm("db").Limits
	provider := fmt.Sprintf("provider \"palisade\" {\n tenant = %q\n}\n", w.vm("db").Tenant)
	config := func(limits string) string {
		return provider + "resource \"palisade_vm_limits\" \"l\" {\n vm = \"db\"\n" + limits + "\n}"
	}
	has := func(bandwidth, iops int) {
		t.Helper()
		if got := w.vm("db").Limits; got.BandwidthMbit != bandwidth || got.DiskIOPS != iops {
			t.Errorf("the limits are %+v, want %d Mbit/s and %d operations", got, bandwidth, iops)
		}
	}
	w.fails("plan", config("bandwidth_mbit = 2000"), "only an operator")
	check(cluster.Save(filepath.Join(w.dir, "config.json")))
	w.apply(config("bandwidth_mbit = 2000\n disk_iops = 70"))
	has(2000, 70)
	must(w.LimitVM(t.Context(), "db", client.LimitsPatch{BandwidthMbit: new(9)}))
	w.apply(config("bandwidth_mbit = 2000"), "1 changed")
	has(2000, defaults.DiskIOPS)
	w.tofu("destroy")
	has(defaults.BandwidthMbit, defaults.DiskIOPS)
}

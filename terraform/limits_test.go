package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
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

func TestLimitsFollowTheirVM(t *testing.T) {
	w := newWorkspace(t)
	provider := w.asOperator()
	for _, step := range [][]string{{"v"}, {"v2"}, {"v2", "-replace=palisade_vm_limits.l"}, {"v2", "-replace=palisade_vm.v"}} {
		// Terraform would pass create_before_destroy on to the VM, whose name could then not be kept.
		w.write(provider + vmCalled("v", step[0], "") + fmt.Sprintf(`
resource "palisade_vm_limits" "l" {
  vm             = palisade_vm.v.name
  bandwidth_mbit = 10
  lifecycle { create_before_destroy = %t }
}`, !slices.Contains(step, "-replace=palisade_vm.v")))
		w.tofu(append([]string{"apply"}, step[1:]...)...)
		if got := w.vm(client.VMID(step[0])).Limits.BandwidthMbit; got != 10 {
			t.Errorf("%q leaves %d Mbit/s", step, got)
		}
	}
}

func TestLimitsThatArriveAfterTheirDestroyDoNothing(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "db"}))
	defaults := w.vm("db").Limits
	deliver := w.interruptHeld(w.asOperator() + "resource \"palisade_vm_limits\" \"l\" {\n vm = \"db\"\n bandwidth_mbit = 2000\n}")
	w.tofu("destroy")
	deliver()
	if got := w.vm("db").Limits; got != defaults {
		t.Errorf("the limits are %+v", got)
	}
}

func TestALimitThatAnInterruptedUpdateAddedIsFound(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "db"}))
	defaults := w.vm("db").Limits
	config := w.asOperator() + "resource \"palisade_vm_limits\" \"l\" {\n vm = \"db\"\n disk_iops = 70\n %s\n}"
	w.apply(fmt.Sprintf(config, ""))
	w.interrupter()(fmt.Sprintf(config, "bandwidth_mbit = 1"), 1, false)
	w.apply(fmt.Sprintf(config, ""), "1 changed")
	if got := w.vm("db").Limits; got.BandwidthMbit != defaults.BandwidthMbit {
		t.Errorf("the limits are %+v", got)
	}
}

func TestLimitsFollowANameThatWasPassedOnByHand(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "db"}))
	defaults := w.vm("db").Limits
	config := w.asOperator() + "resource \"palisade_vm_limits\" \"l\" {\n vm = \"db\"\n bandwidth_mbit = %d\n}"
	w.apply(fmt.Sprintf(config, 10))
	must(w.Change(t.Context(), []client.Edit{
		{UpdateVM: &client.UpdateVM{VM: "db", VMPatch: client.VMPatch{Name: new("former")}}}, {CreateVM: &client.VMSpec{Name: "db"}},
	}))
	w.fails("apply -refresh=false", fmt.Sprintf(config, 30), "is now called former")
	w.apply(fmt.Sprintf(config, 10), "1 added, 0 changed, 1 destroyed")
	if db, former := w.vm("db").Limits, w.vm("former").Limits; db.BandwidthMbit != 10 || former != defaults {
		t.Errorf("db has %+v, and the VM that had its name %+v", db, former)
	}
}

func TestAnInterruptedMoveOfLimitsLeavesNoneOnTheOtherVM(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "db"}))
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "web"}))
	config := w.asOperator() + "resource \"palisade_vm_limits\" \"l\" {\n vm = %q\n disk_iops = 70" + createFirst + "\n}"
	w.apply(fmt.Sprintf(config, "db"))
	w.interrupter()(fmt.Sprintf(config, "web"), 1, false)
	w.apply(fmt.Sprintf(config, "db"))
	if db, web := w.vm("db").Limits, w.vm("web").Limits; db.DiskIOPS != 70 || web.DiskIOPS == 70 {
		t.Errorf("db has %+v, and web %+v", db, web)
	}
}

func TestALimitThatWasSetByHandGoesOnlyOnceAPlanHasShownIt(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "db"}))
	config := w.asOperator() + "resource \"palisade_vm_limits\" \"l\" {\n vm = \"db\"\n disk_iops = 70\n %s\n}"
	w.apply(fmt.Sprintf(config, ""))
	w.interrupter()(fmt.Sprintf(config, "bandwidth_mbit = 20"), 1, false)
	must(w.LimitVM(t.Context(), "db", client.LimitsPatch{BandwidthMbit: new(10)}))
	w.write(fmt.Sprintf(config, ""))
	w.tofu("apply", "-refresh=false")
	if got := w.vm("db").Limits; got.BandwidthMbit != 10 {
		t.Errorf("the limits are %+v", got)
	}
	w.apply(fmt.Sprintf(config, ""), "bandwidth_mbit = 10 -> null")
}

func TestDeposedLimitsSpareTheirSuccessorsInALaterRun(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "db"}))
	defaults := w.vm("db").Limits
	config := w.asOperator() + "resource \"palisade_vm_limits\" \"l\" {\n vm = \"db\"\n %s" + createFirst + "\n}"
	w.apply(fmt.Sprintf(config, "bandwidth_mbit = 10\n disk_iops = 70"))
	// Terraform destroys a deposed object only after all that depends on its successor.
	next := fmt.Sprintf(config, "bandwidth_mbit = 20")
	w.fails("apply -replace=palisade_vm_limits.l", next+strings.Replace(stop, "{", "{\n depends_on = [palisade_vm_limits.l]", 1))
	w.write(next)
	w.says(w.tofu("plan", "-refresh=false", "-out=saved"), "deposed")
	w.tofu("apply", "saved")
	if got := w.vm("db").Limits; got.BandwidthMbit != 20 || got.DiskIOPS != defaults.DiskIOPS {
		t.Errorf("the limits are %+v", got)
	}
}

func TestLimitsAreTakenBackFromAResourceThatNoStateHas(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "db"}))
	defaults := w.vm("db").Limits
	config := w.asOperator() + "resource \"palisade_vm_limits\" \"l\" {\n vm = \"db\"\n disk_iops = 70" + createFirst + "\n}"
	w.apply(config)
	w.unsaved(func() { w.tofu("apply", "-replace=palisade_vm_limits.l") })
	w.apply(config, "taken_over")
	w.tofu("state", "rm", "palisade_vm_limits.l")
	w.tofu("import", "palisade_vm_limits.l", "db")
	w.tofu("destroy")
	if got := w.vm("db"); got.Limits != defaults || got.LimitsMark != "" {
		t.Errorf("the VM is %+v", got)
	}
}

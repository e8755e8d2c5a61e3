package main

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/palisade-cloud/palisade/client"
	"github.com/palisade-cloud/palisade/internal/core/known"
)

func TestKnownRenamedBlocksAreLiftedForAListThatIsKnownLate(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(2)}))
	w.apply(blocksOf("192.0.2.1"))
	w.block(client.RoleTenant, "192.0.2.9")
	w.fails("apply", late("192.0.2.2")+strings.Replace(blocksOf("192.0.2.1", "${terraform_data.late.output}"), `"b"`, `"renamed"`, 1))
	known.Issue(t, !w.isBlocked("192.0.2.1/32"))
}

func TestKnownBlocksStayForAResourceThatWasNeverMade(t *testing.T) {
	w := newWorkspace(t)
	w.apply(blocksOf("192.0.2.1"))
	w.fails("apply -replace=palisade_blocks.b", neverApplied(blocksOf("192.0.2.2")))
	w.apply(blocksOf("192.0.2.3"))
	known.Issue(t, w.isBlocked("192.0.2.2/32"))
}

func TestKnownASavedPlanLeavesAReplacedVMBesideOneThatHasNeverRun(t *testing.T) {
	w, old := withGuest(t, new(atomic.Bool))
	w.addSpare()
	w.write(vmCalled("a", "b", createFirst))
	w.tofu("plan", "-out=saved")
	w.tofu("apply", "saved")
	_, err := w.VM(t.Context(), old)
	known.Issue(t, err == nil)
}

func TestKnownAnInterruptedMoveOfLimitsLeavesThemOnTheOtherVM(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "db"}))
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "web"}))
	config := w.asOperator() + "resource \"palisade_vm_limits\" \"l\" {\n vm = %q\n disk_iops = 70\n}"
	w.apply(fmt.Sprintf(config, "db"))
	w.interrupter()(fmt.Sprintf(config, "web"), 1, false)
	w.apply(fmt.Sprintf(config, "db"))
	known.Issue(t, w.vm("web").Limits.DiskIOPS == 70)
}

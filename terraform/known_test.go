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

func TestKnownAnInterruptedChangeOfOwnerLeavesBlocksThatNoStateHas(t *testing.T) {
	w := newWorkspace(t)
	config := w.asOperator() + blocksOf("192.0.2.1")
	w.apply(config)
	w.interrupter()(ofOperator(config), 1, false)
	w.tofu("destroy")
	known.Issue(t, w.isBlocked("192.0.2.1/32"))
}

// blocksAfter is a palisade_blocks that is applied after another.
func blocksAfter(other, name string, lines ...string) string {
	return strings.Replace(blocksOf(lines...), `"b" {`, fmt.Sprintf("%q {\n depends_on = [palisade_blocks.%s]\n", name, other), 1)
}

func TestKnownARefusedChangeOfOwnerLeavesACopyOfASharedBlock(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(3)}))
	config := w.asOperator() + blocksOf("192.0.2.1", "192.0.2.2") + blocksAfter("b", "second", "192.0.2.1", "192.0.2.3")
	w.apply(ofOperator(config))
	w.fails("apply", config, "quota")
	w.apply(ofOperator(config))
	w.tofu("destroy")
	known.Issue(t, w.isBlocked("192.0.2.1/32"))
}

func TestKnownAChangeOfOwnerThatFitsTheQuotaIsRefused(t *testing.T) {
	w := newWorkspace(t)
	must(w.SetQuota(t.Context(), client.Quota{Blocks: new(3)}))
	provider, last := w.asOperator(), blocksAfter("second", "last", "192.0.2.1", "192.0.2.2")
	w.apply(provider + blocksOf("192.0.2.0/24") + blocksAfter("b", "second", "198.51.100.1", "198.51.100.2") + ofOperator(last))
	w.write(provider + blocksOf() + blocksAfter("b", "second") + last)
	out, err := w.command("apply").CombinedOutput()
	known.Issue(t, err != nil && strings.Contains(string(out), "quota"))
}

func TestKnownAnUnrefreshedApplyResetsALimitThatWasSetByHand(t *testing.T) {
	w := newWorkspace(t)
	must(w.CreateVM(t.Context(), client.VMSpec{Name: "db"}))
	config := w.asOperator() + "resource \"palisade_vm_limits\" \"l\" {\n vm = \"db\"\n disk_iops = 70\n %s\n}"
	w.apply(fmt.Sprintf(config, ""))
	w.interrupter()(fmt.Sprintf(config, "bandwidth_mbit = 20"), 1, false)
	must(w.Change(t.Context(), []client.Edit{{LimitVM: &client.LimitVM{VM: "db", LimitsPatch: client.LimitsPatch{BandwidthMbit: new(10)}}}}))
	w.write(fmt.Sprintf(config, ""))
	w.tofu("apply", "-refresh=false")
	known.Issue(t, w.vm("db").Limits.BandwidthMbit != 10)
}

package state

import (
	"slices"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

func TestAVMRunsOnlyOnceItsPeersHaveItsHostsAddress(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	late := f.enrol(model.Size{CPUs: 64, MemoryMiB: 64 << 10})
	f.change(createVM("peer"), change.Edit{CreateVM: &change.CreateVM{Name: "a", Host: late}})
	f.clear(f.tenant)
	for _, tunnel := range []policy.Addr{192<<24 | 1, 192<<24 | 2} {
		f.must(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{
			Host: late, Token: 1, After: f.Ledger().Host(late).Latest, Lease: time.Second, Tunnel: policy.Endpoint{Addr: tunnel, Port: 4789},
		}}})
		equal(t, "the hosts that are woken", len(f.Ledger().Awaits(f.Ledger().Events().Barriers[0])), 2)
		f.report(f.vm("a"), vm.Running, "")
		for _, want := range []model.Status{model.StatusStarting, model.StatusRunning} {
			status, _ := f.Status(f.vm("a"))
			equal(t, "the status", status, want)
			f.clear(f.tenant)
		}
	}
}

func TestTheEndOfAFencedLeaseWakesThoseWhoWaitForItsVMs(t *testing.T) {
	f := newFixture(t, 1, "10.0.0.0/24")
	f.change(createVM("a"))
	f.report(f.vm("a"), vm.Running, "")
	f.change(change.Edit{RebootVM: &model.VMRef{Name: "a"}})
	equal(t, "the tenant is touched", slices.Contains(f.lose(f.hostIDs[0]).Touched, f.tenant), true)
}

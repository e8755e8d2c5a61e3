package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-cloud/palisade/internal/controller/state"
	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	statechange "github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/policy"
	"github.com/palisade-cloud/palisade/internal/core/revision"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/timing"
	"github.com/palisade-cloud/palisade/internal/core/vm"
	"github.com/palisade-cloud/palisade/internal/core/wire"
)

func TestReturningHostsKeepFewReportsInTheLog(t *testing.T) {
	const hosts, each = 40, 50
	s, now := state.New(), time.Unix(1e9, 0)
	var operator model.TokenID
	run := func(c apply.Command) model.Result {
		c.Actor = operator
		result := s.Apply(&c)
		if result.Err != nil {
			t.Fatal(result.Err)
		}
		return result
	}
	operator = run(apply.Command{Genesis: &apply.Genesis{Epoch: 1, Revision: revision.Current}}).Token
	pool := run(apply.Command{AddPool: &apply.AddPool{Prefix: policy.Prefix{Addr: 10 << 24, Bits: 16}}}).Version
	run(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: id.Fleet, Cleared: pool, Opened: pool}}}})
	quotas := model.DefaultQuotas()
	quotas.VMs, quotas.CPUs, quotas.MemoryMiB = 1<<30, 1<<30, 1<<30
	tenant := run(apply.Command{CreateTenant: &apply.CreateTenant{Name: "acme", Quotas: &quotas}}).Tenant
	create := func(h id.Host) {
		run(apply.Command{Change: &statechange.Change{Tenant: tenant, Edits: []statechange.Edit{{CreateVM: &statechange.CreateVM{Host: h}}}}})
	}
	var fleet []id.Host
	for i := range hosts {
		h := run(apply.Command{EnrolHost: &apply.EnrolHost{Name: fmt.Sprint("h", i), Key: [32]byte{1, byte(i)}, Capacity: model.Size{CPUs: 1 << 10, MemoryMiB: 1 << 20}}}).Host
		for range each {
			create(h)
		}
		at := policy.Endpoint{Addr: 11<<24 + policy.Addr(i), Port: 1}
		run(apply.Command{Rollout: &rollout.Command{Join: &rollout.Join{Host: h, Token: 1, Lease: timing.Lease, Tunnel: at, Witness: at}}})
		fleet = append(fleet, h)
	}
	var p proposals
	// renew has every host report all its VMs, and returns the reports that are proposed.
	renew := func() (reports []model.VMReport) {
		for _, h := range fleet {
			q := &hostReport{h, wire.Report{Session: s.Ledger().Host(h).Latest}}
			for _, spec := range s.Assignment(h).Specs {
				q.VMs = append(q.VMs, vm.Status{ID: spec.ID, Boot: spec.Boot, Phase: vm.Running})
			}
			p.considerReport(now, s.View, q)
		}
		for _, c := range p.take() {
			reports = append(reports, c.Reports...)
		}
		return reports
	}

	renew()
	create(fleet[hosts-1])
	if reports := renew(); len(reports) != 1 {
		t.Fatalf("while the log was behind, %d reports were proposed, and only the new VM's should be", len(reports))
	}
	now = now.Add(2 * timing.Renew) // All of those were lost.
	logged := 0
	for reports := renew(); len(reports) > 0; reports = renew() {
		if len(reports) > recapWindow+each {
			t.Fatalf("%d reports were proposed at once", len(reports))
		}
		run(apply.Command{Reports: reports})
		logged += len(reports)
	}
	if logged != hosts*each+1 {
		t.Errorf("%d VMs were reported", logged)
	}
}

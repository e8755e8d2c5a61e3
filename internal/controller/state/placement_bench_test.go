package state

import (
	"fmt"
	"testing"

	"github.com/palisade-cloud/palisade/internal/controller/state/apply"
	"github.com/palisade-cloud/palisade/internal/controller/state/change"
	"github.com/palisade-cloud/palisade/internal/controller/state/model"
	"github.com/palisade-cloud/palisade/internal/core/id"
	"github.com/palisade-cloud/palisade/internal/core/rollout"
	"github.com/palisade-cloud/palisade/internal/core/vm"
)

// step applies a command as a run of its own.
func (f *fixture) step(c apply.Command) model.Result {
	c.Actor = f.operator
	defer f.Freeze()
	return f.Apply(&c)
}

func (f *fixture) enforce() {
	for range 2 {
		now := f.Ledger().Version()
		f.step(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: f.tenant, Cleared: now, Opened: now}}}})
	}
}

// cycle takes a VM through its create, its report and its delete, and has each enforced.
func (f *fixture) cycle(create change.CreateVM) {
	made := f.step(f.edits(change.Edit{CreateVM: &create}))
	equal(f.t, "refusal", made.Err, nil)
	v := f.FindVM(made.VMs[0])
	f.enforce()
	f.step(apply.Command{Reports: []model.VMReport{{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: vm.Running}}}})
	f.step(f.edits(change.Edit{DeleteVM: &model.VMRef{ID: v.ID}}))
	f.enforce()
}

// BenchmarkPlacement should give about the same times at each size.
func BenchmarkPlacement(b *testing.B) {
	for _, size := range []struct{ hosts, vms int }{{300, 0}, {20_000, 0}, {20_000, 30_000}} {
		b.Run(fmt.Sprintf("%d hosts, %d VMs", size.hosts, size.vms), func(b *testing.B) {
			f := newFixture(b, size.hosts, "10.0.0.0/12")
			for i, h := range f.hostIDs {
				f.must(apply.Command{UpdateHost: &apply.UpdateHost{Host: h, Zone: fmt.Sprint("z", i%3)}})
			}
			quotas := model.DefaultQuotas()
			quotas.VMs, quotas.CPUs, quotas.MemoryMiB, quotas.MembersPerGroup, quotas.Floating = 50_000, 50_000, 1<<30, 50_000, new(10)
			f.must(apply.Command{SetQuotas: &apply.SetQuotas{Tenant: f.tenant, Quotas: quotas}})
			f.must(apply.Command{AddPool: &apply.AddPool{Prefix: prefix("198.18.0.0/16"), Floating: true}})
			for range size.vms / model.MaxVMsPerChange {
				f.change(createVMs("", model.MaxVMsPerChange))
			}
			f.clear(id.Fleet, f.tenant)
			run := func(name string, do func()) {
				b.Run(name, func(b *testing.B) {
					for b.Loop() {
						do()
					}
				})
			}
			run("plain", func() { f.cycle(change.CreateVM{}) })
			run("in a zone", func() { f.cycle(change.CreateVM{Zone: "z1"}) })
			for members, spread := range map[int]model.Spread{2: {Group: "few", OverZones: true}, model.MaxSpreadVMs - 1: {Group: "many", OverZones: false}} {
				f.change(change.Edit{CreateVM: &change.CreateVM{Count: members, Spread: spread}})
				run("spread over "+spread.Over(), func() { f.cycle(change.CreateVM{Spread: spread}) })
			}
			run("refused", func() {
				equal(b, "refusal", f.step(f.edits(change.Edit{CreateVM: &change.CreateVM{Size: model.Size{CPUs: 65}}})).Err.Code, model.CodeNoCapacity)
			})
			run("floating", func() {
				taken := f.step(f.edits(change.Edit{Take: &change.Take{}}))
				f.step(f.edits(change.Edit{Release: &taken.Floating[0]}))
				f.enforce()
			})
		})
	}
}

// BenchmarkJob has one tenant create 30,000 VMs one by one, while the hosts' confirmations are so many creates behind.
func BenchmarkJob(b *testing.B) {
	const vms, perRound = 30_000, 50
	for _, behind := range []int{perRound, 5000} {
		b.Run(fmt.Sprint(behind, " behind"), func(b *testing.B) {
			for b.Loop() {
				b.StopTimer()
				f := newFixture(b, 12_000, "10.0.0.0/12")
				b.StartTimer()
				var versions []id.Version
				for n := range vms {
					made := f.step(f.edits(change.Edit{CreateVM: &change.CreateVM{}}))
					v := f.FindVM(made.VMs[0])
					f.step(apply.Command{Reports: []model.VMReport{{Host: v.Host, Status: vm.Status{ID: v.ID, Boot: v.Boot, Phase: vm.Running}}}})
					versions = append(versions, made.Version)
					if n >= behind && n%perRound == 0 {
						upTo := versions[n-behind]
						f.step(apply.Command{Rollout: &rollout.Command{Advances: []rollout.Advance{{Tenant: f.tenant, Cleared: upTo, Opened: upTo}}}})
					}
				}
			}
			b.ReportMetric(float64(b.Elapsed().Microseconds())/float64(vms*b.N), "µs/VM")
		})
	}
}
